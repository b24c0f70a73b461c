// Package isolation decides whether a process runs without a kernel feature that confines attackers.
package isolation

import (
	"fmt"
	"log/slog"
	"os"
)

// AllowWeakSetting is the entry of the environment that lets it.
const AllowWeakSetting = variableName + "=1"

const variableName = "DECOYSPLICE_ALLOW_WEAK_ISOLATION"

// CheckWeakness returns an error for weakness, which says what is not confined and why.
// With AllowWeakSetting, it only logs a warning.
func CheckWeakness(weakness error) error {
	if os.Getenv(variableName) != "1" {
		return fmt.Errorf("%w: correct that, or accept it with %s in the environment", weakness, AllowWeakSetting)
	}
	slog.Warn("running with weak isolation", "cause", weakness)
	return nil
}
