// Package flowtable decides which proxy gets which flows. It does no I/O.
//
// Controllers compile a Table from the inventory and membership. Each switch
// combines it with its own probes and derives hash buckets. Both steps are
// deterministic, so switches that see the same proxies steer alike.
package flowtable

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol/adapters"
)

// Version orders tables. A table from newer settings is newer than any table
// from older settings.
type Version struct {
	Settings int64 `json:"settings"`
	// Membership counts the changes of membership under those settings.
	Membership int64 `json:"membership"`
}

// After reports whether v is newer than other.
func (v Version) After(other Version) bool {
	return cmp.Or(cmp.Compare(v.Settings, other.Settings), cmp.Compare(v.Membership, other.Membership)) > 0
}

func (v Version) String() string { return fmt.Sprintf("%d.%d", v.Settings, v.Membership) }

// Table says which addresses are steered, and to which proxies.
type Table struct {
	Version  Version          `json:"version"`
	Services []config.Service `json:"services"`
	Proxies  []Proxy          `json:"proxies"`
	// Cells is the result of config.Deployment.ListCellShares.
	Cells []config.CellShare `json:"cells,omitempty"`
}

// Proxy is one destination of flows.
type Proxy struct {
	Name    string         `json:"name"`
	Address netip.AddrPort `json:"address"`
	Weight  int            `json:"weight"`
	Cell    string         `json:"cell,omitempty"`
	// Drained proxies keep their flows and get no new ones.
	Drained bool `json:"drained"`
	// Registered is true while the proxy holds a lease with the controllers.
	Registered bool `json:"registered"`
}

// Compile returns the table for deployment, with a zero version. drained and
// registered hold node names.
func Compile(deployment *config.Deployment, drained, registered []string) Table {
	table := Table{Services: deployment.Services, Cells: deployment.ListCellShares()}
	for _, proxy := range deployment.Proxies {
		table.Proxies = append(table.Proxies, Proxy{
			Name:       proxy.Name,
			Address:    proxy.Address,
			Weight:     proxy.Weight,
			Cell:       proxy.Cell,
			Drained:    slices.Contains(drained, proxy.Name),
			Registered: slices.Contains(registered, proxy.Name),
		})
	}
	return table
}

// HashesAddressesOnly reports whether all connections of protocol between two
// addresses must reach one proxy.
func HashesAddressesOnly(protocol string) bool {
	return adapters.GetDescriptor(protocol).HashesAddressesOnly
}
