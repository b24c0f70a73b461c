package audit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol/event"
)

const (
	// maxArgumentsSize bounds the arguments of one program, with their terminators.
	maxArgumentsSize = 16 << 10
	// A recording takes programBurst programs, and then programRate each second. A
	// program counts once more for each programTokenSize bytes of its arguments.
	programBurst, programRate, programTokenSize = 10_000, 20, 1024
	// recentCallLimit bounds Recorder.recentCalls.
	recentCallLimit = 4096
	pointerSize     = 8
)

const motdCommand = "/usr/bin/env -i PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin run-parts --lsbsysinit /etc/update-motd.d"

// loginPrograms has the arguments of what the image's sshd runs for each login. A script that the visit adds to that is reported.
var loginPrograms = map[string]bool{
	"/usr/sbin/sshd -D -R": true, "sh -c " + motdCommand + " > /run/motd.dynamic.new": true, motdCommand: true,
	"run-parts --lsbsysinit /etc/update-motd.d": true, "/etc/update-motd.d/10-uname": true, "uname -snrvm": true,
}

// systemCall is the content of /proc/PID/syscall for a waiting thread.
type systemCall struct {
	number                                     int
	first, second, third, fourth, fifth, sixth uint64
	stackPointer, programCounter               uint64
}

// readSystemCall repeats the read while the thread has yet to fall asleep.
func readSystemCall(directory string) (call systemCall) {
	const firstDelay, lastDelay = 20 * time.Microsecond, 2 * time.Second
	content, _ := os.ReadFile(directory + "syscall") // a killed thread has the zero call
	for delay := firstDelay; bytes.HasPrefix(content, []byte("running")) && delay < lastDelay; delay *= 2 {
		time.Sleep(delay)
		content, _ = os.ReadFile(directory + "syscall")
	}
	_, _ = fmt.Sscan(string(content), &call.number, &call.first, &call.second, &call.third, &call.fourth, &call.fifth, &call.sixth, &call.stackPointer, &call.programCounter)
	return call
}

func (r *Recorder) addProgram(executable *os.File, threadID int) {
	if latest := r.options.Causes.getLatest(); latest.flags != 0 { // A replay leaves no job that could start a program after the next input.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if len(r.recentPrograms) >= recentCallLimit {
			clear(r.recentPrograms)
		}
		r.recentPrograms[threadID] = startedProgram{cause: latest}
		return
	}
	directory := fmt.Sprintf("/proc/%d/", threadID)
	call := readSystemCall(directory)
	isNew := r.registerCall(threadID, call)
	sessionID, _ := unix.Getsid(threadID)
	if !isNew || sessionID == r.options.PID && r.options.IsRunningScript() {
		return
	}
	program := event.Program{Path: getPath(executable), IsTruncated: true, IsReplacement: r.options.IsReplacement, ExecutedFiles: []event.ExecutedFile{}}
	program.Directory, _ = os.Readlink(directory + "cwd") // empty if it is too long
	switch call.number {
	case unix.SYS_EXECVE:
		program.Arguments, program.IsTruncated = readArguments(directory, call.second)
	case unix.SYS_EXECVEAT:
		program.Arguments, program.IsTruncated = readArguments(directory, call.third)
	}
	if sessionID == threadID {
		r.options.Causes.labelRequest(threadID, program.Arguments)
	}
	started := r.options.Causes.findCause(threadID, nil)
	program.Origin = r.buildOrigin(started)
	if !loginPrograms[strings.Join(program.Arguments, " ")] || !r.options.Causes.processes.isInSessionOfSSHD(threadID) {
		r.addExecutedFile(&program, executable)
		r.preserveInputFiles(&program, threadID)
		r.queueProgram(program, threadID, started)
	}
}

// registerCall reports false for the later events of a call, which are its interpreters.
func (r *Recorder) registerCall(threadID int, call systemCall) (isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, exists := r.recentCalls[threadID]
	if !exists && len(r.recentCalls) == recentCallLimit {
		clear(r.recentCalls)
		clear(r.recentPrograms)
	}
	r.recentCalls[threadID] = call
	return !exists || previous != call
}

func (r *Recorder) queueProgram(program event.Program, threadID int, started *cause) {
	size := len(program.Path) + len(program.Directory) + pointerSize*len(program.Arguments)
	for _, argument := range program.Arguments {
		size += len(argument)
	}
	isAllowed := r.programLimiter.AllowN(time.Now(), 1+size/programTokenSize)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recentPrograms[threadID] = startedProgram{cause: started, urls: listDownloadURLs(program.Path, program.Arguments)}
	if isAllowed && len(r.programs) < programBurst {
		r.programs = append(r.programs, program)
	} else {
		r.loss.ProgramCount++
	}
	r.wakeWorker()
}

// readArguments copies the argument vector at address from a waiting thread.
func readArguments(directory string, address uint64) (arguments []string, isTruncated bool) {
	memory, err := os.Open(directory + "mem")
	if err != nil {
		return nil, true
	}
	defer memory.Close()
	for remainingSize := maxArgumentsSize; remainingSize > 0; address += pointerSize {
		var pointer [pointerSize]byte
		_, err := memory.ReadAt(pointer[:], int64(address))
		if err != nil || pointer == [pointerSize]byte{} {
			return arguments, err != nil
		}
		argument := readString(memory, int64(binary.NativeEndian.Uint64(pointer[:])), remainingSize)
		arguments, remainingSize = append(arguments, argument), remainingSize-len(argument)-1
	}
	return arguments, true
}

func readString(memory *os.File, address int64, sizeLimit int) string {
	var text []byte
	for len(text) < sizeLimit {
		var block [256]byte
		size, _ := memory.ReadAt(block[:], address+int64(len(text))) // the rest of a short read stays zero
		if index := slices.Index(block[:], 0); index >= 0 {
			size = index
		}
		text = append(text, block[:size]...)
		if size < len(block) {
			break
		}
	}
	return string(text[:min(len(text), sizeLimit)])
}
