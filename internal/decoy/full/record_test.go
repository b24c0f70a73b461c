package full

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
	shellprotocol "decoysplice/internal/protocol/shell"
)

// recordLog is what a visit's owners keep of a slot.
type recordLog struct {
	t    testing.TB
	slot decoy.Slot
	data []byte
}

// takeRecord returns the size of the record, which is 0 for decoy.RecordNone.
func (l *recordLog) takeRecord() int {
	l.t.Helper()
	var record bytes.Buffer
	kind, err := l.slot.(decoy.RecordingSlot).TakeRecord(l.t.Context(), &record)
	testenv.RequireNoError(l.t, err)
	if (kind == decoy.RecordNone) != (record.Len() == 0) {
		l.t.Fatalf("a record of kind %d has %d bytes", kind, record.Len())
	}
	if kind == decoy.RecordBase {
		l.data = nil
	}
	l.data = append(l.data, record.Bytes()...)
	return record.Len()
}

func (l *recordLog) expectFailure(expectedCause string) {
	l.t.Helper()
	kind, err := l.slot.(decoy.RecordingSlot).TakeRecord(l.t.Context(), new(bytes.Buffer))
	if failure, _ := errors.AsType[*decoy.RecordError](err); kind != decoy.RecordFailed || failure == nil || failure.Cause != expectedCause {
		l.t.Fatalf("TakeRecord returned %d and %v, expected a failure with the cause %q", kind, err, expectedCause)
	}
}

func (l *recordLog) restoreSlot(machine *Machine, binding protocol.Binding) decoy.Slot {
	l.t.Helper()
	return restoreSnapshot(l.t, machine, binding, bytes.NewReader(l.data))
}

// recordedShell is a shell whose slot has a base.
type recordedShell struct {
	*shellClient
	recordLog
	machine *Machine
	binding protocol.Binding
}

func startRecordedShell(t testing.TB, machine *Machine, clockTick time.Duration) *recordedShell {
	binding := newBinding("ssh", "root")
	slot := acquireSlot(t, machine, binding)
	slot.(*sandboxSlot).sandbox.SetClockTick(clockTick)
	s := &recordedShell{shellClient: openShell(t, slot, binding), recordLog: recordLog{t: t, slot: slot}, machine: machine, binding: binding}
	s.takeRecord()
	return s
}

// scanMode selects how scans find changes.
type scanMode struct {
	clockTick time.Duration
	hasWatch  bool
}

var scanModes = []scanMode{{0, false}, {10 * time.Millisecond, false}, {0, true}, {10 * time.Millisecond, true}}

func (m scanMode) startShell(t *testing.T, machine *Machine) *recordedShell {
	shell := startRecordedShell(t, machine, m.clockTick)
	if m.hasWatch {
		shell.runCommand("mkdir /opt/many; touch /opt/many/{1..300}")
		shell.takeRecord()
		shell.expectWatch()
	}
	return shell
}

func (s *recordedShell) expectWatch() {
	s.recordLog.t.Helper()
	if sandbox.HasIDRanges() && !s.slot.(*sandboxSlot).sandbox.HasFileWatch() {
		s.recordLog.t.Error("the slot's scans have no watch")
	}
}

// runOnRestoredSlot returns the output of command on a restore of the log.
func (s *recordedShell) runOnRestoredSlot(command string) string {
	restored := s.restoreSlot(s.machine, s.binding)
	defer restored.Close()
	return openShell(s.recordLog.t, restored, s.binding).runCommand(command)
}

// expectRestoredFiles compares the files that a test may change with those of a restore.
func (s *recordedShell) expectRestoredFiles(description string) {
	s.recordLog.t.Helper()
	const listing = `for root in /tmp /dev/shm /run/lock /etc/apt /usr/share/base-files; do
		find $root -printf '%p %y %m %u %l %T@' \( -type d -printf '\n' -o -printf ' %n %s\n' \) -type f -execdir sh -c 'cksum "$@"; lsattr "$@"' - {} + 2>&1 | sort
	done`
	actual, expected := strings.Split(s.runOnRestoredSlot(listing), "\n"), strings.Split(s.runCommand(listing), "\n")
	for index := range max(len(actual), len(expected)) {
		if index >= min(len(actual), len(expected)) || actual[index] != expected[index] {
			s.recordLog.t.Fatalf("%s: the restored listing continues with %.300q, expected %.300q", description, actual[index:], expected[index:])
		}
	}
}

// mappedWrite reads and then writes a page through a shared mapping, which changes no time of the file $ARGV[0].
const mappedWrite = `python3 -c 'import mmap, os, sys
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as pages: pages[0] = (pages[0] + 1) % 256'`

func drawFileOperation(random *rand.Rand) string {
	drawPath := func() string {
		result := []string{"/tmp", "/tmp", "/tmp", "/dev/shm", "/run/lock", "/etc/apt"}[random.IntN(6)]
		for range 1 + random.IntN(2) {
			result += "/" + []string{"a", "b", "c", "apt.conf.d"}[random.IntN(4)]
		}
		return result
	}
	operations := []string{
		"mkdir -p $a", "mkdir -p $a", "echo $n >$a", "echo $n >>$a", "head -c $n /dev/urandom >$a", "head -c $n /dev/urandom >$a", "rm -r $a", "mv -T $a $b", "mv -T $a $b",
		"ln -fT $a $b", "ln -sfT x$n $a", "mkfifo $a", "truncate -s $n $a", "truncate -s 0 $a && truncate -s $n $a", "fallocate -l $n $a", "fallocate -p -o $((n / 4)) -l $n $a",
		"head -c 5000 /dev/urandom | dd of=$a conv=notrunc oflag=seek_bytes seek=$((n * 9))", "dd if=/dev/zero of=$a conv=notrunc bs=$n count=1",
		"chmod $((n % 8))755 $a", "chown -h daemon $a", "[[ -f $a ]] && chattr +a $a", "chattr -a $a", "touch -h -d @$n $a", "cp -aT $a $b", mappedWrite + " $a", mappedWrite + " $a",
		"touch -r $a /tmp/time && echo x | dd of=$a conv=notrunc && touch -r /tmp/time $a",
		mappedWrite + " /usr/share/base-files/dot.bashrc", "rm /usr/share/base-files/motd", "rm -r /usr/share/base-files && mkdir /usr/share/base-files", "echo $n >>/usr/share/base-files/profile",
	}
	// Nothing opens a FIFO, which would block, or writes through a link.
	return fmt.Sprintf("a=%s b=%s n=%d; if [[ -p $a || -L $a ]]; then mv -T $a $b; else %s; fi &>/dev/null\n",
		drawPath(), drawPath(), 1+random.IntN(20000), operations[random.IntN(len(operations))])
}

// Both the records alone and a snapshot with the later records must give the slot's files.
func TestRecordsRestoreRandomOperations(t *testing.T) {
	t.Parallel()
	machine := startMachine(t, Options{})
	for seed, mode := range scanModes {
		shell, random := mode.startShell(t, machine), rand.New(rand.NewPCG(uint64(seed), 45))
		for round := range 6 {
			var history string
			for range 16 {
				var script string
				for range 1 + random.IntN(4) {
					script += drawFileOperation(random)
				}
				shell.runCommand(script)
				if history += script; random.IntN(10) > 0 {
					shell.takeRecord()
				} else if snapshot := takeSnapshot(t, shell.slot); random.IntN(2) == 0 { // Otherwise it has not been committed.
					shell.data = snapshot.Bytes()
				}
			}
			shell.takeRecord()
			shell.expectRestoredFiles(fmt.Sprintf("seed %d, round %d, after\n%s", seed, round, history))
		}
	}
}

func TestRecordsHaveOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	shell := startRecordedShell(t, startMachine(t, Options{}), 0)
	shell.runCommand("mkdir /tmp/d; head -c 4M /dev/urandom >/tmp/d/f")
	shell.takeRecord()
	for _, step := range []struct {
		command string
		maxSize int
	}{
		{"cat /tmp/d/f /etc/passwd >/dev/null; ls -lR /tmp", 0},
		{"echo x | dd of=/tmp/d/f conv=notrunc seek=100", 5000},
		{"mv /tmp/d /tmp/e; ln /tmp/e/f /tmp/g", 1000},
		{"truncate -s 1T /tmp/sparse; head -c 20M /dev/zero >/tmp/zeros", 1000},
		{"rm /tmp/sparse; exec 3>/tmp/deleted; rm /tmp/deleted; head -c 9M /dev/urandom >&3; sleep 600 &>/dev/null &", 1000},
	} {
		shell.runCommand(step.command)
		if size := shell.takeRecord(); size > step.maxSize {
			t.Errorf("%s: the record has %d bytes, expected at most %d", step.command, size, step.maxSize)
		}
	}
	shell.expectRestoredFiles("at the end")
}

// No pause separates a write from the previous scan, or from the next one.
func TestRecordsHaveWritesWithoutANewChangeTimeOrAnEvent(t *testing.T) {
	t.Parallel()
	machine := startMachine(t, Options{})
	const withinTick = `os.pwrite(file, b"%8d" % index, 0); os.utime(file, (1, 1))`
	const throughMapping = `pages = pages or mmap.mmap(file, 0); pages[7]; pages[:8] = b"%8d" % index`
	const bySendfile = `source = os.open("/run/source", os.O_RDWR | os.O_CREAT); os.write(source, b"%8d" % index); os.lseek(file, 0, 0); os.sendfile(file, source, 0, 8)`
	const bySplice = `reader, writer = os.pipe(); os.write(writer, b"%8d" % index); os.splice(reader, file, 8, offset_dst=0)`
	for _, c := range []struct {
		program string
		mode    scanMode
	}{
		{withinTick, scanMode{100 * time.Millisecond, false}}, {withinTick, scanMode{100 * time.Millisecond, true}},
		{throughMapping, scanMode{0, false}}, {throughMapping, scanMode{0, true}}, {bySendfile, scanMode{0, true}}, {bySplice, scanMode{0, true}},
	} {
		shell := c.mode.startShell(t, machine)
		for _, path := range []string{"/tmp/f", "/dev/shm/f", "/etc/services"} { // The overlay shows the last with its inode number in the image.
			shell.startPython(`file, pages = os.open("`+path+`", os.O_RDWR | os.O_CREAT), None; os.write(file, b"x" * 8)`, c.program)
			for index := range 10 {
				if shell.runPythonStep(); shell.takeRecord() == 0 {
					t.Fatalf("%v: the write %d to %s has no record", c, index, path)
				}
			}
		}
		expectMatch(t, shell.runOnRestoredSlot("head -qc 8 /tmp/f /dev/shm/f /etc/services"), "^( +9){3}$")
	}
}

// A scan stops reading a large file once its mapping has ended, but not before.
func TestRecordsHaveEachMappingOfALargeFile(t *testing.T) {
	t.Parallel()
	shell := startRecordedShell(t, startMachine(t, Options{}), 0)
	shell.startPython(`file = open("/tmp/f", "wb"); file.truncate(2 << 20); file.close(); import ctypes
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p`, `if index % 3 == 0: file = os.open("/tmp/f", os.O_RDWR); address = libc.mmap(None, 4096, 3, 1, file, 0); os.close(file)
	ctypes.string_at(address, 1); ctypes.memmove(address, b"%8d" % index, 8)
	if index % 3 == 2: libc.munmap(ctypes.c_void_p(address), 4096)`)
	for index := range 9 {
		if shell.runPythonStep(); shell.takeRecord() == 0 || shell.takeRecord() != 0 {
			t.Fatalf("the write %d has not had exactly one record", index)
		}
	}
	expectMatch(t, shell.runOnRestoredSlot("head -c 8 /tmp/f"), "^ +8$")
}

// startPython runs step with an index at each runPythonStep.
func (s *recordedShell) startPython(setup, step string) {
	s.startCommand(fmt.Sprintf("python3 -uc 'import mmap, os, sys, threading\n%s\nfor index, _ in enumerate(sys.stdin):\n\t%s\n\tprint(\"done\")'", setup, step))
}

func (s *recordedShell) runPythonStep() {
	s.sendData("\n")
	s.readUntil("done")
}

// The scan starts once the change time is new, and so usually while the data are being copied.
func TestRecordsHaveAWriteThatWasUnderWay(t *testing.T) {
	t.Parallel()
	shell := startRecordedShell(t, startMachine(t, Options{}), 0)
	shell.startPython(`file, data = os.open("/tmp/f", os.O_RDWR | os.O_CREAT), bytearray(128 << 20); os.ftruncate(file, len(data))`,
		`if index % 2: writer.join()
	else:
		data[-8:], time = b"%8d" % index, os.fstat(file).st_ctime_ns
		writer = threading.Thread(target=os.pwrite, args=(file, data, 0)); writer.start()
		while os.fstat(file).st_ctime_ns == time: pass`)
	for index := 0; index < 6; index += 2 {
		for range 2 {
			shell.runPythonStep()
			shell.takeRecord()
		}
		expectMatch(t, shell.runOnRestoredSlot("tail -c 8 /tmp/f"), fmt.Sprintf("^ +%d$", index))
	}
}

// One job moves a directory between the first and the last that a scan visits. Others create and extend files without a pause.
func TestRecordsKeepFilesThatMoveDuringAScan(t *testing.T) {
	t.Parallel()
	machine := startMachine(t, Options{Limits: Limits{CPUPercent: 400}})
	for _, mode := range scanModes {
		shell := mode.startShell(t, machine)
		shell.runCommand(`mkdir -p /tmp/a/moved /tmp/m /tmp/z; cd /tmp/m; touch {1..200}; exec &>/dev/null
			perl -e 'chdir "/tmp/a/moved"; $SIG{USR1} = sub { $count++; open F, ">>log"; print F "$count\n"; close F; mkdir "/run/lock/$count" };
				mkdir "/run/lock/0"; for (;;) { rename "/tmp/a/moved", "/tmp/z/moved"; rename "/tmp/z/moved", "/tmp/a/moved" }' &
			echo $! >/tmp/pid
			while :; do echo >/tmp/m/new; rm /tmp/m/new; echo >>/tmp/m/1; done &
			until [ -d /run/lock/0 ]; do :; done`)
		for count := 1; count <= 6; count++ {
			shell.runCommand(fmt.Sprintf("kill -USR1 $(</tmp/pid); until [ -d /run/lock/%d ]; do :; done", count))
			shell.takeRecord()
			expectMatch(t, shell.runOnRestoredSlot("tail -qn 1 /tmp/[az]/moved/log"), fmt.Sprintf("^%d\n$", count))
		}
		shell.slot.Close()
	}
}

// A scan skips the start of a file that only an SFTP server extends, but must see each other write there before the file is closed.
func TestRecordsHaveEachWriteToAnUpload(t *testing.T) {
	t.Parallel()
	const writeType, chunkSize = 6, 128 << 10
	shell := startRecordedShell(t, startMachine(t, Options{}), 0)
	uploader, random := openShell(t, shell.slot, shell.binding), rand.NewChaCha8([32]byte{})
	handle, size := uploader.openSFTPFile("/tmp/upload"), 0
	writeChunk := func(offset int) {
		chunk := make([]byte, chunkSize)
		_, _ = random.Read(chunk)
		uploader.sendSFTP(writeType, uint32(1), handle, uint64(offset), string(chunk))
		expectMatch(t, uploader.readExchange()[shellprotocol.KindSFTP], "Success")
	}
	for name, disturb := range map[string]func(){
		"nothing":           func() {},
		"an earlier offset": func() { writeChunk(5000) },
		"another program":   func() { shell.runCommand("echo other | dd of=/tmp/upload conv=notrunc") },
		"a truncation":      func() { shell.runCommand("truncate -s 100 /tmp/upload") },
	} {
		for index := range 24 {
			if writeChunk(size); index == 22 {
				disturb()
			}
			size += chunkSize
			shell.takeRecord()
		}
		shell.expectWatch()
		shell.expectRestoredFiles("after " + name)
	}
}

// tmpfs gives a directory the change time of a file that it unlinks, which can repeat its previous one even with an exact clock.
func TestRecordsSurviveShortLivedFiles(t *testing.T) {
	t.Parallel()
	shell := startRecordedShell(t, startMachine(t, Options{Limits: Limits{CPUPercent: 400}}), 0)
	shell.startPython(`def churn(index):
	for step in range(index % 200): os.close(os.open(f"/run/lock/{index}", os.O_CREAT)); os.unlink(f"/run/lock/{index}")`,
		`threading.Thread(target=churn, args=(index,)).start()`)
	for range 1000 {
		shell.runPythonStep()
		shell.takeRecord()
	}
}

func TestRecordsHaveLongPathsAndAttributes(t *testing.T) {
	t.Parallel()
	shell := startRecordedShell(t, startMachine(t, Options{}), 0)
	const descend = `python3 -c 'import os
os.chdir("/tmp")
for _ in range(1500): os.makedirs("d" * 20, exist_ok=True); os.chdir("d" * 20)
%s'`
	shell.expectOutput(fmt.Sprintf(descend, `open("f", "w").write("deep"); os.link("f", "/tmp/link"); os.setxattr("f", "user.a", b"1"); os.setxattr(".", "user.b", b"2")`), "")
	shell.takeRecord()
	shell.expectOutput(fmt.Sprintf(descend, `open("/tmp/link", "a").write("er"); os.removexattr("f", "user.a"); os.setxattr("f", "user.c", b"3")`), "")
	shell.takeRecord()
	actual := shell.runOnRestoredSlot(fmt.Sprintf(descend, `print(open("f").read(), os.path.samefile("f", "/tmp/link"), os.listxattr("f"), os.getxattr(".", "user.b"))`))
	expectMatch(t, actual, `^deeper True \['user.c'\] b'2'\n$`)
}

func TestRecordsResumeAfterTheSnapshotOfTooLargeAChange(t *testing.T) {
	t.Parallel()
	shell := startRecordedShell(t, startMachine(t, Options{}), 0)
	shell.runCommand("head -c 9M /dev/urandom >/tmp/large")
	shell.expectFailure("budget")
	shell.runCommand("mv /tmp/large /tmp/moved")
	shell.expectFailure("budget")
	shell.data = takeSnapshot(t, shell.slot).Bytes()
	if size := shell.takeRecord(); size != 0 {
		t.Errorf("the record after a snapshot has %d bytes, expected none", size)
	}
	shell.runCommand("echo more >>/tmp/moved")
	shell.takeRecord()
	shell.expectRestoredFiles("after a snapshot")

	// The records before this snapshot lack its large file, and cannot be continued.
	shell.runCommand("head -c 9M /dev/urandom >/tmp/large")
	takeSnapshot(t, shell.slot)
	shell.expectFailure("budget")
}

// Such a slot's writes have one copy until its next snapshot.
func TestKnownIssueOfALargeRestoredSlotWithoutABase(t *testing.T) {
	t.Parallel()
	shell := startRecordedShell(t, startMachine(t, Options{}), 0)
	for range 2 {
		shell.runCommand("head -c 5M /dev/urandom >>/tmp/large")
		shell.takeRecord()
	}
	(&recordLog{t: t, slot: shell.restoreSlot(shell.machine, shell.binding)}).expectFailure("budget")
}

// One byte would fit into a record, but the scan exceeds its budget for reading.
func TestKnownIssueOfAScanThatReadsAWholeFileAfterAnAppend(t *testing.T) {
	t.Parallel()
	shell := startRecordedShell(t, startMachine(t, Options{Limits: Limits{CPUPercent: 400}}), 0)
	// A scan reads 128 KiB from each start of data, so these 20 MiB count as 640 MiB.
	shell.startPython(`file = os.open("/tmp/f", os.O_WRONLY | os.O_CREAT)`, `for block in range(5120): os.pwrite(file, b"\0", block << 17)`)
	shell.runPythonStep()
	shell.expectFailure("budget")
	takeSnapshot(t, shell.slot)
	shell.runCommand("echo >>/tmp/f")
	shell.expectFailure("budget")
}

func TestRestoreRefusesHostileChanges(t *testing.T) {
	t.Parallel()
	shell := startRecordedShell(t, startMachine(t, Options{}), 0)
	const directory, link, file = 1000, 1001, 1002
	setChild := func(parent uint64, name string, child uint64) control.FileChange {
		return control.FileChange{Kind: control.SetChild, Node: parent, Name: name, Child: child}
	}
	commit := control.FileChange{Kind: control.Commit, Data: []byte("{}")}
	restore := func(changes ...control.FileChange) (decoy.Slot, error) {
		data := slices.Clone(shell.data)
		for _, change := range append([]control.FileChange{
			{Kind: control.SetNode, Node: directory, Entry: control.ArchiveEntry{Mode: 0o40755}},
			{Kind: control.SetNode, Node: link, Entry: control.ArchiveEntry{Mode: 0o120777, Target: "/tmp/upper/tmp"}},
			{Kind: control.SetNode, Node: file, Entry: control.ArchiveEntry{Mode: 0o100644, Target: "../lower0/etc/shadow", Path: "../escaped"}},
		}, changes...) {
			data = control.AppendFileChange(data, change)
		}
		return shell.machine.RestoreSnapshot(t.Context(), shell.binding, bufio.NewReader(bytes.NewReader(data)))
	}
	for _, c := range []struct {
		expectedError string
		changes       []control.FileChange
	}{
		{"no file name", []control.FileChange{setChild(control.UpperNode, "..", directory), commit}},
		{"no file name", []control.FileChange{setChild(control.UpperNode, "link", link), setChild(control.UpperNode, "link/f", file), commit}},
		{"two paths", []control.FileChange{setChild(control.UpperNode, "d", directory), setChild(directory, "d", directory), commit}},
		{"missing", []control.FileChange{setChild(control.UpperNode, "f", 5000), commit}},
		{"exists", []control.FileChange{setChild(control.DeviceNode, "shm", link), commit}},
		{"up to its commit", []control.FileChange{setChild(control.UpperNode, "f", file)}},
		{"unknown kind", []control.FileChange{{Kind: 99}, commit}},
	} {
		_, err := restore(c.changes...)
		expectMatch(t, fmt.Sprint(err), c.expectedError)
	}
	// A link gets no children, and a file only its own path and contents.
	restored, err := restore(setChild(control.UpperNode, "link", link), setChild(link, "f", file), setChild(control.UpperNode, "f", file), commit)
	testenv.RequireNoError(t, err)
	defer restored.Close()
	openShell(t, restored, shell.binding).expectOutput("ls /tmp; stat -c '%F %h' /link /f", "symbolic link 1\nregular empty file 1\n")
}
