package full

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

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
		"no need for sshd":  {"rm /usr/sbin/sshd", "root", protocol.LoginVerdict{}},
		"unused account":    {"true", "admin", protocol.LoginVerdict{}},
		"nologin file":      {"useradd eve; echo later >/etc/nologin", "eve", protocol.LoginVerdict{Account: protocol.AccountDenied, Banner: "later\n\n"}},
		"missing shell":     {"useradd -s /absent eve 2>/dev/null", "eve", protocol.LoginVerdict{Account: protocol.AccountRefused}},
		"no restart":        {"echo PermitRootLogin no >>/etc/ssh/sshd_config", "root", protocol.LoginVerdict{}},
		"no root login":     {"echo PermitRootLogin no >>/etc/ssh/sshd_config; systemctl restart ssh", "root", protocol.LoginVerdict{Account: protocol.AccountRefused}},
		"no passwords":      {"echo PasswordAuthentication no >/etc/ssh/sshd_config.d/a.conf; systemctl restart ssh", "root", protocol.LoginVerdict{Account: protocol.AccountRefused}},
		"unsafe programs":   {"chmod 777 / /usr/bin; rm /usr/bin/echo", "root", protocol.LoginVerdict{}},
		"other key types":   {"echo PubkeyAcceptedAlgorithms rsa-sha2-512 >>/etc/ssh/sshd_config; systemctl restart ssh", "root", protocol.LoginVerdict{}},
		"no keys":           {"printf 'Match User root\\nPubkeyAuthentication no\\nRevokedKeys /absent' >>/etc/ssh/sshd_config; systemctl restart ssh", "root", protocol.LoginVerdict{}},
		"later edit":        {"echo PermitRootLogin no >/etc/ssh/sshd_config.d/a.conf; systemctl restart ssh; rm /etc/ssh/sshd_config.d/a.conf; touch -d tomorrow /etc/ssh/sshd_config", "root", protocol.LoginVerdict{Account: protocol.AccountRefused}},
		"no root password":  {"echo PermitRootLogin prohibit-password >>/etc/ssh/sshd_config; systemctl restart ssh", "root", protocol.LoginVerdict{Account: protocol.AccountRefused}},
		"only keys":         {"echo AuthenticationMethods publickey >>/etc/ssh/sshd_config; systemctl restart ssh", "root", protocol.LoginVerdict{Account: protocol.AccountRefused}},
		"only this address": {"echo AllowUsers root@${SSH_CLIENT%% *} >>/etc/ssh/sshd_config; systemctl restart ssh", "root", protocol.LoginVerdict{}},
	} {
		t.Run(name, func(t *testing.T) {
			binding := newBinding("ssh", "root")
			slot := acquireSlot(t, machine, binding).(*sandboxSlot)
			openShell(t, slot, binding).expectOutput(test.command, "")
			verdict, err := slot.findService("ssh").checkLogin(t.Context(), binding, protocol.AccountQuery{User: test.user, Login: &protocol.LoginQuery{Method: protocol.LoginByPassword}})
			if err != nil || verdict != test.expected {
				t.Errorf("the verdict is %#v (error %v), expected %#v", verdict, err, test.expected)
			}
		})
	}
}

// PAM's program kills sshd, which closes the connection as a denial does.
func TestRootOnlyEndOfSSHDIsNoVerdict(t *testing.T) {
	requireHostRoot(t)
	t.Parallel()
	binding := newBinding("ssh", "root")
	slot := acquireSlot(t, startMachine(t, Options{}), binding).(*sandboxSlot)
	openShell(t, slot, binding).expectOutput(`printf '#!/bin/sh\nkill -KILL $PPID' >/tmp/end; chmod +x /tmp/end; sed -i '1i account required pam_exec.so /tmp/end' /etc/pam.d/sshd`, "")
	verdict, err := slot.findService("ssh").checkLogin(t.Context(), binding, protocol.AccountQuery{User: "root", Login: &protocol.LoginQuery{Method: protocol.LoginByPassword}})
	if err == nil || verdict != (protocol.LoginVerdict{}) {
		t.Errorf("the verdict is %#v (error %v), expected an error", verdict, err)
	}
}

func TestRootOnlyTimeoutOfALoginCheckAdmitsNobody(t *testing.T) {
	requireHostRoot(t)
	t.Parallel()
	binding := newBinding("ssh", "root")
	slot := acquireSlot(t, startMachine(t, Options{}), binding).(*sandboxSlot)
	openShell(t, slot, binding).expectOutput(`sed -i '1i account required pam_exec.so /bin/sleep 600\naccount requisite pam_deny.so' /etc/pam.d/sshd`, "")
	account, err := slot.ReadAccount(t.Context(), binding, protocol.AccountQuery{User: "root", Login: &protocol.LoginQuery{Method: protocol.LoginByPassword}})
	if err == nil {
		t.Errorf("the result is %+v, expected an error", account)
	}
}

func TestWaitingLoginsShareOnlyALaterCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue verdictQueue
		var logins sync.WaitGroup
		checkCount, firstEnd := 0, make(chan struct{})
		startLogin := func(user, expected string) {
			logins.Go(func() {
				verdict, err := queue.getVerdict(t.Context(), verdictKey{user: user}, func() (protocol.LoginVerdict, error) {
					<-firstEnd
					checkCount++
					return protocol.LoginVerdict{Banner: fmt.Sprint(user, checkCount)}, nil
				})
				if err != nil || verdict.Banner != expected {
					t.Errorf("the banner is %q (error %v), expected %q", verdict.Banner, err, expected)
				}
			})
			synctest.Wait()
		}
		startLogin("root", "root1")
		for range 10 {
			startLogin("root", "root2")
			startLogin("eve", "eve3")
		}
		close(firstEnd)
		logins.Wait()
	})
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
	_, err = slot.(*sandboxSlot).findService("ssh").checkLogin(t.Context(), binding, protocol.AccountQuery{User: "root", Login: &protocol.LoginQuery{Method: protocol.LoginByKey}})
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, slot.Close())
	mutex.Lock()
	defer mutex.Unlock()
	if len(activities) > 0 {
		t.Errorf("the check was recorded as %+v", activities)
	}
}
