package full

import (
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

func TestRootOnlyLoginRulesAreThoseOfTheImage(t *testing.T) {
	requireHostRoot(t)
	machine := startMachine(t, Options{})
	for name, test := range map[string]struct {
		command, user string
		expected      protocol.LoginVerdict
	}{
		"unchanged":         {"true", "root", protocol.LoginVerdict{}},
		"unused account":    {"true", "admin", protocol.LoginVerdict{}},
		"nologin file":      {"useradd eve; echo later >/etc/nologin", "eve", protocol.LoginVerdict{Account: protocol.AccountDenied, Banner: "later\n\n"}},
		"missing shell":     {"useradd -s /absent eve 2>/dev/null", "eve", protocol.LoginVerdict{Account: protocol.AccountRefused}},
		"no restart":        {"echo PermitRootLogin no >>/etc/ssh/sshd_config", "root", protocol.LoginVerdict{}},
		"no root login":     {"echo PermitRootLogin no >>/etc/ssh/sshd_config; systemctl restart ssh", "root", protocol.LoginVerdict{Account: protocol.AccountRefused}},
		"no passwords":      {"echo PasswordAuthentication no >/etc/ssh/sshd_config.d/a.conf; systemctl restart ssh", "root", protocol.LoginVerdict{Account: protocol.AccountRefused}},
		"only this address": {"echo AllowUsers root@${SSH_CLIENT%% *} >>/etc/ssh/sshd_config; systemctl restart ssh", "root", protocol.LoginVerdict{}},
	} {
		t.Run(name, func(t *testing.T) {
			binding := newBinding("ssh", "root")
			slot := acquireSlot(t, machine, binding).(*sandboxSlot)
			openShell(t, slot, binding).expectOutput(test.command, "")
			verdict, err := slot.checkLogin(t.Context(), binding, protocol.AccountQuery{User: test.user, Login: &protocol.LoginQuery{Method: protocol.LoginByPassword}})
			if err != nil || verdict != test.expected {
				t.Errorf("the verdict is %#v (error %v), expected %#v", verdict, err, test.expected)
			}
		})
	}
}

func TestRootOnlyLoginCheckIsNotRecorded(t *testing.T) {
	requireHostRoot(t)
	var mutex sync.Mutex
	var activities []event.Activity
	machine, binding := startMachine(t, Options{NewDestination: func(string) audit.Destination {
		return audit.Destination{Report: func(activity event.Activity) bool {
			mutex.Lock()
			defer mutex.Unlock()
			activities = append(activities, activity)
			return true
		}}
	}}), newBinding("ssh", "root")
	slot, err := machine.Acquire(t.Context(), binding)
	testenv.RequireNoError(t, err)
	_, err = slot.(*sandboxSlot).checkLogin(t.Context(), binding, protocol.AccountQuery{User: "root", Login: &protocol.LoginQuery{Method: protocol.LoginByKey}})
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, slot.Close())
	mutex.Lock()
	defer mutex.Unlock()
	if len(activities) > 0 {
		t.Errorf("the check was recorded as %+v", activities)
	}
}
