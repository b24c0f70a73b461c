package doctor

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/containment/contain"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/containment/sinkhole"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/protocol/event"
)

// deliveryDelay is the time that probes get to cross two veth links.
const deliveryDelay = 200 * time.Millisecond

// checkFirewall sends every probe towards a target of its own, first without
// the rules. That control shows that an empty result is due to the rules.
func checkFirewall(ctx context.Context) (string, error) {
	network, err := probe.CreateNetwork()
	if err != nil {
		return "", err
	}
	defer network.Close()
	probes := probe.Build(network.Addresses)
	if err := requireDelivery(ctx, network, slices.Clone(probes)); err != nil {
		return "", err
	}
	var sink *sinkhole.Server
	err = namespace.Run(network.Gateway, func() error {
		firewall, err := contain.InstallFirewall()
		if err != nil {
			return err
		}
		defer firewall.Close()
		if err := firewall.EnableInterface(probe.DecoyInterface); err != nil {
			return err
		}
		sink, err = sinkhole.Listen(sinkhole.Options{PortOffset: contain.SinkholePortOffset, ConnectionLimit: 1, Report: func(netip.Addr, event.Egress) {}})
		return err
	})
	if err != nil {
		return "", err
	}
	defer sink.Close()
	arrivals, err := sendProbes(network, probes)
	if err == nil && len(arrivals) > 0 {
		err = fmt.Errorf("packets passed the rules: %s", strings.Join(arrivals, ", "))
	}
	return fmt.Sprintf("%d kinds of probe arrive without the rules, and no packet with them", len(probes)), err
}

// requireDelivery repeats probes, since a new link drops its first packets.
func requireDelivery(ctx context.Context, network *probe.Network, missing []probe.Probe) error {
	for len(missing) > 0 {
		if ctx.Err() != nil {
			return fmt.Errorf("probe %s does not arrive even without the rules", missing[0].Name)
		}
		arrivals, err := sendProbes(network, missing)
		if err != nil {
			return err
		}
		missing = slices.DeleteFunc(missing, func(sent probe.Probe) bool { return slices.Contains(arrivals, sent.Name) })
	}
	return nil
}

func sendProbes(network *probe.Network, probes []probe.Probe) (arrivals []string, err error) {
	observer, err := probe.Observe(network.Target, func(_, _ netip.Addr) bool { return false })
	if err != nil {
		return nil, err
	}
	defer observer.Close()
	err = probe.Send(network.Decoy, probes)
	time.Sleep(deliveryDelay)
	return observer.ListArrivals(), err
}
