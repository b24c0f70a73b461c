package visit

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

// ErrOtherIdentity reports that another connection has begun the visit with another Identity.
var ErrOtherIdentity = errors.New("the visit has another identity than the session")

// Identity is the initial machine, to which a visit's writes are relative. The first change of a State
// stores it, and later connections use it in place of the current settings. The zero value is none.
type Identity struct {
	// Machine is a machineDescription in JSON, since a State must be comparable.
	Machine string      `json:"machine"`
	Role    EncodedRole `json:"role,omitempty"`
}

// machineDescription has fields of protocol.Binding.
type machineDescription struct {
	Persona       string              `json:"persona"`
	Hostname      string              `json:"hostname"`
	BootTime      time.Time           `json:"boot_time"`
	IsVaried      bool                `json:"varied,omitempty"`
	Listeners     []protocol.Listener `json:"listeners,omitempty"`
	VisitProtocol string              `json:"visit_protocol,omitempty"`
}

// EncodedRole is a persona.Role in JSON, compressed with DEFLATE. It is empty for none.
type EncodedRole = binaryString

// EncodeRole accepts a nil role.
func EncodeRole(role *persona.Role) EncodedRole {
	if role == nil {
		return ""
	}
	// The role is plain data, the level is valid, and the buffer accepts each write.
	var buffer bytes.Buffer
	encoded, _ := exactjson.Marshal(role)
	compressor, _ := flate.NewWriter(&buffer, flate.BestCompression)
	_, _ = compressor.Write(encoded)
	_ = compressor.Close()
	return EncodedRole(buffer.String())
}

// DecodeRole returns nil if the identity has no role.
func (i Identity) DecodeRole() (role *persona.Role, _ error) {
	const maxDecodedSize = 1 << 20
	if i.Role == "" {
		return role, nil
	}
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(strings.NewReader(string(i.Role))), maxDecodedSize))
	if err == nil {
		err = exactjson.Unmarshal(encoded, &role)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the visit's role: %w", err)
	}
	return role, nil
}

// NewIdentity returns the identity of the machine that binding and role describe.
func NewIdentity(binding protocol.Binding, role EncodedRole) Identity {
	encoded, _ := exactjson.Marshal(machineDescription{ // It is plain data.
		Persona: binding.Persona, Hostname: binding.Hostname, BootTime: binding.BootTime.UTC(),
		IsVaried: binding.IsVaried, Listeners: binding.Listeners, VisitProtocol: binding.VisitProtocol,
	})
	return Identity{Machine: string(encoded), Role: role}
}

// ApplyTo sets the fields of binding that NewIdentity reads.
func (i Identity) ApplyTo(binding *protocol.Binding) error {
	var stored machineDescription
	if err := exactjson.Unmarshal([]byte(i.Machine), &stored); err != nil {
		return fmt.Errorf("decode the visit's identity: %w", err)
	}
	binding.Persona, binding.Hostname, binding.BootTime = stored.Persona, stored.Hostname, stored.BootTime
	binding.IsVaried, binding.Listeners, binding.VisitProtocol = stored.IsVaried, stored.Listeners, stored.VisitProtocol
	return nil
}

// HasIdentity is false before the visit's first change, and for a record of a release that stored none.
func (s State) HasIdentity() bool { return s.Identity != Identity{} }

// HasBegun reports whether a connection has changed the visit.
func (s State) HasBegun() bool { return s != State{} }

// SetIdentity names the identity that the session shows. The member's first change stores it, as does this call
// if the visit has begun without one. While the visit has another, the member's changes have no effect, it has
// neither a quorum nor the token, and Status.AppendErr is ErrOtherIdentity.
func (m *Member) SetIdentity(shown Identity) {
	m.update(func() {
		if m.identity = shown; m.record.HasBegun() && !m.record.HasIdentity() {
			m.proposeLocked(func(*State) {})
		}
	})
}

// StoreIdentity begins the visit with the argument of SetIdentity, before any write.
func (m *Member) StoreIdentity() { m.propose(func(state *State) { state.Identity = m.identity }) }

func (m *Member) hasOtherIdentityLocked() bool {
	return m.identity != Identity{} && m.record.HasIdentity() && m.record.Identity != m.identity
}
