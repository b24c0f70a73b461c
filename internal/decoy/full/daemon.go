package full

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"embed"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
)

// daemon describes a server of the image that runs inside a sandbox. Its
// scripts run there too, with the variables PROGRAM, PORT and AUTHORIZED_KEY.
type daemon struct {
	debianPackage  string
	programPattern string
	user           string
	port           uint16
	// clientName and fileReference are set for a database. They match a program that connects
	// to its Unix socket, and a command that may read its files or signal it.
	clientName, fileReference *regexp.Regexp
	// templateScript is optional. It writes a tar archive of initial state.
	templateScript string
	// templateDirectory, relative to the root, holds that state.
	templateDirectory string
	// sharedFiles matches the files of that state which are equal on all hosts: no clock, timer or random number affects them.
	sharedFiles *regexp.Regexp
	// databaseProtocol and dialect are set for a database.
	databaseProtocol string
	dialect          sqlDialect
	// unloggedScript is optional. It prints "stop" if only stopScript moves all confirmed writes to the server's files.
	unloggedScript string
	// startScript runs before the slot enters the pool.
	startScript string
	// bindScript is optional. It runs once the sandbox has its host name and
	// boot time. After both scripts the server accepts connections.
	bindScript string
	// editsConfiguration is set if bindScript writes files that a recording would report.
	editsConfiguration bool
	// stopScript is empty if the slot cannot be saved. It stops the server, or else prints
	// why a restart would be noticed. resumeScript undoes it.
	stopScript, resumeScript string
	// rebootScript is optional. It precedes resumeScript after a shutdown, and fails if that has emptied a table.
	rebootScript string
	// dumpScript is optional. It copies the rows that only memory holds to files, and then prints "dumped".
	// In that case rebootScript gets HAS_DUMP=true, and loadScript follows resumeScript.
	dumpScript, loadScript string
	// clientScript is set for a database. It defines run_sql for the other scripts.
	clientScript string
	// clientUser, if set, replaces user for the scripts that run after a visit may have locked an account.
	clientUser string
	// settingsScript defines functions for accountScript.
	settingsScript string
	// loginScript is optional. It creates the login LOGIN_USER, and is not run
	// for defaultLogin.
	loginScript  string
	defaultLogin string
	// accountScript is optional. It prints the credentials of LOGIN_USER for ReadAccount.
	accountScript string
	// seedScript is optional. It creates DATABASE, and runs SEED there.
	seedScript string
	// uuidScript is optional. It prints a result of uuid().
	uuidScript string
}

//go:embed scripts
var scripts embed.FS

var (
	postgresDaemon = daemon{
		debianPackage: "postgresql", programPattern: "/usr/lib/postgresql/*/bin/postgres", user: "postgres", port: 5432,
		templateScript: "postgres-template.sh", startScript: "postgres-start.sh", clientScript: "postgres-client.sh",
		databaseProtocol: "postgres", dialect: postgresDialect{}, defaultLogin: "postgres",
		stopScript: "postgres-stop.sh", resumeScript: "postgres-resume.sh", rebootScript: "postgres-reboot.sh",
		templateDirectory: "var/lib/postgresql", unloggedScript: "postgres-unlogged.sh", seedScript: "postgres-seed.sh",
		sharedFiles: regexp.MustCompile(`/main/base/[14]/\d+(_fsm|_vm)?$`), // Only a server in single-user mode has opened the templates.
		clientName:  regexp.MustCompile(`^(psql|pg|(cluster|create|drop|reindex|vacuum)(db|user))`), fileReference: compileFileReference("postgres", `\bpg_[a-z]`),
	}
	mariaDBDaemon = daemon{
		debianPackage: "mariadb-server", programPattern: "/usr/sbin/mariadbd", user: "mysql", port: 3306,
		templateScript: "mariadb-template.sh", startScript: "mariadb-start.sh", clientScript: "mariadb-client.sh",
		databaseProtocol: "mysql", dialect: mariaDBDialect{}, defaultLogin: "root",
		stopScript: "mariadb-stop.sh", resumeScript: "mariadb-start.sh", rebootScript: "mariadb-reboot.sh", uuidScript: "mariadb-uuid.sh",
		templateDirectory: "var/lib/mysql", dumpScript: "mariadb-dump.sh", loadScript: "mariadb-load.sh",
		seedScript: "mariadb-seed.sh", clientUser: "root",
		sharedFiles: regexp.MustCompile(`/mysql/help_\w+\.MAD$`),
		clientName:  regexp.MustCompile(`^(mariadb($|-)|mysql($|[^d]|dump))`), fileReference: compileFileReference("mysql|mariadb", `\.ibd\b`),
	}
	openSSHDaemon = daemon{
		debianPackage: "openssh-server", programPattern: "/usr/sbin/sshd", user: "root", port: 22,
		startScript: "sshd-start.sh", bindScript: "sshd-bind.sh", settingsScript: "sshd-settings.sh",
		accountScript: "sshd-account.sh", loginScript: "sshd-login.sh", defaultLogin: "root",
		stopScript: "sshd-stop.sh", resumeScript: "sshd-bind.sh",
	}
	// A listener on port 25 would receive the mail that is meant for the sinkhole.
	postfixDaemon = daemon{
		debianPackage: "postfix", programPattern: "/usr/lib/postfix/sbin/master", user: "root", port: 10025,
		startScript: "postfix-start.sh", bindScript: "postfix-bind.sh", editsConfiguration: true,
	}
)

// compileFileReference does not match a mere name, as in "ps aux | grep mysql".
func compileFileReference(names, otherPattern string) *regexp.Regexp {
	return regexp.MustCompile(`/var/lib/?($|[^a-z/])|\bfind +/(var)?/?\s|(/lib/|/run/|/log/|/sbin/|~|\b(cd|ls|du|su|tar|pkill|killall) ([^|;&]* )?)(` + names + `)|` + otherPattern)
}

// installedDaemon is a daemon whose program the image has.
type installedDaemon struct {
	*daemon
	adapter     protocol.Adapter
	program     string
	environment []string
	privateKey  []byte
	symbols     programSymbols
}

// findProgram returns the path of the newest installed version.
func (d *daemon) findProgram(files fs.FS) (string, error) {
	programs, _ := fs.Glob(files, d.programPattern[1:]) // the pattern is well-formed
	if len(programs) == 0 {
		return "", fmt.Errorf("%w: %s is missing; install the package %s in the image", ErrUnavailable, d.programPattern, d.debianPackage)
	}
	return "/" + slices.Max(programs), nil
}

func (d *daemon) locate(files fs.FS, adapter protocol.Adapter) (*installedDaemon, error) {
	program, err := d.findProgram(files)
	if err != nil {
		return nil, err
	}
	authorizedKey, privateKey, err := generateLoginKey()
	if err != nil {
		return nil, fmt.Errorf("generate login key: %w", err)
	}
	symbols, err := readProgramSymbols(files, program)
	if err != nil {
		return nil, fmt.Errorf("read the symbols of %s: %w", program, err)
	}
	return &installedDaemon{
		symbols:     symbols,
		daemon:      d,
		adapter:     adapter,
		program:     program,
		environment: []string{"PROGRAM=" + program, "PORT=" + strconv.Itoa(int(d.port)), "AUTHORIZED_KEY=" + string(authorizedKey)},
		privateKey:  privateKey,
	}, nil
}

func generateLoginKey() (authorizedKey, privateKey []byte, err error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	sshPublic, err := ssh.NewPublicKey(public)
	if err != nil {
		return nil, nil, err
	}
	block, err := ssh.MarshalPrivateKey(private, "")
	if err != nil {
		return nil, nil, err
	}
	return ssh.MarshalAuthorizedKey(sshPublic), pem.EncodeToMemory(block), nil
}

// buildCommand returns the command that runs the embedded script scriptName.
func (d *installedDaemon) buildCommand(scriptName string, variables ...string) sandbox.Command {
	return sandbox.Command{Script: readScript(d.clientScript) + readScript(d.settingsScript) + readScript(scriptName), Environment: slices.Concat(d.environment, variables), User: d.user}
}

// buildClientCommand is buildCommand for stopScript, dumpScript and loadScript.
func (d *installedDaemon) buildClientCommand(scriptName string, variables ...string) sandbox.Command {
	command := d.buildCommand(scriptName, variables...)
	command.User = cmp.Or(d.clientUser, d.user)
	return command
}

func readScript(name string) string {
	script, err := scripts.ReadFile("scripts/" + name)
	if err != nil && name != "" {
		panic(err) // script names are constants
	}
	return string(script)
}

func (d *installedDaemon) start(ctx context.Context, box *sandbox.Sandbox) error {
	defer box.SetShownUsage(box.ReadShownUsage())
	if err := d.startBeforeBinding(ctx, box, d.startScript); err != nil {
		return err
	}
	d.restoreDirectoryTime(ctx, box)
	return nil
}

// startBeforeBinding is runBeforeBinding for startScript or resumeScript.
func (d *installedDaemon) startBeforeBinding(ctx context.Context, box *sandbox.Sandbox, scriptName string) error {
	err := bindProvisionally(box)
	if err == nil {
		defer sandbox.WaitForFileClock()
		err = box.StartDatabase(ctx, d.databaseProtocol, d.buildCommand(scriptName))
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", d.program, err)
	}
	return nil
}

func (d *installedDaemon) bind(ctx context.Context, box *sandbox.Sandbox) error {
	if d.bindScript == "" {
		return nil
	}
	if d.editsConfiguration {
		defer box.OmitEarlierFiles()
	}
	return box.Run(ctx, d.buildCommand(d.bindScript), nil)
}

// stop leaves the server running if it fails.
func (d *installedDaemon) stop(ctx context.Context, box *sandbox.Sandbox, variables ...string) error {
	const maxReasonSize = 256
	if d.stopScript == "" {
		return errors.ErrUnsupported
	}
	output, err := box.ReadOutput(ctx, d.buildClientCommand(d.stopScript, variables...), maxReasonSize)
	switch reason := strings.TrimSpace(string(output)); reason {
	case "":
		return err
	case "busy":
		return decoy.ErrSlotBusy
	default:
		return fmt.Errorf("%s cannot be restarted: %q", d.program, reason)
	}
}

func (d *installedDaemon) resume(ctx context.Context, box *sandbox.Sandbox) error {
	return box.StartDatabase(ctx, d.databaseProtocol, d.buildCommand(d.resumeScript))
}

// dial connects to the server, which sees the attacker's address as its peer.
func (d *installedDaemon) dial(ctx context.Context, box *sandbox.Sandbox, binding protocol.Binding) (net.Conn, error) {
	return box.Dial(ctx, control.Dial{Source: binding.Source, Target: netip.AddrPortFrom(binding.Target.Addr(), d.port)})
}
