package intercept

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"
)

// stat(2) has no mask, and intercepting it would slow every program. So the C library is patched in
// the memory of the programs that can show a change time. For the rare file whose change time may
// need a correction, it then also calls statx, which is intercepted. journal/bugs/journal-63.md has the alternatives.

const (
	libraryPath = "usr/lib/x86_64-linux-gnu/libc.so.6"
	// callCode is "mov eax, SYS_newfstatat; syscall".
	callCode = "\xb8\x06\x01\x00\x00\x0f\x05"
)

var (
	interpreterPath = regexp.MustCompile(`^/usr/bin/(perl|python)[\d.]*$`)
	// changeTimeArgument matches the expressions of find that can use a change time.
	changeTimeArgument = regexp.MustCompile(`^-(c(min|newer|time)|newer(c.|.c)|used|f?printf)$`)
)

// StatPatch locates the system call of fstatat, which stat, lstat and fstat use too, in an image's C library.
type StatPatch struct {
	// The offsets are relative to the mapping of the library's code. Unused bytes follow stubOffset.
	callOffset, stubOffset int64
}

// NewStatPatch fails unless image has glibc for x86-64.
func NewStatPatch(image fs.FS) (*StatPatch, error) {
	const pageSize, searchSize = 4096, 32
	file, err := image.Open(libraryPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	library, err := elf.NewFile(file.(io.ReaderAt))
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", libraryPath, err)
	}
	symbols, _ := library.DynamicSymbols() // without them, none is found
	symbolIndex := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "fstatat64" })
	segmentIndex := slices.IndexFunc(library.Progs, func(segment *elf.Prog) bool { return segment.Flags&elf.PF_X != 0 })
	if symbolIndex >= 0 && segmentIndex >= 0 {
		segment, function := library.Progs[segmentIndex], make([]byte, searchSize)
		functionOffset := int64(symbols[symbolIndex].Value - segment.Vaddr)
		_, _ = segment.ReadAt(function, functionOffset) // after an error, callCode is not found
		if index := bytes.Index(function, []byte(callCode)); index >= 0 && segment.Vaddr%pageSize == 0 && int(-segment.Memsz%pageSize) >= len(buildStub(time.Time{}, 0)) {
			return &StatPatch{callOffset: functionOffset + int64(index), stubOffset: int64(segment.Memsz)}, nil
		}
	}
	return nil, fmt.Errorf("%s has no fstatat64 that can be patched", libraryPath)
}

// buildStub returns the replacement of callCode. rdi, rsi, rdx and r10 hold the arguments, of which rdx points
// to a struct stat. The stub ends with a jump to returnOffset, which is relative to its start.
func buildStub(startTime time.Time, returnOffset int64) []byte {
	skipIf := func(opcode string, code ...string) string {
		skipped := strings.Join(code, "")
		return opcode + string([]byte{byte(len(skipped))}) + skipped
	}
	const ifZero, ifNotZero, ifLess = "\x74", "\x75", "\x7c"
	copyChangeTime := strings.Join([]string{
		"\x49\x89\xd1",                 // mov r9, rdx
		"\x44\x89\xd2",                 // mov edx, r10d
		"\x41\xba\x80\x00\x00\x00",     // mov r10d, STATX_CTIME
		"\x48\x81\xec\x00\x01\x00\x00", // sub rsp, sizeof(struct statx)
		"\x49\x89\xe0",                 // mov r8, rsp
		"\xb8\x4c\x01\x00\x00\x0f\x05", // mov eax, SYS_statx; syscall
		"\x85\xc0",                     // test eax, eax
		skipIf(ifNotZero,
			"\x49\x8b\x40\x60\x49\x89\x41\x68", // st_ctim.tv_sec = stx_ctime.tv_sec
			"\x41\x8b\x40\x68\x49\x89\x41\x70", // st_ctim.tv_nsec = stx_ctime.tv_nsec
		),
		"\x48\x81\xc4\x00\x01\x00\x00", // add rsp, sizeof(struct statx)
		"\x31\xc0",                     // xor eax, eax
	}, "")
	code := []byte(callCode + "\x85\xc0" + skipIf(ifNotZero, // test eax, eax
		"\x48\xb9", string(binary.LittleEndian.AppendUint64(nil, uint64(startTime.Unix()))), // mov rcx, startTime
		"\x48\x39\x4a\x68", // cmp st_ctim.tv_sec, rcx
		skipIf(ifLess,
			"\x48\x8b\x4a\x58\x48\x33\x4a\x68", // rcx = st_mtim.tv_sec ^ st_ctim.tv_sec
			"\x4c\x8b\x42\x60\x4c\x33\x42\x70", // r8 = st_mtim.tv_nsec ^ st_ctim.tv_nsec
			"\x4c\x09\xc1",                     // or rcx, r8
			skipIf(ifZero, copyChangeTime),
		),
	))
	return appendJump(code, returnOffset)
}

// appendJump adds a jump to targetOffset, which is relative to the start of code.
func appendJump(code []byte, targetOffset int64) []byte {
	const opcode, size = 0xe9, 5
	return binary.LittleEndian.AppendUint32(append(code, opcode), uint32(targetOffset-int64(len(code))-size))
}

// patchStat takes a call that find, perl and Python each make once, before they have a second thread or read a file's times.
func (h *Handler) patchStat(caller *process) {
	correction := h.timeCorrection.Load()
	if correction == nil {
		return
	}
	if correction.ObserveProgram(); !caller.canShowChangeTime() || caller.isScript() { // The machine's scripts compare the real times.
		return
	}
	patch, codeAddress := correction.GetStatPatch(), caller.findLibraryCode()
	if patch == nil || codeAddress == 0 {
		return
	}
	callAddress, stubAddress := codeAddress+patch.callOffset, codeAddress+patch.stubOffset
	stub := buildStub(correction.StartTime, callAddress+int64(len(callCode))-stubAddress)
	// The visit may have replaced the library, and the process may be patched already.
	if string(caller.readMemory(callAddress, int64(len(callCode)))) != callCode || !bytes.Equal(caller.readMemory(stubAddress, int64(len(stub))), make([]byte, len(stub))) {
		return
	}
	if caller.writeMemory(stubAddress, stub) {
		caller.writeMemory(callAddress, appendJump(nil, stubAddress-callAddress))
	}
}

func (p *process) canShowChangeTime() bool {
	executable := p.readLink("exe")
	if executable == "/usr/bin/find" {
		return slices.ContainsFunc(p.getArguments(), changeTimeArgument.MatchString)
	}
	return interpreterPath.MatchString(executable)
}

// findLibraryCode returns the address of the C library's executable mapping, or 0.
func (p *process) findLibraryCode() (address int64) {
	for line := range strings.Lines(p.readFile("maps")) {
		if strings.Contains(line, " r-xp ") && strings.HasSuffix(line, " /"+libraryPath+"\n") {
			_, _ = fmt.Sscanf(line, "%x-", &address)
			break
		}
	}
	return address
}
