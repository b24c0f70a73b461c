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
	MayHideWrite:      determinism.MayHideWrite,
	IsIndependent:     determinism.IsIndependent,
	ListPaths:         determinism.ListPaths,
	GetJobDuration:    determinism.GetJobDuration,
	BuildSubstitutes:  shell.BuildSubstitutes,
}
