package proxy

import "context"

// repairVisits restores the copies of visits that their owners have lost, until ctx ends.
func (s *server) repairVisits(ctx context.Context) {
	s.visits.RunRepairs(ctx, func() int { return s.placement.Load().repairIndex })
}

func (s *server) getNodeMachine(name string) string { return s.settings.Load().nodes[name].Machine }
