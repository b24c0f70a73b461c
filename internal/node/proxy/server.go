package proxy

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/hrtimer"
	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/processtime"
	"decoysplice/internal/base/workers"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/dataplane/splice"
	"decoysplice/internal/link/witness"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/node/proxy/pressure"
	"decoysplice/internal/node/proxy/slotarchive"
	"decoysplice/internal/node/proxy/standby"
	"decoysplice/internal/persona"
	"decoysplice/internal/session/forecast"
	"decoysplice/internal/session/transcript"
	"decoysplice/internal/visit"
)

// server holds what the sessions of one proxy incarnation share.
type server struct {
	node          config.Node
	member        *control.Member
	capture       *writer.Writer
	gate          *gate.Gate
	steering      steering
	splicer       *splice.Splicer // nil unless the packet splice is enabled
	decoys        *pool.Pool
	archiver      *slotarchive.Archiver
	visits        *visit.Client
	witnesses     *witness.Client
	visitWarnings rate.Sometimes
	identities    *persona.Identities
	scheduler     *hrtimer.Scheduler
	// workers has at most one queued task for each leg and each outbox.
	workers workers.Pool
	moves   moves
	// copyQueues has one for short transcripts and one for long ones.
	copyQueues  [2]copyQueue
	standbys    *standby.Node
	admission   admission
	buffers     bufferMonitor
	probes      probeLimiter
	pressure    pressure.Controller
	work        workLimiter
	forecasts   forecast.Table
	ruleLimiter rules.Limiter
	metrics     metrics
	startTime   time.Time
	started     atomic.Bool
	settings    atomic.Pointer[settings]
	placement   atomic.Pointer[placement]
	shards      shardUse
	// isStopping is set once the listener closes. The sessions may take longer to end.
	isStopping atomic.Bool
	// spillBudget counts the spill files of all transcripts.
	spillBudget transcript.Budget
	// waitingCount counts the connections in waitUntilServing.
	waitingCount atomic.Int64
	// relays maps the ID of each session that is past its handshake to its *relay.
	relays sync.Map
	// connections has each attached *connection as a key.
	connections sync.Map
}

// serve accepts connections until ctx ends, and then ends their sessions.
func (s *server) serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { s.isStopping.Store(true) })
	go s.monitorStalls(ctx)
	s.pressure.Start(ctx, runtime.NumCPU(), processtime.ReadCPUTime)
	netio.ServeConnections(ctx, listener, func(socket net.Conn) { s.serveConnection(ctx, socket.(*net.TCPConn)) })
}
