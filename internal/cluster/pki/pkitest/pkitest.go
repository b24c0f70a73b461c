// Package pkitest issues credentials in memory for tests.
package pkitest

import (
	"testing"

	"decoysplice/internal/cluster/pki"
)

// Authority is a certificate authority whose errors fail the test.
type Authority struct {
	t         testing.TB
	authority *pki.Authority
}

// New creates an authority.
func New(t testing.TB) *Authority {
	t.Helper()
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return &Authority{t: t, authority: authority}
}

// Issue creates credentials for name in role.
func (a *Authority) Issue(name string, role pki.Role) *pki.Credentials {
	a.t.Helper()
	credentials, err := a.authority.Issue(name, role)
	if err != nil {
		a.t.Fatal(err)
	}
	return credentials
}
