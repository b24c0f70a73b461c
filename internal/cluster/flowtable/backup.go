package flowtable

import (
	"slices"

	"decoysplice/internal/cluster/config"
)

// backupCount lets a proxy find a backup while two others are down.
const backupCount = 3

// ListBackups returns the proxies that may hold the checkpoints of the proxy
// name: the next ones in the inventory that are on other machines.
func ListBackups(proxies []config.Proxy, name string) (backups []config.Proxy) {
	ownIndex := slices.IndexFunc(proxies, func(proxy config.Proxy) bool { return proxy.Name == name })
	for distance := 1; ownIndex >= 0 && distance < len(proxies) && len(backups) < backupCount; distance++ {
		if next := proxies[(ownIndex+distance)%len(proxies)]; next.Machine != proxies[ownIndex].Machine {
			backups = append(backups, next)
		}
	}
	return backups
}
