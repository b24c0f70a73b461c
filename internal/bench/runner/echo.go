package runner

import (
	"context"
	"fmt"
	"net"
	"net/netip"

	"decoysplice/internal/bench/echo"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/lab"
)

// echoPort is the UDP port of the network probes in each operator namespace.
const echoPort = 7007

// startEchoChild starts this host's part in measuring the network floor.
func (r *hostRun) startEchoChild() error {
	task := childTask{Directory: r.Directory, Namespace: lab.OperatorNamespace, HostIndex: r.HostIndex}
	started, err := startChild(r.lab, task, func(message childMessage) { r.observed.Echoes = *message.Echoes })
	if err == nil {
		r.observers = append(r.observers, started)
	}
	return err
}

func exchangeEchoes(ctx context.Context, task childTask, manifest *history.Manifest, send func(childMessage)) error {
	w, err := loadWorkload(task.Directory, manifest.Settings)
	if err != nil {
		return err
	}
	endpoint := echo.Endpoint{HostIndex: task.HostIndex, StartTime: manifest.StartTime}
	lastHostIndex := task.HostIndex
	for _, node := range manifest.Nodes {
		lastHostIndex = max(lastHostIndex, node.HostIndex)
		switch {
		case node.Role == workload.RoleProxy:
			endpoint.ProxyHostIndexes = append(endpoint.ProxyHostIndexes, node.HostIndex)
		case node.Role == workload.RoleFull:
			endpoint.FullHostIndexes = append(endpoint.FullHostIndexes, node.HostIndex)
		case node.Role == string(pki.RoleSwitch) && node.HostIndex == task.HostIndex:
			endpoint.Window = w.GetWindow()
		}
	}
	for index := range lastHostIndex + 1 {
		endpoint.Addresses = append(endpoint.Addresses, netip.AddrPortFrom(lab.GetOperatorAddress(index), echoPort))
	}
	endpoint.Conn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(endpoint.Addresses[task.HostIndex]))
	if err != nil {
		return fmt.Errorf("listen for network probes: %w", err)
	}
	send(childMessage{})
	echoes, err := endpoint.Run(ctx)
	send(childMessage{Echoes: &echoes})
	return err
}
