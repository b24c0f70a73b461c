package config

// VisitStorage bounds the logs and archives of visits on each owner.
type VisitStorage struct {
	// VisitMiB bounds the writes of one visit on emulators, and the archive of its slot.
	VisitMiB int64 `yaml:"visit_mib,omitempty"`
	// SourceMiB bounds all visits of one address, or of one IPv6 /64.
	SourceMiB int64 `yaml:"source_mib,omitempty"`
	// NodeMiB bounds all visits. So does half of the available space of the file system.
	NodeMiB int64 `yaml:"node_mib,omitempty"`
}

// DefaultVisitStorage has the values of omitted keys.
var DefaultVisitStorage = VisitStorage{VisitMiB: 1 << 10, SourceMiB: 4 << 10, NodeMiB: 256 << 10}

func (s *VisitStorage) validate(v validator) {
	applyPositiveDefault(v, "visit_mib", &s.VisitMiB, DefaultVisitStorage.VisitMiB)
	applyPositiveDefault(v, "source_mib", &s.SourceMiB, max(DefaultVisitStorage.SourceMiB, s.VisitMiB))
	applyPositiveDefault(v, "node_mib", &s.NodeMiB, DefaultVisitStorage.NodeMiB)
	const maximumMiB = 1 << 30
	if largest := max(s.VisitMiB, s.SourceMiB, s.NodeMiB); largest > maximumMiB {
		v.reportf("a limit is %d MiB, expected at most %d", largest, maximumMiB)
	}
}
