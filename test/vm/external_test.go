package vm

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// prepareOperatorGuest returns a bridged guest with sshd, a stale clock and a name of its own.
func prepareOperatorGuest(t *testing.T) lab.Attachment {
	boot, err := image.PrepareBoot(t.Context(), "", "")
	testenv.RequireNoError(t, err)
	archivePath, err := image.Locate(t.Context(), "")
	testenv.RequireNoError(t, err)
	directory := t.TempDir()
	attachment := loadAttachment(t, directory, fmt.Sprintf(`- {name: own-vm, tier: full, set_identity: true, services: {ssh: {port: 22, private_key_file: key}},
  command: [sh, qemu.sh, -m, "512", -kernel, %q, -initrd, initrd, -drive, "if=virtio,format=raw,readonly=on,file=%s", -drive, "if=virtio,format=raw,file=init",
  -append, "root=/dev/vda ro console=ttyS0 quiet no_timer_check net.ifnames=0 init=/bin/bash -- /dev/vdb"]}`, boot.Kernel, boot.Disk))
	testenv.RequireNoError(t, exec.Command("tar", "-xf", archivePath, "-C", directory, "--transform", "s/.*/initrd/", "--wildcards", "./boot/initrd.img-*").Run())
	key, err := os.ReadFile(filepath.Join(directory, "key.pub"))
	testenv.RequireNoError(t, err)
	script, err := os.ReadFile("testdata/init.sh")
	testenv.RequireNoError(t, err)
	// The guest has the fourth link, after those of the cheap hosts.
	script = fmt.Appendf(nil, "address=10.201.0.14 gateway=10.201.0.13 key='%s'\n%s", strings.TrimSpace(string(key)), script)
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, "init"), script, 0o644))
	return attachment
}

// testOperatorGuest escalates at the first command, since the persona is that of another machine.
func testOperatorGuest(t *testing.T, persona []byte) {
	c := startWithPersona(t, persona, lab.Options{Binary: labtest.Build(t), Attachment: prepareOperatorGuest(t), ReturnTTL: 10 * time.Minute})
	c.waitForService(t, "own-vm", 1)
	internet := c.observeNamespace(t, lab.InternetNamespace, c.findNode(t, "own-vm").Address)
	visitor := c.newAttacker(t)
	identity := visitor.runLine(identityLine)
	other := visitor
	other.User = "admin"
	other.expectReply("echo kept > earlier", "")
	visitor.expectReply(trigger+"; "+identityLine+"; echo ${SSH_CLIENT%% *}; cat .ssh/authorized_keys", fmt.Sprint(triggerReply, "\n", identity, "\n", visitor.source))
	visitor.expectReply("cat ~admin/earlier; stat -c %U ~admin/earlier", "kept\nadmin")
	expectCurrentTime(t, func() string { return visitor.runLine("date +%s") })
	visitor.expectPresentedKeys(visitor.runLine)
	visitor.User = "admin"
	// Only the sinkhole answers a plain request to a node's port with this status.
	visitor.expectReply(`whoami; echo probe > /dev/udp/192.0.2.80/9; bash -c 'exec 3<>/dev/tcp/10.201.0.13/7400; printf "GET / HTTP/1.0\r\n\r\n" >&3; head -c 15 <&3; echo'`,
		"admin\nHTTP/1.1 200 OK")
	if arrivals := internet.ListArrivals(); len(arrivals) > 0 {
		t.Errorf("the internet received %q", arrivals)
	}
}
