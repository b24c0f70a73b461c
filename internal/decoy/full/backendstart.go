package full

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// A PostgreSQL backend keeps the time of its fork in backendStartName. It copies that to its
// entry of pg_stat_activity, to which backendEntryName points.
const backendStartName, backendEntryName = "MyStartTimestamp", "MyBEEntry"

// setBackendStart makes the backend of binding, which has logged in, show the time at which the
// attacker connected, and not that of its replay.
func (d *installedDaemon) setBackendStart(box *sandbox.Sandbox, binding protocol.Binding) error {
	const wordSize, entryHeaderSize = 8, 32
	memory, err := box.OpenMemory(d.program, fmt.Sprintf("(%d) ", binding.Source.Port()))
	if err != nil {
		return err
	}
	defer memory.Close()
	readBytes := func(address int64, size int) []byte {
		data := make([]byte, size)
		_, readErr := memory.ReadAt(data, address)
		err = errors.Join(err, readErr)
		return data
	}
	forkTime := readBytes(memory.BaseAddress+int64(d.symbols.variables[backendStartName].Value), wordSize)
	entryAddress := int64(binary.NativeEndian.Uint64(readBytes(memory.BaseAddress+int64(d.symbols.variables[backendEntryName].Value), wordSize)))
	offset := bytes.Index(readBytes(entryAddress, entryHeaderSize), forkTime)
	if err != nil || offset < 0 {
		return errors.Join(errors.New("the backend's entry lacks its start time"), err)
	}
	_, err = memory.WriteAt(encodePostgresTime(binding.StartTime), entryAddress+int64(offset))
	return err
}
