package full

import (
	"debug/elf"
	"encoding/binary"
	"io"
	"io/fs"
	"time"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/mysql"
)

// serverStartDelay is the time from a host's boot to the start of its database.
const serverStartDelay = 4217 * time.Millisecond

// identityVariables lists the exported variables in which a server keeps what it read
// from its host at its start, which precedes the binding.
var identityVariables = map[string]func(protocol.Binding) []byte{
	"glob_hostname":     func(binding protocol.Binding) []byte { return []byte(binding.Hostname + "\x00") },
	"global_thread_id":  encodeLastConnectionID,
	"server_start_time": encodeMariaDBStartTime,
	"flush_status_time": encodeMariaDBStartTime,
	"PgStartTime":       encodePostgresStartTime,
	"PgReloadTime":      encodePostgresStartTime,
}

func encodeMariaDBStartTime(binding protocol.Binding) []byte {
	return binary.NativeEndian.AppendUint64(nil, uint64(binding.BootTime.Add(serverStartDelay).Unix()))
}

// encodeLastConnectionID gives the next connection the id that the attacker was sent.
func encodeLastConnectionID(binding protocol.Binding) []byte {
	const minConnectionID = 100 // above those of the server's own threads
	return binary.NativeEndian.AppendUint64(nil, max(mysql.ParseSessionOptions(binding.Login).ConnectionID, minConnectionID)-1)
}

func encodePostgresStartTime(binding protocol.Binding) []byte {
	epoch := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	return binary.NativeEndian.AppendUint64(nil, uint64(binding.BootTime.Add(serverStartDelay).Sub(epoch).Microseconds()))
}

// findIdentityVariables returns those of identityVariables that program exports.
func findIdentityVariables(files fs.FS, program string) (symbols []elf.Symbol, err error) {
	file, err := files.Open(program[1:])
	if err != nil {
		return nil, err
	}
	defer file.Close()
	executable, err := elf.NewFile(file.(io.ReaderAt))
	if err != nil || executable.Type != elf.ET_DYN {
		return nil, err
	}
	exported, err := executable.DynamicSymbols()
	for _, symbol := range exported {
		if identityVariables[symbol.Name] != nil {
			symbols = append(symbols, symbol)
		}
	}
	return symbols, err
}

func (d *installedDaemon) setIdentityVariables(box *sandbox.Sandbox, binding protocol.Binding) error {
	values := map[uint64][]byte{}
	for _, symbol := range d.variables {
		if value := identityVariables[symbol.Name](binding); uint64(len(value)) <= symbol.Size {
			values[symbol.Value] = value
		}
	}
	if len(values) == 0 {
		return nil
	}
	return box.WriteVariables(d.program, values)
}
