package config

import (
	"cmp"
	"slices"
)

// GateMode selects the kernel filter of the ACK gate.
type GateMode string

// The gate modes. GateAuto uses eBPF where the proxy may load programs.
const (
	GateAuto    GateMode = "auto"
	GateEBPF    GateMode = "ebpf"
	GateNFQueue GateMode = "nfqueue"
)

func (m *GateMode) validate(v validator) {
	known := []GateMode{GateAuto, GateEBPF, GateNFQueue}
	if *m = cmp.Or(*m, GateAuto); !slices.Contains(known, *m) {
		v.reportf("ack_gate is %q, expected one of %q", *m, known)
	}
}
