package ssh

import (
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/shell/determinism"
)

// Descriptor describes SSH, and the shell messages of any other adapter.
var Descriptor = protocol.Descriptor{
	Name:              protocolName,
	NewAdapter:        New,
	HasDeltas:         true,
	IsDeterministic:   determinism.IsDeterministic,
	IsReadOnlyRequest: determinism.IsReadOnly,
	// A line can end a compound command, or continue one that ends in a backslash.
	MayCompleteWrite: func(input protocol.Message) bool { return input.Kind == shell.KindData },
	IsIndependent:    determinism.IsIndependent,
	ListPaths:        determinism.ListPaths,
	GetJobDuration:   determinism.GetJobDuration,
	BuildSubstitutes: shell.BuildSubstitutes,
}
