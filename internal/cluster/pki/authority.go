package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"decoysplice/internal/base/atomicfile"
)

// AuthorityName is the base name of the authority's files. No node may have it.
const AuthorityName = "ca"

const (
	authorityLifetime   = 10 * 365 * 24 * time.Hour
	certificateLifetime = 2 * 365 * 24 * time.Hour
	// maxClockSkew is the time by which certificates are backdated.
	maxClockSkew = 24 * time.Hour
)

// Authority signs the certificates of one deployment.
type Authority struct {
	certificate tls.Certificate
}

// NewAuthority creates an authority in memory.
func NewAuthority() (*Authority, error) {
	certificate, err := createCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "decoysplice authority"},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, authorityLifetime, nil)
	if err != nil {
		return nil, fmt.Errorf("create the certificate authority: %w", err)
	}
	return &Authority{certificate: certificate}, nil
}

// Issue creates credentials in memory.
func (a *Authority) Issue(name string, role Role) (*Credentials, error) {
	return a.issueForKey(name, role, nil)
}

func (a *Authority) issueForKey(name string, role Role, key ed25519.PrivateKey) (*Credentials, error) {
	certificate, err := certifyKey(&x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		DNSNames:    []string{role.ServerName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, certificateLifetime, &a.certificate, key)
	if err != nil {
		return nil, fmt.Errorf("issue a certificate to %q: %w", name, err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(a.certificate.Leaf)
	return &Credentials{Name: name, Role: role, certificate: certificate, roots: roots, authority: a.certificate.Leaf}, nil
}

// IssueMissing writes a certificate into directory for each name in roles that
// has none, and returns their count. It creates the authority on first use, and
// replaces no file: a name that has only a key gets a certificate for that key.
func IssueMissing(directory string, roles map[string]Role) (int, error) {
	if err := createMissingAuthority(directory); err != nil {
		return 0, err
	}
	// The authority's key may be offline while no certificate is missing.
	loadAuthority := sync.OnceValues(func() (*Authority, error) { return openAuthority(directory) })
	issuedCount := 0
	for name, role := range roles {
		files := GetFiles(directory, name)
		if _, err := os.Stat(files.Certificate); err == nil {
			continue
		}
		authority, err := loadAuthority()
		if err == nil {
			err = authority.completeFiles(files, name, role)
		}
		if err != nil {
			return issuedCount, err
		}
		issuedCount++
	}
	return issuedCount, nil
}

func (a *Authority) completeFiles(files Files, name string, role Role) error {
	key, err := loadKey(files.Key)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	credentials, err := a.issueForKey(name, role, key)
	switch {
	case err != nil:
		return err
	case key == nil:
		return saveCertificate(files, credentials.certificate)
	default:
		return savePublicCertificate(files, credentials.certificate)
	}
}

func loadKey(path string) (ed25519.PrivateKey, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(content); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // nil after an error
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s has no certificate and is no Ed25519 key: delete it to get a new one", path)
}

func (a *Authority) issueFiles(directory, name string, role Role) error {
	credentials, err := a.Issue(name, role)
	if err != nil {
		return err
	}
	return saveCertificate(GetFiles(directory, name), credentials.certificate)
}

// ListCertificates returns the certificates in directory, by name.
func ListCertificates(directory string) (certificates []*x509.Certificate, err error) {
	names, err := fs.Glob(os.DirFS(directory), "*.crt")
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(directory, name))
		block, _ := pem.Decode(content)
		if block == nil {
			return nil, cmp.Or(err, fmt.Errorf("%s in %s contains no PEM certificate", name, directory))
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s in %s: %w", name, directory, err)
		}
		certificates = append(certificates, certificate)
	}
	return certificates, err
}

func openAuthority(directory string) (*Authority, error) {
	files := GetFiles(directory, AuthorityName)
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	return &Authority{certificate: certificate}, nil
}

// createMissingAuthority refuses a directory that holds the files of an earlier authority.
func createMissingAuthority(directory string) error {
	files := GetFiles(directory, AuthorityName)
	if _, err := os.Stat(files.Certificate); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := atomicfile.CreateDirectories(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if extension := filepath.Ext(entry.Name()); extension == ".key" || extension == ".crt" {
			return fmt.Errorf("%s is missing beside %s: restore it from any node, or move the directory away to create a new authority", files.Certificate, entry.Name())
		}
	}
	authority, err := NewAuthority()
	if err != nil {
		return err
	}
	return saveCertificate(files, authority.certificate)
}

// createCertificate generates a key and has issuer sign it. With a nil issuer
// the certificate is self-signed.
func createCertificate(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) (tls.Certificate, error) {
	return certifyKey(template, lifetime, issuer, nil)
}

// certifyKey is createCertificate for privateKey, unless that is nil.
func certifyKey(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate, privateKey ed25519.PrivateKey) (_ tls.Certificate, err error) {
	if privateKey == nil {
		if _, privateKey, err = ed25519.GenerateKey(rand.Reader); err != nil {
			return tls.Certificate{}, err
		}
	}
	template.NotBefore = time.Now().Add(-maxClockSkew)
	template.NotAfter = time.Now().Add(lifetime)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	if template.NotAfter.After(issuer.Leaf.NotAfter) {
		template.NotAfter = issuer.Leaf.NotAfter
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, privateKey.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey, Leaf: leaf}, err
}

// saveCertificate writes the key first, so that a certificate file implies its
// key file.
func saveCertificate(files Files, certificate tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return err
	}
	if err := atomicfile.Write(files.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600); err != nil {
		return err
	}
	return savePublicCertificate(files, certificate)
}

func savePublicCertificate(files Files, certificate tls.Certificate) error {
	return atomicfile.Write(files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Leaf.Raw}), 0o644)
}
