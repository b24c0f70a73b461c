package agent

import (
	"context"
	"fmt"
	"net"
)

// dialShortcut connects to a bundled host on behalf of a proxy on this machine.
// The connections leave from the agent's interface, so the containment rules
// treat them as its own.
func (a *Agent) dialShortcut(ctx context.Context, hostName string) ([]net.Conn, error) {
	for _, host := range a.table.listHosts() {
		bundled, isBundled := host.backend.(*bundledBackend)
		if !isBundled || host.Name != hostName {
			continue
		}
		if client := bundled.client.Load(); client != nil {
			return client.DialShortcut(ctx)
		}
	}
	return nil, fmt.Errorf("no bundled host with the name %q is connected", hostName)
}
