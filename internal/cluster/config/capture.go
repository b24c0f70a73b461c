package config

// Capture is a node that stores the capture log.
type Capture struct {
	Node `yaml:",inline"`
	// RepairMiBPerSecond limits the node's repair traffic, and ScrubMiBPerSecond
	// its background reads. Zero selects the default, which for repair is a rate
	// that adapts to the load.
	RepairMiBPerSecond uint32 `yaml:"repair_mib_per_second,omitempty"`
	ScrubMiBPerSecond  uint32 `yaml:"scrub_mib_per_second,omitempty"`
	// SlowdownFreeMiB is the free space below which the heaviest sources are
	// slowed. Zero selects the default.
	SlowdownFreeMiB uint32 `yaml:"slowdown_free_mib,omitempty"`
}

func (c *Capture) validate(validator) {}

// validateCaptureMachines rejects a cell that could never make a record
// durable.
func (d *Deployment) validateCaptureMachines(v validator, cellName string) {
	machines := map[string]bool{}
	for _, capture := range d.Captures {
		machines[capture.Machine] = true
	}
	if len(machines) < 2 {
		v.reportf("captures are on %d machine, expected at least 2: every record is stored on two machines of cell %q", len(machines), cellName)
	}
}
