package shell_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/learn"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// replayingConn sets the original time of each input.
type replayingConn struct {
	protocol.Conn
	originalTime time.Duration
}

func (c *replayingConn) Write(inputs ...protocol.Message) error {
	for index := range inputs {
		if c.originalTime > 0 {
			protocol.SetOriginalTime(&inputs[index], c.originalTime)
		}
	}
	return c.Conn.Write(inputs...)
}

func TestReplayedFilesHaveTheirOriginalTimes(t *testing.T) {
	f, binding := getFixture(t), newBinding("root")
	binding.StartTime = time.Now().Add(-time.Hour).Truncate(time.Minute)
	for name, open := range map[string]learn.Opener{"emulator": f.emulator.Open, "slot": learn.NewMachineOpener(t.Context(), f.machine)} {
		conn := &replayingConn{}
		client := openClient(t, func(binding protocol.Binding) (_ protocol.Conn, err error) {
			conn.Conn, err = open(binding)
			return conn, err
		}, binding)
		commands := []string{"echo text >", "touch", "mkdir"}
		for index, command := range commands {
			conn.originalTime += time.Minute
			client.RunCommand(fmt.Sprint(command, " /tmp/", index))
		}
		conn.originalTime = 0
		for index, command := range commands {
			expected := binding.StartTime.Add(time.Duration(index+1) * time.Minute).UTC().Format("Jan _2 15:04")
			if actual := client.RunCommand(fmt.Sprint("ls -ld /tmp/", index)).GetText(shell.KindData); !strings.Contains(actual, expected) {
				t.Errorf("%s: the file of %q is listed as %q, expected the time %s", name, command, actual, expected)
			}
		}
	}
}

func TestAccessTimesOfFilesSurviveAReplay(t *testing.T) {
	f, binding := getFixture(t), newBinding("root")
	binding.StartTime = time.Now().Add(-time.Hour).Truncate(time.Minute)
	var results [2]string
	for index, open := range []learn.Opener{f.emulator.Open, learn.NewMachineOpener(t.Context(), f.machine)} {
		conn := &replayingConn{}
		client := openClient(t, func(binding protocol.Binding) (_ protocol.Conn, err error) {
			conn.Conn, err = open(binding)
			return conn, err
		}, binding)
		for _, command := range []string{"echo text > /tmp/file", "cat /tmp/file /etc/debian_version /etc/passwd", "ls /opt /srv /usr /var /home /root /etc /tmp / /dev/shm /var/tmp /run"} {
			conn.originalTime += time.Minute
			client.RunCommand(command)
		}
		conn.originalTime = 0
		client.StartSFTP()
		client.RequestSFTP([]byte("\x00\x00\x00\x05\x01\x00\x00\x00\x03")) // SSH_FXP_INIT
		for _, path := range []string{"/tmp/file", "/etc/debian_version", "/etc/passwd", "/root/.bashrc", "/opt", "/srv", "/usr", "/var", "/home", "/root", "/etc", "/tmp", "/", "/dev/shm", "/var/tmp", "/run"} {
			attributes := client.RequestSFTP(encodeRequest(sftpStat, path)).GetText(shell.KindSFTP)
			results[index] += fmt.Sprintln(path, binary.BigEndian.Uint32([]byte(attributes[len(attributes)-8:]))/60)
		}
	}
	if results[0] != results[1] {
		t.Errorf("the access times in minutes are\n%son the emulator, and\n%sin the slot", results[0], results[1])
	}
}

func TestFilesWrittenDuringAScanGetTheirOriginalTimes(t *testing.T) {
	binding, conn := newBinding("root"), &replayingConn{originalTime: time.Minute}
	binding.StartTime = time.Now().Add(-time.Hour)
	client := openClient(t, func(binding protocol.Binding) (_ protocol.Conn, err error) {
		conn.Conn, err = learn.NewMachineOpener(t.Context(), getFixture(t).machine)(binding)
		return conn, err
	}, binding)
	client.RunCommand("touch /run/{1..15000}") // The scan visits these after /tmp.
	client.Start(shell.KindExec, "echo started; read; for index in {1..500}; do : > /tmp/file$index; done")
	client.ReadUntil(func(reply probe.Reply) bool { return reply.GetText(shell.KindData) != "" })
	client.SendStdin("\n")
	conn.originalTime += time.Minute
	client.Finish()
	conn.originalTime = 0
	if count := client.RunCommand("find /tmp -name 'file*' -mmin +30 | wc -l").GetText(shell.KindData); count != "500\n" {
		t.Errorf("%q files have an original time, expected 500", count)
	}
}
