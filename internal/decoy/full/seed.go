package full

import (
	"context"
	"log/slog"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/protocol"
)

// seedDatabase creates the database of binding's role on a new server. A seed that fails leaves it incomplete.
func (d *installedDaemon) seedDatabase(ctx context.Context, box *sandbox.Sandbox, binding protocol.Binding) {
	if d.seedScript == "" || binding.GetRoleDatabase() == "" {
		return
	}
	defer box.SetShownUsage(box.ReadShownUsage())
	seed := hostmodel.NewHost(binding).ExpandBait(binding.Role.SQLSeed)
	command := d.buildCommand(d.seedScript, "DATABASE="+binding.Role.Database, "SEED="+seed)
	command.ImagePrograms = []string{imageShell}
	defer d.restoreDirectoryTime(ctx, box)
	if err := box.Run(ctx, command, nil); err != nil && ctx.Err() == nil {
		slog.Warn("the sql_seed of a role has failed", "role", binding.Role.Name, "program", d.program, "error", err)
	}
}
