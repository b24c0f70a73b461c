package index

import (
	"maps"
	"slices"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
)

// formerFiles is the fileHistory of a cell at its merge into another.
type formerFiles struct {
	ReadTime int64            `json:"read_time"`
	Recent   map[uint64]int64 `json:"recent,omitempty"`
}

// uniteMaps returns a new map. For a key of both, it has the value of preferred.
func uniteMaps[Key comparable, Value any](preferred, other map[Key]Value) map[Key]Value {
	united := make(map[Key]Value, len(preferred)+len(other))
	maps.Copy(united, other)
	maps.Copy(united, preferred)
	return united
}

// mergeFormer adds what the consumer has read of a cell that no longer exists. p is of the cell name.
func (p *Position) mergeFormer(name string, former Position, formerName string) {
	p.Cursor = p.Cursor.Union(former.Cursor)
	if former.AwaitsEnd || name == formerName {
		return
	}
	p.Files.Former = uniteMaps(p.Files.Former, former.Files.Former)
	for cell, files := range map[string]fileHistory{name: p.Files, formerName: former.Files} {
		if tag := record.CellTag(config.ComputeCellTag(cell)); files.ReadTime >= p.Files.Former[tag].ReadTime {
			p.Files.Former[tag] = formerFiles{ReadTime: files.ReadTime, Recent: files.Recent}
		}
	}
	p.Files.ReadTime, p.Files.Versions = min(p.Files.ReadTime, former.Files.ReadTime), uniteMaps(p.Files.Versions, former.Files.Versions)

	lossTimes := uniteMaps(p.Losses.Times, nil)
	for proxy, lossTime := range former.Losses.Times {
		if lossTime.After(lossTimes[proxy]) {
			lossTimes[proxy] = lossTime
		}
	}
	p.Losses = lossHistory{Times: lossTimes, Closed: uniteMaps(p.Losses.Closed, former.Losses.Closed), CloseTimes: uniteMaps(p.Losses.CloseTimes, former.Losses.CloseTimes)}
	p.Withheld, p.Voids.Omitted = slices.Concat(p.Withheld, former.Withheld), slices.Concat(former.Voids.Omitted, p.Voids.Omitted)
	p.Selection.EndTimes, p.Selection.Cutoffs = uniteMaps(p.Selection.EndTimes, former.Selection.EndTimes), uniteMaps(p.Selection.Cutoffs, former.Selection.Cutoffs)
	if former.Selection.Horizon != 0 {
		p.Selection.Horizon = min(p.Selection.Horizon, former.Selection.Horizon)
	}
}
