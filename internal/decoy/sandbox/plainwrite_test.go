package sandbox

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func newKeys(channel uint32, keys string) protocol.Message {
	return protocol.Message{Channel: channel, Kind: shell.KindData, Flags: protocol.Interactive | protocol.Emulated, Data: []byte(keys)}
}

func newLine(keys, command string) protocol.Message {
	line := newKeys(1, keys)
	line.Flags, line.Command = line.Flags|protocol.Submit, command
	return line
}

func TestPlainWritesStartNoProcessAndReadNoFile(t *testing.T) {
	for expected, commands := range map[bool][]string{
		true: {"echo", "echo a b >> /tmp/.a", `echo -ne '\x7f$(id)'>a`, `printf "\x45\"\$%s" 'a'b > ./a `},
		false: {
			"ls", "echoes", "/bin/echo", "echo $$", "echo `id`", `echo "$(id)"`, "echo \"`id`\"", "echo *", "echo ~", "echo a &", "echo a | sh", "echo; id", "echo a\nid",
			"echo < a", "echo <(id)", "echo > >(id)", "echo > $a", `echo "!!"`, `echo \' $(id) \'`, `echo "\" '"$(id)"'`, "echo 'a",
		},
	} {
		for _, command := range commands {
			if actual := isPlainWrite(newLine("\r", command)); actual != expected {
				t.Errorf("%q gave %t, expected %t", command, actual, expected)
			}
		}
	}
	live := newLine("\r", "echo")
	if live.Flags &^= protocol.Emulated; isPlainWrite(live) {
		t.Error("a line that no emulator has answered is a plain write")
	}
}

func TestOnlyAPlainWriteIsJoinedWithItsKeys(t *testing.T) {
	unchanged := []protocol.Message{newKeys(1, "id"), newLine("\r", "id"), newKeys(2, "echo"), newLine("\r", "echo"), newLine("echo\r", "echo")}
	actual := joinPlainWrites(append([]protocol.Message{newKeys(1, "echo a"), newLine("\r", "echo a")}, unchanged...))
	if diff := cmp.Diff(append([]protocol.Message{newLine("echo a\r", "echo a")}, unchanged...), actual); diff != "" {
		t.Error(diff)
	}
}
