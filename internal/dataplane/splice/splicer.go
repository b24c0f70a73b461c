// Package splice joins two established TCP connections at the packet level.
//
// Both sockets stay open in TCP_REPAIR mode, which reserves their tuples, and a
// socket mark diverts their packets to the process. It logs, rewrites and sends
// each segment itself, so nothing is forwarded once it is gone. Retransmission
// and congestion control run between the two remote ends.
package splice

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/dataplane/routing"
)

const (
	tableName   = "decoysplice_splice"
	queueNumber = 0x5c01
	// The marks of sockets whose packets are diverted.
	attackerMark = 0x5c000010
	decoyMark    = 0x5c000011
	rulePriority = 102
)

// Splicer splices the connections of one proxy. It is safe for concurrent use.
type Splicer struct {
	attackerRoute               rawtcp.Route
	attackerSender, decoySender *rawtcp.Sender
	table                       *nftrule.Table
	resources                   []io.Closer
	// endpoints maps both tuples of each diverted socket to its *endpoint.
	endpoints sync.Map
}

// Open installs the rules in the calling thread's network namespace.
// attackerRoute.Mark must also be the number of the table that routes to attackers.
func Open(attackerRoute rawtcp.Route) (_ *Splicer, err error) {
	const maxPacketSize = 0xffff
	s := &Splicer{attackerRoute: attackerRoute}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("set up the packet splice: %w", err), s.Close())
		}
	}()
	for sender, route := range map[**rawtcp.Sender]rawtcp.Route{&s.attackerSender: attackerRoute, &s.decoySender: {}} {
		if *sender, err = rawtcp.OpenSender(route); err != nil {
			return nil, err
		}
		s.resources = append(s.resources, *sender)
	}
	queue, err := rawtcp.OpenQueue(queueNumber, maxPacketSize, s.dispatchSegment)
	if err != nil {
		return nil, err
	}
	s.resources = append(s.resources, queue)
	if s.table, err = nftrule.OpenTable(tableName); err != nil {
		return nil, err
	}
	s.resources = append(s.resources, s.table)
	return s, errors.Join(installRules(s.table), s.RestoreKernelState())
}

// Close stops all forwarding.
func (s *Splicer) Close() (err error) {
	for _, resource := range s.resources {
		err = errors.Join(err, resource.Close())
	}
	return err
}

func (s *Splicer) dispatchSegment(segment rawtcp.Segment, verdict rawtcp.Verdict) {
	if found, ok := s.endpoints.Load(segment.Tuple); ok {
		found.(*endpoint).receiveSegment(segment, verdict)
	} else {
		verdict.Accept() // The diversion was canceled after the packet was queued.
	}
}

// RestoreKernelState reinstalls the rules that another program has removed.
// Calls must not be concurrent.
func (s *Splicer) RestoreKernelState() error {
	// A socket keeps its route when its mark becomes attackerMark.
	var state routing.State
	state.AddRule(rulePriority, func(rule *netlink.Rule) { rule.Mark, rule.Table = attackerMark, int(s.attackerRoute.Mark) })
	_, err := state.Apply(&netlink.Handle{})
	return errors.Join(err, s.table.RestoreRules())
}

func installRules(table *nftrule.Table) error {
	return table.ReplaceRules(func() {
		input := table.AddFilterChain("input", nftables.ChainHookInput, nftables.ChainPolicyAccept)
		output := table.AddFilterChain("output", nftables.ChainHookOutput, nftables.ChainPolicyAccept)
		matchTCP, enqueue := nftrule.MatchTransport(unix.IPPROTO_TCP), rawtcp.Enqueue(queueNumber)
		for _, mark := range []uint32{attackerMark, decoyMark} {
			matchMark := nftrule.MatchValue(binary.NativeEndian.AppendUint32(nil, mark)...)
			input.AddRule(matchTCP, nftrule.Clause{&expr.Socket{Key: expr.SocketKeyMark, Register: nftrule.Register}}, matchMark, enqueue)
			output.AddRule(matchTCP, nftrule.LoadMeta(expr.MetaKeyMARK), matchMark, enqueue)
		}
	})
}
