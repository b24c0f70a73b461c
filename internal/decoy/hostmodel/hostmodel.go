// Package hostmodel derives the values that belong to a public address: load,
// memory use, CPU counters and identifiers. Each is a function of the address's
// identity and the time, so emulators and slots agree without communicating, and
// no slot shows the activity of the machine that it shares with others.
package hostmodel

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"decoysplice/internal/protocol"
)

// Host is the identity of one public address.
type Host struct {
	Name     string
	BootTime time.Time
	// IsVaried is as in protocol.Binding.
	IsVaried bool
}

// NewHost returns the host that binding contacted.
func NewHost(binding protocol.Binding) Host {
	return Host{binding.Hostname, binding.BootTime, binding.IsVaried}
}

// DeriveNumber returns a constant of the host in [minimum, maximum). Different labels give independent values.
func (h Host) DeriveNumber(label string, minimum, maximum float64) float64 {
	digest := sha256.Sum256([]byte(label + " " + h.Name))
	return minimum + (maximum-minimum)*float64(binary.BigEndian.Uint32(digest[:]))/(1<<32)
}

// ComputeDrift returns a value in [-1, 1] that changes smoothly over period.
func (h Host) ComputeDrift(now time.Time, period time.Duration) float64 {
	const updateInterval = 5 * time.Second // that of the kernel's load average
	phase := float64(now.Truncate(updateInterval).Unix())/period.Seconds() + h.DeriveNumber("phase", 0, 1000)
	return (2*math.Sin(phase) + math.Sin(phase*math.E)) / 3
}

// GetMachineID returns the contents of /etc/machine-id, without the newline.
func (h Host) GetMachineID() string {
	digest := sha256.Sum256([]byte("machine " + h.Name))
	return fmt.Sprintf("%x", digest[:16])
}

// GetBootID returns the contents of /proc/sys/kernel/random/boot_id, without the newline.
func (h Host) GetBootID() string {
	return deriveUUID(fmt.Sprintf("boot %s %d", h.Name, h.BootTime.Unix()))
}

// DeriveSessionUUID returns the result of the session's read number index, from
// 0, of /proc/sys/kernel/random/uuid. seed is Binding.Seed.
func DeriveSessionUUID(seed, index uint64) string {
	return deriveUUID(fmt.Sprintf("uuid %d %d", seed, index))
}

func deriveUUID(label string) string {
	id := sha256.Sum256([]byte(label))
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80 // version 4
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16])
}
