package controller

import (
	"context"
	"crypto/tls"
	"io"
	"net"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/cluster/pki"
)

// servePeers relays the peer port to etcd, which listens on the loopback interface
// because it cannot apply revocations itself.
func (c *controller) servePeers(ctx context.Context, listener net.Listener) {
	netio.ServeConnections(ctx, listener, func(socket net.Conn) { c.relayPeer(ctx, socket) })
}

func (c *controller) relayPeer(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	dialContext, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	peer, address := tls.Server(socket, c.credentials.ServerConfig(pki.RoleController)), c.etcdAddress.Load()
	if address == nil || peer.HandshakeContext(dialContext) != nil {
		return
	}
	member, err := (&tls.Dialer{Config: c.credentials.ClientConfig(pki.RoleController)}).DialContext(dialContext, "tcp", *address)
	if err != nil {
		return
	}
	go func() {
		defer member.Close()
		_, _ = io.Copy(member, peer) // Raft reconnects after any error.
	}()
	_, _ = io.Copy(peer, member)
}
