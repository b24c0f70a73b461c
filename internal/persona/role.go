package persona

import (
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"decoysplice/internal/base/yamlfile"
)

// Role is the purpose of some addresses of a persona: their names, and the bait that they have.
type Role struct {
	// Name alone selects a shipped role.
	Name string `yaml:"name" json:"name"`
	// Protocols gives the role to each address with one of them. Roles without any divide the other addresses.
	Protocols []string `yaml:"protocols,omitempty" json:"-"`
	// Hostname has {number}, and optionally {site}.
	Hostname string `yaml:"hostname,omitempty" json:"-"`
	// Files holds contents by path. "~/" is the home directory of the address's first user.
	Files map[string]string `yaml:"files,omitempty" json:"files,omitempty"`
	// Database is created on each SQL server, and SQLSeed runs in it.
	Database string `yaml:"database,omitempty" json:"database,omitempty"`
	SQLSeed  string `yaml:"sql_seed,omitempty" json:"sql_seed,omitempty"`
}

// Each decoy connection gets its role.
const roleSizeLimit, roleFileLimit = 64 << 10, 200

//go:embed roles.yaml
var shippedRolesFile []byte

var listShippedRoles = sync.OnceValue(func() (roles []Role) {
	if err := yamlfile.Decode("roles.yaml", shippedRolesFile, &roles); err != nil {
		panic(err) // The file is a constant.
	}
	return roles
})

// ListShippedRoles returns a reference to each shipped role.
func ListShippedRoles() (roles []Role) {
	for _, role := range listShippedRoles() {
		roles = append(roles, Role{Name: role.Name})
	}
	return roles
}

func (r *Role) isReference() bool {
	return len(r.Protocols) == 0 && len(r.Files) == 0 && r.Hostname+r.Database+r.SQLSeed == ""
}

// resolveReference returns nil for the name of no shipped role.
func (r *Role) resolveReference() *Role {
	if !r.isReference() {
		return r
	}
	shipped := listShippedRoles()
	if index := slices.IndexFunc(shipped, func(role Role) bool { return role.Name == r.Name }); index >= 0 {
		return &shipped[index]
	}
	return nil
}

// ListRoles returns Roles with the contents of the shipped ones.
func (p *Persona) ListRoles() (roles []*Role) {
	for index := range p.Roles {
		roles = append(roles, p.Roles[index].resolveReference())
	}
	return roles
}

// selectRole returns nil if no role fits an address with protocolNames. number is random for each address.
func (p *Persona) selectRole(protocolNames []string, number uint16) *Role {
	var general []*Role
	for _, role := range p.ListRoles() {
		if slices.ContainsFunc(role.Protocols, func(name string) bool { return slices.Contains(protocolNames, name) }) {
			return role
		}
		if len(role.Protocols) == 0 {
			general = append(general, role)
		}
	}
	if len(general) == 0 {
		return nil
	}
	return general[int(number)%len(general)]
}

var (
	hostnamePattern = regexp.MustCompile(`^[a-z](?:[a-z0-9-]|\{site\}){0,39}\{number\}(?:[a-z0-9-]{0,9}(?:[a-z0-9]|\{site\}))?$`)
	databasePattern = regexp.MustCompile(`^[a-z][a-z0-9_]{0,31}$`)
	filePattern     = regexp.MustCompile(`^(~|/root|/etc|/var|/data)(/[\w.+@-]{1,100}){1,10}$`)
	// systemDatabases exist on the slot's servers.
	systemDatabases = []string{"postgres", "template0", "template1", "scratch", "mysql", "sys", "information_schema", "performance_schema"}
)

func (r *Role) validate() error {
	size := len(r.SQLSeed)
	for _, filePath := range slices.Sorted(maps.Keys(r.Files)) {
		if size += len(filePath) + len(r.Files[filePath]); !filePattern.MatchString(filePath) || path.Clean(filePath) != filePath {
			return fmt.Errorf("has the file %q, expected a plain path below ~, /root, /etc, /var or /data", filePath)
		}
	}
	switch {
	case r.resolveReference() == nil:
		return fmt.Errorf("has only the name %q, expected contents or the name of a shipped role: gateway, database, mail, web or application", r.Name)
	case r.Hostname != "" && (!hostnamePattern.MatchString(r.Hostname) || strings.Count(r.Hostname, "{site}") > 1):
		return fmt.Errorf("has the hostname %q, expected lowercase letters, digits and hyphens with {number}, and optionally {site}", r.Hostname)
	case r.Database == "" && r.SQLSeed != "":
		return errors.New("has an sql_seed, but no database")
	case r.Database != "" && (!databasePattern.MatchString(r.Database) || slices.Contains(systemDatabases, r.Database) || strings.HasSuffix(r.Database, "_schema")):
		return fmt.Errorf("has the database %q, expected a new name that matches %s", r.Database, databasePattern)
	case size > roleSizeLimit || len(r.Files) > roleFileLimit:
		return fmt.Errorf("has %d bytes and %d files, the limits are %d and %d", size, len(r.Files), roleSizeLimit, roleFileLimit)
	}
	return nil
}
