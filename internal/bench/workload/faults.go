package workload

import "math/rand/v2"

// repairSeconds separates two erasures of capture disks. Without a repair in
// between, they could destroy both copies of a record, which no promise covers.
const repairSeconds = 30

// drawFaults spreads count faults over the measured window. Each round has every
// pair of action and role once, in random order. Faults of different roles overlap.
func (w *Workload) drawFaults(count int, seed uint64) []Fault {
	random := rand.New(rand.NewPCG(w.Seed, seed))
	// The window ends with a period without faults, in which repair can finish.
	interval := 0.9 * w.DurationSeconds / float64(count)
	var faults, round []Fault
	var erasableSeconds float64
	previousIndexes := map[string]int{}
	for index := range count {
		if len(round) == 0 {
			round = drawRound(random)
		}
		fault := round[0]
		round = round[1:]
		fault.AtSeconds = w.WarmupSeconds + (float64(index)+random.Float64()/2)*interval
		fault.ForSeconds = new(3 * interval * random.Float64())
		if fault.Action == FaultEmptyDiskRestart && fault.Role == RoleLog {
			if fault.AtSeconds < erasableSeconds {
				fault.Action = FaultKill
			} else {
				erasableSeconds = fault.AtSeconds + *fault.ForSeconds + repairSeconds
			}
		}
		if previousIndex, ok := previousIndexes[fault.Role]; ok {
			previous := faults[previousIndex]
			*previous.ForSeconds = min(*previous.ForSeconds, fault.AtSeconds-previous.AtSeconds-interval/4)
		}
		previousIndexes[fault.Role] = index
		faults = append(faults, fault)
	}
	return faults
}

// drawRound returns faults without times. A quarter of those that keep the disk
// take two nodes, which is a majority of the default controllers or capture nodes.
func drawRound(random *rand.Rand) (round []Fault) {
	for _, role := range []string{RoleProxy, RoleLog, RoleController, RoleAgent, RoleCheap, RoleFull} {
		for _, action := range []string{FaultKill, FaultPause, FaultPartition, FaultEmptyDiskRestart} {
			fault := Fault{Action: action, Role: role, Count: 1}
			if action != FaultEmptyDiskRestart && random.IntN(4) == 0 {
				fault.Count = 2
			}
			round = append(round, fault)
		}
	}
	random.Shuffle(len(round), func(a, b int) { round[a], round[b] = round[b], round[a] })
	return round
}
