package proxy

import (
	"fmt"
	"net/netip"
	"sync"

	"decoysplice/internal/cluster/config"
)

// admission counts live connections, in total and by source.
type admission struct {
	mutex        sync.Mutex
	totalCount   int
	sourceCounts map[netip.Addr]int
}

// getSourceKey groups IPv6 sources by /64, which one host can use entirely.
func getSourceKey(source netip.Addr) netip.Addr {
	return netip.PrefixFrom(source, min(source.BitLen(), 64)).Masked().Addr()
}

// admitSource counts a connection from source, unless it exceeds a limit.
func (a *admission) admitSource(source netip.Addr, limits config.Sessions) error {
	key := getSourceKey(source)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.totalCount >= limits.ConnectionLimit {
		return fmt.Errorf("connection_limit of %d reached", limits.ConnectionLimit)
	}
	if a.sourceCounts[key] >= limits.SourceConnectionLimit {
		return fmt.Errorf("source_connection_limit of %d reached", limits.SourceConnectionLimit)
	}
	if a.sourceCounts == nil {
		a.sourceCounts = map[netip.Addr]int{}
	}
	a.totalCount++
	a.sourceCounts[key]++
	return nil
}

func (a *admission) releaseSource(source netip.Addr) {
	key := getSourceKey(source)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.totalCount--
	if a.sourceCounts[key]--; a.sourceCounts[key] == 0 {
		delete(a.sourceCounts, key)
	}
}

func (a *admission) countConnections() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.totalCount
}
