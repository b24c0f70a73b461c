// Package control is the client side of the control plane: the calls that
// controllers serve, and the Member with which a node follows the cluster's
// state. Nothing on a session's path waits for it.
package control

import (
	"fmt"
	"net/netip"

	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/persona"
)

// The calls of a controller.
var (
	// Poll renews the caller's membership and returns what is newer than its
	// report. It waits up to PollInterval for a change.
	Poll = rpc.Method[Report, Update]{Path: "/v1/poll", Roles: []pki.Role{pki.RoleSwitch, pki.RoleProxy, pki.RoleCapture, pki.RoleAgent, pki.RoleIndexer}}
	// RestoreSettings returns the caller's settings to controllers that have lost them.
	RestoreSettings = rpc.Method[SignedSettings, struct{}]{Path: "/v1/restore", Roles: Poll.Roles}
	// ApplyChange validates a change, stores it and returns its version.
	ApplyChange = rpc.Method[Change, int64]{Path: "/v1/apply", Roles: []pki.Role{pki.RoleOperator}}
	// GetStatus returns the state on which a majority of controllers agrees.
	GetStatus = rpc.Method[struct{}, Status]{Path: "/v1/status", Roles: []pki.Role{pki.RoleOperator, pki.RoleAnalyst}}
)

// Report holds the versions that a node has applied.
type Report struct {
	SettingsVersion int64             `json:"settings_version"`
	TableVersion    flowtable.Version `json:"table_version"`
	// Failure says why the node cannot use those settings.
	Failure string `json:"failure,omitempty"`
	// LineageID is that of those settings, and IsSigned is true if the node has their signature.
	LineageID string `json:"lineage_id,omitempty"`
	IsSigned  bool   `json:"is_signed,omitempty"`
	// RevisionID is the last one in their History.
	RevisionID string `json:"revision_id,omitempty"`
	// Address and Machine are those with which the node has started.
	Address netip.AddrPort `json:"address,omitzero"`
	Machine string         `json:"machine,omitempty"`
	// IdentityDigest identifies a proxy's identity secret.
	IdentityDigest string `json:"identity_digest,omitempty"`
	// IdentityConflict is that of the node's last Update.
	IdentityConflict IdentityConflict `json:"identity_conflict,omitzero"`
	// MayLackRevocations asks for an Update as soon as its HasAllRevocations would be true.
	MayLackRevocations bool `json:"may_lack_revocations,omitempty"`
}

// IdentityConflict is zero if a proxy has the identity secret of most registered proxies.
// Among equally many, the earliest registration decides.
type IdentityConflict struct {
	// Peer names a proxy with that secret.
	Peer string `json:"peer,omitempty"`
}

// Check returns an error that describes c, unless c is zero.
func (c IdentityConflict) Check() error {
	if c.Peer == "" {
		return nil
	}
	return fmt.Errorf("the identity secret differs from that of %s, and so do all host keys: restart with the same %s", c.Peer, persona.SecretFileName)
}

// MaxFailureLength is the number of bytes of Report.Failure that is stored.
const MaxFailureLength = 500

// Update holds what a node lacks. Only switches get tables, so a change of
// membership costs one message per switch.
type Update struct {
	Settings *Settings `json:"settings,omitempty"`
	// CompiledInventory spares each node the parsing of Settings.Inventory.
	CompiledInventory []byte           `json:"compiled_inventory,omitempty"`
	Table             *flowtable.Table `json:"table,omitempty"`
	// Signature is that of Settings, or else of the reported settings.
	Signature *pki.Signature `json:"signature,omitempty"`
	// NeedsRestore asks for a call of RestoreSettings.
	NeedsRestore     bool             `json:"needs_restore,omitempty"`
	IdentityConflict IdentityConflict `json:"identity_conflict,omitzero"`
	// HasAllRevocations is true if the controllers serve users, since their settings lack no confirmed revocation.
	HasAllRevocations bool `json:"has_all_revocations,omitempty"`
}

// Status is the state of the control plane.
type Status struct {
	Settings     Settings          `json:"settings"`
	TableVersion flowtable.Version `json:"table_version"`
	// Members holds the report of each node with a lease, by name.
	Members map[string]Report `json:"members"`
}
