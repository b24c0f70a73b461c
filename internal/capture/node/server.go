package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/pki"
)

const (
	connectionLimit  = 4096
	acceptRetryDelay = 100 * time.Millisecond
	requestTimeout   = 30 * time.Second
)

var allowedRoles = map[transport.Operation][]pki.Role{
	transport.OperationAppend: {pki.RoleProxy, pki.RoleAgent, pki.RoleCapture},
	transport.OperationScan:   {pki.RoleOperator, pki.RoleAnalyst, pki.RoleIndexer},
	transport.OperationStatus: {pki.RoleOperator, pki.RoleAnalyst, pki.RoleIndexer, pki.RoleCapture},
	transport.OperationRetire: {pki.RoleOperator},
	transport.OperationAdopt:  {pki.RoleCapture},
	transport.OperationAudit:  {pki.RoleCapture},

	transport.OperationRelease:         {pki.RoleCapture},
	transport.OperationExchangeReceipt: {pki.RoleCapture},
	transport.OperationAcceptLoss:      {pki.RoleOperator},
	transport.OperationArbitrate:       {pki.RoleProxy},
	transport.OperationReplicate:       {pki.RoleProxy},
}

func listClientRoles() []pki.Role { return slices.Concat(slices.Collect(maps.Values(allowedRoles))...) }

func (n *Node) acceptConnections(ctx context.Context, listener net.Listener) {
	var connections errgroup.Group
	connections.SetLimit(connectionLimit)
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			if sleep.For(ctx, acceptRetryDelay) {
				slog.Error("accept failed", "error", err)
			}
			continue
		}
		connections.Go(func() error {
			if err := n.serveConnection(ctx, socket); err != nil {
				slog.Debug("connection ended", "peer", socket.RemoteAddr(), "error", err)
			}
			return nil
		})
	}
	_ = connections.Wait() // No goroutine returns an error.
}

func (n *Node) serveConnection(ctx context.Context, socket net.Conn) error {
	conn, err := transport.Accept(ctx, socket, n.serverTLS)
	if err != nil {
		return err
	}
	defer conn.Close()
	for {
		var request transport.Request
		conn.SetReadTimeout(requestTimeout)
		if err = conn.ReadJSON(&request); err == nil {
			conn.SetReadTimeout(0)
			err = n.serveRequest(ctx, conn, request)
		}
		if err != nil {
			conn.SendError(err)
		}
		if err != nil || request.Operation != transport.OperationStatus && request.Operation != transport.OperationRelease {
			return err
		}
	}
}

func (n *Node) serveRequest(ctx context.Context, conn *transport.Conn, request transport.Request) error {
	callerName, role := pki.GetPeer(conn.ConnectionState())
	if err := n.checkRequest(request, role); err != nil {
		return err
	}
	if role != pki.RoleOperator && role != pki.RoleAnalyst && role != pki.RoleIndexer {
		n.auditor.observeRequest(request)
	}
	switch request.Operation {
	case transport.OperationAppend:
		return n.serveAppend(ctx, conn, request)
	case transport.OperationArbitrate:
		return n.arbiter.Serve(conn.GetStream())
	case transport.OperationReplicate:
		return n.serveReplication(ctx, conn, request.Query.Scope)
	case transport.OperationScan:
		return n.serveScan(ctx, conn, request)
	case transport.OperationStatus:
		if request.AwaitsAudit && !n.auditBatches(ctx) {
			return errors.New("some batches are on none of the capture nodes that the node can reach")
		}
	case transport.OperationRelease:
		if err := errors.Join(n.saveAcceptance(request.AcceptanceTime), n.addReleaseChange(int(request.ChangeIndex), request.Batches)); err != nil {
			return err
		}
		request.Batches = record.BatchSet{}
	case transport.OperationExchangeReceipt:
		return conn.SendStatus(request, transport.Status{Receipt: n.keepReceipt(callerName, request.Batches)})
	case transport.OperationAdopt:
		if err := n.store.AdoptSegments(ctx, request.Segments); err != nil {
			return err
		}
	case transport.OperationAcceptLoss:
		if err := n.acceptLoss(ctx); err != nil {
			return err
		}
	case transport.OperationRetire:
		if err := n.startRetirement(request.KeepsWritable); err != nil {
			return err
		}
	}
	// CorruptCount is read before Held, so a loss in between shows in the next status.
	status := n.getStatus()
	n.describeBatches(&status, request.Batches)
	return conn.SendStatus(request, status)
}

func (n *Node) checkRequest(request transport.Request, role pki.Role) error {
	self := n.options.Self
	switch {
	case request.Version != transport.Version:
		return fmt.Errorf("protocol version is %d, expected %d", request.Version, transport.Version)
	case request.Node != self.Name || request.Machine != self.Machine:
		return fmt.Errorf("request for node %q on machine %q reached node %q on machine %q", request.Node, request.Machine, self.Name, self.Machine)
	case !slices.Contains(allowedRoles[request.Operation], role):
		return fmt.Errorf("role %q may not call operation %q", role, request.Operation)
	case request.Lane >= record.LaneCount:
		return fmt.Errorf("lane is %d, expected less than %d", request.Lane, record.LaneCount)
	}
	return nil
}
