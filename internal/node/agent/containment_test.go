package agent

import (
	"errors"
	"sync/atomic"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

// bridgedFirewall has one interface, which it cannot cover.
type bridgedFirewall struct {
	Firewall
	isUp atomic.Bool
}

func (*bridgedFirewall) LendTap(_ string, openTap func() error) error { return openTap() }
func (*bridgedFirewall) ConfirmRules() error                          { return nil }
func (*bridgedFirewall) EnableInterface(string) error                 { return errors.New("the interface is bridged") }

func (f *bridgedFirewall) DisableInterface(string) error {
	f.isUp.Store(false)
	return nil
}

func TestUnconfirmedLinkIsDisabledAtEachCheck(t *testing.T) {
	var firewall bridgedFirewall
	server, err := New(Options{Hosts: []config.DecoyHost{{Name: "host", Interface: "decoy0"}}, Directory: t.TempDir(), Firewall: &firewall})
	testenv.RequireNoError(t, err)
	defer startWorker(t.Context(), server.monitorContainment)()
	for range 3 {
		firewall.isUp.Store(true)
		testenv.WaitUntil(t, "the link is down", func() bool { return !firewall.isUp.Load() })
	}
}
