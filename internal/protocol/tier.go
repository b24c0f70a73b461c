package protocol

// Tier distinguishes emulators from full machines.
type Tier string

// The tiers.
const (
	Cheap Tier = "cheap"
	Full  Tier = "full"
)
