package proxy

import "context"

// repairVisits restores the copies of visits that their owners have lost, until ctx ends.
func (s *server) repairVisits(ctx context.Context) {
	s.visits.RunRepairs(ctx, func() int {
		index, _ := s.settings.Load().findProxyIndex(s.node.Name)
		return index
	})
}

func (s *server) getNodeMachine(name string) string {
	node, _ := s.settings.Load().deployment.FindNode(name)
	return node.Machine
}
