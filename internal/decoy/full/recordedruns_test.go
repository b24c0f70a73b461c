package full

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

func TestProgramsHaveTheHashesOfWhatTheyRun(t *testing.T) {
	requireHostRoot(t)
	t.Parallel()
	var hashes sync.Map
	addHashes := func(activity event.Activity) bool {
		program, _ := activity.(event.Program)
		for _, file := range program.ExecutedFiles {
			hashes.Store(file.SHA256, true)
		}
		return true
	}
	machine := startMachine(t, Options{Protocols: []string{"ssh"}, NewDestination: func(string) audit.Destination { return audit.Destination{Report: addHashes} }})
	binding := newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	client, expected := openShell(t, slot, binding), map[string]bool{}
	const largeSize = event.MaxFileSize + 1
	hashScript := func(command string, size int) string {
		script := fmt.Sprintf("#!/bin/sh\n# %s\nexit;\n", command)
		return fmt.Sprintf("%x", sha256.Sum256(append([]byte(script), make([]byte, max(size-len(script), 0))...)))
	}
	for isRun, commands := range map[bool][]string{
		true: {
			"./a", "sh a", "sh /var/run/../tmp/a", "bash -o pipefail a", "sh < a", "sh -s x < a", "sh /dev/stdin < a", "perl -w a", "perl -n a < /dev/null",
			"mv a b; sh b", "sh a; mv a b", "env sh a", "sh a; echo other > a",
		},
		false: {
			"cat a", "sh -n a", "sh -c : a", "sh -c : < a", "sh missing a", "sh -s a < /dev/null", "sh /etc/profile a", "perl -pe1 a", "perl -lanEsay a", "sed -i 1d a; sh a",
		},
	} {
		for _, command := range commands {
			expected[command] = isRun
			client.runCommand(fmt.Sprintf(`cd /tmp; printf '#!/bin/sh\n# %s\nexit;\n' > a; chmod +x a; %[1]s`, command))
		}
	}
	client.runCommand(fmt.Sprintf(`cd /tmp; printf '#!/bin/sh\n# large\nexit;\n' > a; truncate -s %d a; ./a; rm a`, largeSize))
	slot.Close()
	for command, isRun := range expected {
		if _, actual := hashes.Load(hashScript(command, 0)); actual != isRun {
			t.Errorf("%q has run the script: %t, expected %t", command, actual, isRun)
		}
	}
	if _, hasRun := hashes.Load(hashScript("large", largeSize)); !hasRun {
		t.Errorf("no program has the hash of the file of %d bytes", largeSize)
	}
}

func TestRenameIsReportedWithItsInput(t *testing.T) {
	slot, binding, origins := startRecordedSlot(t)
	defer slot.Close()
	client := openShell(t, slot, binding)
	for index, path := range []string{"/tmp/a", "/etc/moved"} {
		client.submitCommand(0, []string{"echo a > /tmp/a", "mv /tmp/a /etc/moved"}[index])
		testenv.WaitUntil(t, path+" is reported", func() bool {
			_, isReported := origins.Load(path)
			return isReported
		})
	}
	expectOrigins(t, origins, map[string]event.Origin{"/etc/moved": newOrigin("first", 3, 2)})
}

func TestTemporaryTablesOfMariaDBAreNotRecorded(t *testing.T) {
	paths := []string{"/tmp/#sql-temptable-1a-5-2f.MAI", "/tmp/#sql-temptable-1a-5-2f.MAD", "/tmp/#sql.sh", "/tmp/#sql-1.MAD"}
	changes, _ := recordFiles(t, "for name in '"+strings.Join(paths, "' '")+`'; do echo : > "$name"; done; sh "$name"`)
	var actual []string
	for _, change := range changes {
		actual = append(actual, change.Path)
	}
	if slices.Sort(actual); !slices.Equal(actual, []string{paths[3], paths[2]}) {
		t.Errorf("the recorded files are %q, expected only the script that ran and %q", actual, paths[2])
	}
}

func TestConcurrentCommandsKeepTheirInputs(t *testing.T) {
	slot, binding, origins := startRecordedSlot(t)
	client, expected := openShell(t, slot, binding), map[string]event.Origin{}
	var inputs []protocol.Message
	for index, name := range []string{"nproc", "tty", "arch"} {
		channel := uint32(1 + index)
		inputs = append(inputs, protocol.Message{Channel: channel, Kind: shell.KindSetup, Data: []byte("{}")},
			protocol.Message{Channel: channel, Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte(name + " > /tmp/" + name + "; echo end")})
		expected["/usr/bin/"+name], expected["/tmp/"+name] = newOrigin("first", 3, 1+index), newOrigin("first", 3, 1+index)
	}
	testenv.RequireNoError(t, client.conn.Write(inputs...))
	for text := ""; strings.Count(text, "end") < 3; {
		output, err := client.conn.Read()
		testenv.RequireNoError(t, err)
		text += string(output.Data)
	}
	slot.Close()
	expectOrigins(t, origins, expected)
}
