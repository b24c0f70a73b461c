// Package arbiter connects proxies to the arbiters of package commit, which are switches and capture
// nodes. A connection carries each commit.Message in a fixed size, and one reply for each, in order.
package arbiter

import (
	"bufio"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"

	"decoysplice/internal/cluster/commit"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// minVoteLimit takes about 10 MB. A random excess keeps the arbiters from forgetting their votes together.
const minVoteLimit = 200_000

// SwitchTunnel leads to the arbiter of a switch.
var SwitchTunnel = rpc.Tunnel{Path: "/v1/arbiter", Roles: []pki.Role{pki.RoleProxy}}

// Server is one incarnation of an arbiter. It is safe for concurrent use.
type Server struct {
	mutex   sync.Mutex
	arbiter *commit.Arbiter
}

// NewServer returns an arbiter without votes.
func NewServer() *Server {
	return &Server{arbiter: commit.NewArbiter(rand.Uint64(), minVoteLimit+rand.IntN(minVoteLimit))}
}

// Handle serves SwitchTunnel on mux.
func (s *Server) Handle(mux *http.ServeMux) {
	SwitchTunnel.Handle(mux, func(conn net.Conn) {
		defer conn.Close()
		_ = s.Serve(conn) // The proxy connects again.
	})
}

// Serve answers requests until conn fails.
func (s *Server) Serve(conn io.ReadWriter) error {
	input, output := bufio.NewReader(conn), bufio.NewWriter(conn)
	for {
		var request commit.Message
		if err := binary.Read(input, binary.LittleEndian, &request); err != nil {
			return err
		}
		s.mutex.Lock()
		reply := s.arbiter.HandleRequest(request)
		s.mutex.Unlock()
		err := binary.Write(output, binary.LittleEndian, reply)
		if err == nil && input.Buffered() == 0 {
			err = output.Flush()
		}
		if err != nil {
			return err
		}
	}
}
