package full

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"time"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
)

// identityVariables lists the variables in which a server keeps what it read
// from its host at its start, which precedes the binding.
var identityVariables = map[string]func(protocol.Binding) []byte{
	"glob_hostname":     func(binding protocol.Binding) []byte { return []byte(binding.Hostname + "\x00") },
	"global_thread_id":  encodeLastConnectionID,
	"server_start_time": encodeMariaDBStartTime,
	"flush_status_time": encodeMariaDBStartTime,
	uuidSuffixName:      mysql.GetUUIDSuffix,
	"PgStartTime":       encodePostgresStartTime,
	"PgReloadTime":      encodePostgresStartTime,
}

func encodeMariaDBStartTime(binding protocol.Binding) []byte {
	return binary.NativeEndian.AppendUint64(nil, uint64(binding.BootTime.Add(hostmodel.ServerStartDelay).Unix()))
}

// encodeLastConnectionID gives the next connection the id that the attacker was sent.
func encodeLastConnectionID(binding protocol.Binding) []byte {
	const minConnectionID = 100 // above those of the server's own threads
	return binary.NativeEndian.AppendUint64(nil, max(mysql.ParseSessionOptions(binding.Login).ConnectionID, minConnectionID)-1)
}

func encodePostgresStartTime(binding protocol.Binding) []byte {
	return encodePostgresTime(binding.BootTime.Add(hostmodel.ServerStartDelay))
}

func encodePostgresTime(value time.Time) []byte {
	epoch := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	return binary.NativeEndian.AppendUint64(nil, uint64(value.Sub(epoch).Microseconds()))
}

// programSymbols is empty for an executable that is not position-independent.
type programSymbols struct {
	// variables holds those of identityVariables, and of PostgreSQL's processes, that have been found.
	variables map[string]elf.Symbol
	// zeroedSection is .bss.
	zeroedSection elf.SectionHeader
}

func readProgramSymbols(files fs.FS, program string) (programSymbols, error) {
	symbols := programSymbols{variables: map[string]elf.Symbol{}}
	file, err := files.Open(program[1:])
	if err != nil {
		return symbols, err
	}
	defer file.Close()
	executable, err := elf.NewFile(file.(io.ReaderAt))
	if err != nil || executable.Type != elf.ET_DYN {
		return symbols, err
	}
	if section := executable.Section(".bss"); section != nil {
		symbols.zeroedSection = section.SectionHeader
	}
	exported, err := executable.DynamicSymbols()
	for _, symbol := range exported {
		if identityVariables[symbol.Name] != nil || symbol.Name == backendStartName || symbol.Name == backendEntryName || symbol.Name == walWriterDelayName || symbol.Name == sharedMemoryName {
			symbols.variables[symbol.Name] = symbol
		}
	}
	if program == mariaDBDaemon.programPattern {
		if symbol, isFound := findPluginVariable(executable, logFlushName); isFound {
			symbols.variables[logFlushName] = symbol
		}
	}
	return symbols, err
}

func (d *installedDaemon) setIdentityVariables(box *sandbox.Sandbox, binding protocol.Binding) error {
	if len(d.symbols.variables) == 0 {
		return nil
	}
	memory, err := box.OpenMemory(d.program, "")
	if err != nil {
		return err
	}
	defer memory.Close()
	for name, encodeValue := range identityVariables {
		if symbol, value := d.symbols.variables[name], encodeValue(binding); uint64(len(value)) <= symbol.Size {
			_, writeErr := memory.WriteAt(value, memory.BaseAddress+int64(symbol.Value))
			err = errors.Join(err, writeErr)
		}
	}
	return err
}
