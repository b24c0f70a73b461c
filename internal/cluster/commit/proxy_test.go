package commit

import (
	"slices"
	"time"
)

// proxyModel does the I/O of a proxy's Sender and Receivers.
type proxyModel struct {
	world       *world
	process     *process
	sender      *Sender
	isAvailable bool
	outgoing    map[string]*connectionModel
	connections []*connectionModel
	owners      []*ownerModel
}

func newProxyModel(w *world, p *process) *proxyModel {
	m := &proxyModel{world: w, process: p, isAvailable: true, outgoing: map[string]*connectionModel{}}
	m.sender = NewSender(w.random.Uint64(), func(name string, request Message) { w.askArbiter(p, name, request, m.sender.HandleReply) })
	m.sender.Configure(testTimeouts, w.arbiters)
	w.runOn(p, w.drawLatency(), m.runTick)
	return m
}

func (m *proxyModel) runTick() {
	w := m.world
	w.runOn(m.process, TickInterval, m.runTick)
	m.sender.Tick()
	m.connections = slices.DeleteFunc(m.connections, func(c *connectionModel) bool {
		if c.acks.from != m.process {
			return c.isClosed
		}
		if c.receiver.Tick(); c.receiver.IsDone() {
			c.sendEnd(m.process)
		}
		return c.receiver.IsDone()
	})
	ownIndex := slices.Index(w.proxyNames, m.process.name)
	for distance := 1; distance < min(len(w.proxyNames), 4); distance++ {
		name := w.proxyNames[(ownIndex+distance)%len(w.proxyNames)]
		peer, isCut := w.processes[name], w.isCut[[2]string{m.process.name, name}] || w.isCut[[2]string{name, m.process.name}]
		if c := m.outgoing[name]; (c == nil || c.isClosed) && !isCut && !peer.isDead && !peer.isPaused && w.random.IntN(8) == 0 {
			m.outgoing[name] = m.connect(peer)
		}
	}
}

func (m *proxyModel) connect(peer *process) *connectionModel {
	c := &connectionModel{world: m.world, batches: pipe{world: m.world, from: m.process, to: peer}, acks: pipe{world: m.world, from: peer, to: m.process}}
	c.receiver = NewReceiver(receiverModel{c})
	c.chunks, c.chunkAcks, c.payloads = c.batches, c.acks, NewPayloadStore()
	c.channel = m.sender.AddChannel(c, 1)
	m.connections, peer.proxy.connections = append(m.connections, c), append(peer.proxy.connections, c)
	return c
}

// connectionModel implements ChannelEffects.
type connectionModel struct {
	world                            *world
	batches, acks, chunks, chunkAcks pipe
	payloads                         *PayloadStore
	channel                          *Channel
	receiver                         *Receiver
	isClosed, losesChunks            bool
}

func (c *connectionModel) Wake() {
	c.world.runOn(c.batches.from, c.world.drawLatency(), func() {
		if batch := c.channel.TakeBatch(nil); len(batch) > 0 {
			c.batches.send(len(batch), func() {
				previousTerm := c.receiver.term
				c.requireNoError(c.receiver.HandleBatch(batch))
				if c.receiver.term != previousTerm {
					for _, stored := range c.receiver.replicas {
						stored.effects.(*replicaModel).session.checkReplicas()
					}
				}
				receiverModel{c}.Wake()
			})
		}
	})
}

func (c *connectionModel) WakeChunks() {
	c.world.runOn(c.batches.from, c.world.drawLatency(), func() {
		for chunk := c.channel.TakeChunk(nil); len(chunk) > 0; chunk = c.channel.TakeChunk(nil) {
			c.chunks.send(len(chunk), func() {
				if !c.losesChunks {
					c.requireNoError(c.payloads.HandleChunk(chunk))
					c.chunkAcks.send(0, func() { c.requireNoError(c.channel.HandleChunkAck()) })
				}
			})
		}
	})
}

func (c *connectionModel) Close() {
	c.isClosed = true
	c.sendEnd(c.batches.from)
}

func (c *connectionModel) sendEnd(sender *process) {
	if sender == c.batches.from {
		c.batches.send(0, c.receiver.HandleDisconnect)
	} else {
		c.acks.send(0, c.channel.HandleDisconnect)
	}
}

// resetConnection makes each end fail at a time of its own.
func (c *connectionModel) resetConnection() {
	c.world.runOn(c.batches.from, time.Duration(c.world.random.IntN(10))*c.world.drawLatency(), c.channel.HandleDisconnect)
	c.world.runOn(c.batches.to, time.Duration(c.world.random.IntN(10))*c.world.drawLatency(), c.receiver.HandleDisconnect)
}

func (c *connectionModel) requireNoError(err error) {
	if err != nil {
		c.world.t.Fatalf("at %v: %v", c.world.now, err)
	}
}

// receiverModel implements ReceiverEffects.
type receiverModel struct{ *connectionModel }

func (r receiverModel) NewReplica(sessionID string) ReplicaEffects {
	added := &replicaModel{receiverModel: r, session: r.world.findSession(sessionID)}
	added.session.replicas = append(added.session.replicas, added)
	return added
}

func (r receiverModel) FindPayloadStore(uint64) *PayloadStore { return r.payloads }

func (r receiverModel) Ask(name string, request Message) {
	r.world.askArbiter(r.acks.from, name, request, r.receiver.HandleReply)
}

func (r receiverModel) Wake() {
	r.world.runOn(r.acks.from, r.world.drawLatency(), func() {
		availability := AcceptsTakeovers
		if r.acks.from.proxy.isAvailable {
			availability = AcceptsTransfers
		}
		ack := r.receiver.TakeAck(nil, availability)
		r.acks.send(0, func() { r.requireNoError(r.channel.HandleAck(ack)) })
	})
}
