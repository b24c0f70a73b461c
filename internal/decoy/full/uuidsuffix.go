package full

import (
	"bytes"
	"context"
	"debug/elf"
	"encoding/hex"
	"fmt"
	"log/slog"
	"strings"

	"decoysplice/internal/decoy/sandbox"
)

// uuidSuffixName is the variable in which MariaDB keeps the clock sequence and node of uuid().
const uuidSuffixName = "uuid_suffix"

// addUUIDSuffix must precede the first session.
func (d *installedDaemon) addUUIDSuffix(options sandbox.Options) {
	symbol, err := d.locateUUIDSuffix(options)
	if err != nil {
		slog.Warn("a handoff will change the node of uuid()", "program", d.program, "error", err)
		return
	}
	d.symbols.variables[uuidSuffixName] = symbol
}

// locateUUIDSuffix finds that variable, which has no symbol, by its value. It starts a server of its own,
// because the query would show in the counters of a slot.
func (d *installedDaemon) locateUUIDSuffix(options sandbox.Options) (elf.Symbol, error) {
	const outputSizeLimit, suffixSize = 64, 8
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	box, err := sandbox.Start(ctx, options)
	if err != nil {
		return elf.Symbol{}, err
	}
	defer box.Close()
	if err := d.start(ctx, box); err != nil {
		return elf.Symbol{}, err
	}
	output, err := box.ReadOutput(ctx, d.buildCommand(d.uuidScript), outputSizeLimit)
	uuid, _ := hex.DecodeString(strings.ReplaceAll(strings.TrimSpace(string(output)), "-", ""))
	if err != nil || len(uuid) != 2*suffixSize {
		return elf.Symbol{}, fmt.Errorf("the result of uuid() is %q, with the error %v", output, err) //nolint:errorlint // err may be nil
	}
	memory, err := box.OpenMemory(d.program, "")
	if err != nil {
		return elf.Symbol{}, err
	}
	defer memory.Close()
	variables := make([]byte, d.symbols.zeroedSection.Size)
	if _, err := memory.ReadAt(variables, memory.BaseAddress+int64(d.symbols.zeroedSection.Addr)); err != nil {
		return elf.Symbol{}, err
	}
	if count := bytes.Count(variables, uuid[suffixSize:]); count != 1 {
		return elf.Symbol{}, fmt.Errorf("%d variables have the suffix of uuid(), expected 1", count)
	}
	return elf.Symbol{Name: uuidSuffixName, Value: d.symbols.zeroedSection.Addr + uint64(bytes.Index(variables, uuid[suffixSize:])), Size: suffixSize}, nil
}
