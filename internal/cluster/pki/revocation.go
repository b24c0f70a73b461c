package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"
	"weak"

	"decoysplice/internal/base/atomicfile"
)

const (
	revocationFileName = "revoked.json"
	// maxCutoffLead tolerates an operator's clock that is ahead of a controller's.
	maxCutoffLead = 5 * time.Minute
)

// Revocations maps a name to a cutoff: its certificates with an earlier NotBefore are
// revoked. That needs no copy of a lost certificate, and cutoffs only advance.
type Revocations map[string]time.Time

// Merge returns the later cutoff of each name in r and other.
func (r Revocations) Merge(other Revocations) Revocations {
	merged := make(Revocations)
	maps.Copy(merged, r)
	for name, cutoff := range other {
		if cutoff.After(merged[name]) {
			merged[name] = cutoff
		}
	}
	return merged
}

// Validate refuses a cutoff that would also revoke future certificates, with which a
// stolen operator's key could lock out its replacement.
func (r Revocations) Validate(now time.Time) error {
	for name, cutoff := range r {
		if cutoff.Add(maxClockSkew).Sub(now) > maxCutoffLead {
			return fmt.Errorf("the revocation of %q is dated %s, which is in the future", name, cutoff.Add(maxClockSkew).Format(time.RFC3339))
		}
	}
	return nil
}

func (r Revocations) checkCertificate(certificate *x509.Certificate) error {
	if name := certificate.Subject.CommonName; certificate.NotBefore.Before(r[name]) {
		return fmt.Errorf("the certificate of %q is revoked", name)
	}
	return nil
}

func loadRevocations(directory string) (revocations Revocations, err error) {
	path := filepath.Join(directory, revocationFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &revocations)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return revocations, nil
}

// Revoke records in directory that all certificates issued to name so far are revoked,
// and returns the directory's revocations. Unless role is empty, it issues a replacement.
func Revoke(directory, name string, role Role) (Revocations, error) {
	authority, authorityErr := openAuthority(directory)
	revocations, err := loadRevocations(directory)
	if err := errors.Join(authorityErr, err); err != nil {
		return nil, err
	}
	// Certificates have times in whole seconds.
	nextSecond := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(nextSecond))
	if role != "" {
		if err := authority.issueFiles(directory, name, role); err != nil {
			return nil, err
		}
	}
	revocations = revocations.Merge(Revocations{name: nextSecond.Add(-maxClockSkew).UTC()})
	content, err := json.Marshal(revocations)
	return revocations, cmp.Or(err, atomicfile.Write(filepath.Join(directory, revocationFileName), content, 0o644))
}

// revocationList applies revocations to the connections of one Credentials.
type revocationList struct {
	mutex       sync.Mutex
	revocations Revocations
	// peers holds the accepted and the dialed connections. The tls.Conn of each keeps it alive.
	peers map[weak.Pointer[connectedPeer]]bool
}

type connectedPeer struct {
	socket      net.Conn
	certificate *x509.Certificate
}

// ListEnforcedRevocations returns a copy of those that the credentials enforce.
func (c *Credentials) ListEnforcedRevocations() Revocations {
	c.revoked.mutex.Lock()
	defer c.revoked.mutex.Unlock()
	return maps.Clone(c.revoked.revocations)
}

// ListRevocations returns those that the credentials enforce, and that of their own predecessors.
func (c *Credentials) ListRevocations() Revocations {
	return c.ListEnforcedRevocations().Merge(Revocations{c.Name: c.certificate.Leaf.NotBefore})
}

// CheckRevocation fails if certificate is revoked.
func (c *Credentials) CheckRevocation(certificate *x509.Certificate) error {
	c.revoked.mutex.Lock()
	defer c.revoked.mutex.Unlock()
	return c.revoked.revocations.checkCertificate(certificate)
}

// AddRevocations refuses the revoked certificates from now on, and closes the
// connections whose peer has one.
func (c *Credentials) AddRevocations(added Revocations) {
	l := &c.revoked
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.revocations = l.revocations.Merge(added)
	for pointer := range l.peers {
		if peer := pointer.Value(); peer != nil && l.revocations.checkCertificate(peer.certificate) != nil {
			_ = peer.socket.Close() // It may be closed already.
		}
	}
}

// checkPeer fails for a revoked certificate. It follows peer, unless that is nil.
func (l *revocationList) checkPeer(state tls.ConnectionState, peer *connectedPeer) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if peer != nil {
		peer.certificate = state.PeerCertificates[0]
		if l.peers == nil {
			l.peers = make(map[weak.Pointer[connectedPeer]]bool)
		}
		l.peers[weak.Make(peer)] = true
		runtime.AddCleanup(peer, l.removePeer, weak.Make(peer))
	}
	return l.revocations.checkCertificate(state.PeerCertificates[0])
}

func (l *revocationList) removePeer(pointer weak.Pointer[connectedPeer]) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.peers, pointer)
}
