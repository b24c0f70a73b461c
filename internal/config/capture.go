package config

// Capture is a node that stores the capture log.
type Capture struct {
	Node `yaml:",inline"`
}

func (c *Capture) validate(validator) {}

// validateCaptureMachines rejects a deployment that could never make a record
// durable.
func (d *Deployment) validateCaptureMachines(v validator) {
	machines := map[string]bool{}
	for _, capture := range d.Captures {
		machines[capture.Machine] = true
	}
	if len(machines) == 1 {
		v.reportf("captures are on 1 machine, expected at least 2: every record is stored on two machines")
	}
}
