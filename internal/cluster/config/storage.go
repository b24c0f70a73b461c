package config

import (
	"cmp"
	"net/url"
	"strings"
	"time"
)

// Storage holds what all capture nodes do with their sealed segments. With its
// zero value they delete nothing.
type Storage struct {
	// Retention, unless zero, is the age at which a segment leaves the log. With
	// an Archive, only a segment that the archive holds does so.
	Retention time.Duration `yaml:"retention,omitempty"`
	// WarningFreePercent is the free space below which a node logs warnings and
	// removes the local copies of archived segments early.
	WarningFreePercent int `yaml:"warning_free_percent,omitempty"`
	// MiBPerSecond limits what each node reads to compress and archive.
	MiBPerSecond uint32   `yaml:"mib_per_second,omitempty"`
	Archive      *Archive `yaml:"archive,omitempty"`
}

// Archive is a bucket of an S3-compatible service.
type Archive struct {
	// Endpoint is an http or https URL without a path.
	Endpoint string `yaml:"endpoint"`
	Region   string `yaml:"region,omitempty"`
	Bucket   string `yaml:"bucket"`
	Prefix   string `yaml:"prefix,omitempty"`
	// CredentialsFile is an AWS credentials file on each capture node. Keys are
	// not in the deployment file, because every node receives that.
	CredentialsFile string `yaml:"credentials_file"`
	// LocalRetention is how long an archived segment also stays on its node.
	LocalRetention time.Duration `yaml:"local_retention,omitempty"`
}

func (s *Storage) validate(v validator) {
	// The minimum rejects "6m" where six months were meant.
	if s.Retention != 0 && s.Retention < time.Hour {
		v.selectPath("retention").reportf("retention is %s, expected 0s (keep everything) or at least 1h", s.Retention)
	}
	if s.WarningFreePercent = cmp.Or(s.WarningFreePercent, 25); s.WarningFreePercent < 1 || s.WarningFreePercent > 99 {
		v.selectPath("warning_free_percent").reportf("warning_free_percent is %d, expected 1 to 99", s.WarningFreePercent)
	}
	if s.Archive != nil {
		// An archive has to keep up with all traffic, and compression does not.
		s.MiBPerSecond = cmp.Or(s.MiBPerSecond, 256)
		s.Archive.validate(v.selectPath("archive"))
	}
	s.MiBPerSecond = cmp.Or(s.MiBPerSecond, 32)
}

func (a *Archive) validate(v validator) {
	a.Endpoint = strings.TrimSuffix(a.Endpoint, "/")
	if parsed, err := url.Parse(a.Endpoint); err != nil || parsed.Host == "" || (a.Endpoint != "https://"+parsed.Host && a.Endpoint != "http://"+parsed.Host) {
		v.selectPath("endpoint").reportf("endpoint is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", a.Endpoint)
	}
	if a.Bucket == "" || a.CredentialsFile == "" {
		v.reportf("archive needs a bucket and a credentials_file")
	}
	v.resolvePaths(&a.CredentialsFile)
	a.Prefix = strings.Trim(a.Prefix, "/")
	applyPositiveDefault(v, "local_retention", &a.LocalRetention, 24*time.Hour)
}
