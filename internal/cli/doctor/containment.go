package doctor

import (
	"context"
	"errors"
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
// containment. That control shows that an empty result is due to it.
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
	thread, err := namespace.StartThread(network.Isolated)
	if err != nil {
		return "", err
	}
	defer thread.Close()
	var sink *sinkhole.Server
	err = namespace.Run(network.Gateway, func() error {
		firewall, err := contain.InstallFirewall(thread)
		if err != nil {
			return err
		}
		defer firewall.Close()
		// The rules of the machine's namespace apply until the interface is moved.
		if err := errors.Join(requireContainment(network, probes), firewall.EnableInterface(probe.DecoyInterface)); err != nil {
			return err
		}
		return thread.Run(func() (err error) {
			sink, err = sinkhole.Listen(sinkhole.Options{PortOffset: contain.SinkholePortOffset, ConnectionLimit: 1, Report: func(netip.Addr, event.Egress) {}})
			return err
		})
	})
	if err != nil {
		return "", err
	}
	defer sink.Close()
	return fmt.Sprintf("%d kinds of probe arrive without the rules, and no packet with them", len(probes)), requireContainment(network, probes)
}

func requireContainment(network *probe.Network, probes []probe.Probe) error {
	arrivals, err := sendProbes(network, probes)
	if err == nil && len(arrivals) > 0 {
		err = fmt.Errorf("packets passed the rules: %s", strings.Join(arrivals, ", "))
	}
	return err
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
