package full

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"decoysplice/internal/decoy/sandbox"
)

// An asynchronous commit is confirmed before it is in a file. A query would show in the server's statistics and take
// longer than a scan, so a record looks for such commits in the server's memory. Whatever it cannot read counts as one.

const (
	// sharedMemoryName is a variable of PostgreSQL that points to the start of its shared memory.
	sharedMemoryName = "ShmemLock"
	// logFlushName is innodb_flush_log_at_trx_commit, which MariaDB does not export.
	logFlushName = "flush_log_at_trx_commit"
)

// asyncCommitState is guarded by recordState.mutex.
type asyncCommitState struct {
	// flushedHash is the result of hashAsyncCommits before the latest flush.
	flushedHash uint64
	// entryOffset is that of the commit log's entry in the index of the shared memory, as last found.
	entryOffset int64
}

var asyncCommitSeed = maphash.MakeSeed()

// checkAsyncCommits fails if the database may have confirmed a transaction that its files lack.
func (s *slotService) checkAsyncCommits() error {
	hash, err := s.hashAsyncCommits()
	if err == nil && hash != 0 && hash != s.asyncCommits.flushedHash {
		err = errors.New("it has committed asynchronously")
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", errVolatileState, s.daemon.program, err)
	}
	return nil
}

// hashAsyncCommits returns 0 if the server has had no asynchronous commit, and otherwise a value that changes with each.
func (s *slotService) hashAsyncCommits() (uint64, error) {
	d := s.daemon
	memory, err := s.sandbox.OpenMemory(d.program, "")
	if err != nil {
		if !slices.ContainsFunc(s.sandbox.ListPrograms(), s.isOwnProgram) {
			return 0, nil
		}
		return 0, err
	}
	defer memory.Close()
	name := logFlushName
	if d.daemon == &postgresDaemon {
		name = sharedMemoryName
	}
	symbol, isFound := d.symbols.variables[name]
	if !isFound {
		return 0, fmt.Errorf("its program lacks the variable %s", name)
	}
	value, err := readMemory(memory, memory.BaseAddress+int64(symbol.Value), 8)
	switch {
	case err != nil:
		return 0, err
	case name == sharedMemoryName:
		return s.asyncCommits.hashCommitPositions(memory, decodeAddress(value))
	case decodeAddress(value) == 0:
		return 0, errors.New("innodb_flush_log_at_trx_commit is 0")
	}
	return 0, nil
}

func readMemory(memory sandbox.ProcessMemory, address, size int64) ([]byte, error) {
	data := make([]byte, size)
	_, err := memory.ReadAt(data, address)
	return data, err
}

func decodeAddress(data []byte) int64 { return int64(binary.NativeEndian.Uint64(data)) }

// hashCommitPositions reads SlruSharedData.group_lsn of PostgreSQL's commit log, which only an asynchronous commit sets.
// That array and then the pages, of equal size, end the log's memory.
func (a *asyncCommitState) hashCommitPositions(memory sandbox.ProcessMemory, sharedMemory int64) (uint64, error) {
	const keySize, maxIndexOffset, structSize, groupsPerPage, pageSize, maxLogSize = 48, 1 << 20, 128, 1024, 8192, 8 << 20
	key := append([]byte("Xact"), make([]byte, keySize-len("Xact"))...)
	entry, err := readMemory(memory, sharedMemory+a.entryOffset, keySize+16)
	if err != nil || !bytes.HasPrefix(entry, key) {
		start, _ := readMemory(memory, sharedMemory, maxIndexOffset) // The key may precede an unmapped page.
		if a.entryOffset = int64(bytes.Index(start[:maxIndexOffset-16], key)); a.entryOffset < 0 {
			return 0, errors.New("its shared memory has no commit log")
		}
		entry = start[a.entryOffset:]
	}
	address, size := decodeAddress(entry[keySize:]), decodeAddress(entry[keySize+8:])
	fields, err := readMemory(memory, address, structSize)
	for ; err == nil && len(fields) >= 16; fields = fields[8:] {
		array := decodeAddress(fields)
		if binary.NativeEndian.Uint32(fields[8:]) != groupsPerPage || array <= address || array >= address+size || uint64(size) > maxLogSize {
			continue
		}
		positions, err := readMemory(memory, array, (address+size-array)/2/pageSize*pageSize)
		if bytes.Count(positions, []byte{0}) == len(positions) {
			return 0, err
		}
		return maphash.Bytes(asyncCommitSeed, positions) | 1, err
	}
	return 0, errors.Join(errors.New("its commit log has an unknown layout"), err)
}

// findPluginVariable follows the relocations of the st_mysql_sys_var that has name, to the address of its value.
func findPluginVariable(executable *elf.File, name string) (_ elf.Symbol, isFound bool) {
	const relocationSize, valueOffset = 24, 32 // The pointers are name, comment, check, update and value.
	constants, relocations := executable.Section(".rodata"), executable.Section(".rela.dyn")
	if constants == nil || relocations == nil {
		return elf.Symbol{}, false
	}
	text, _ := constants.Data() // An error leaves the variable unknown.
	table, _ := relocations.Data()
	targets := map[uint64]uint64{}
	for ; len(table) >= relocationSize; table = table[relocationSize:] {
		targets[executable.ByteOrder.Uint64(table)] = executable.ByteOrder.Uint64(table[16:])
	}
	for pointer, target := range targets {
		if offset := target - constants.Addr; offset < uint64(len(text)) && bytes.HasPrefix(text[offset:], []byte(name+"\x00")) && targets[pointer+valueOffset] != 0 {
			return elf.Symbol{Value: targets[pointer+valueOffset], Size: 8}, true
		}
	}
	return elf.Symbol{}, false
}
