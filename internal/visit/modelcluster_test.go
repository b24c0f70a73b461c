package visit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

type linkState int

const (
	linkUp linkState = iota
	// linkPaused delays messages, and the news of a restart, without an error.
	linkPaused
	linkCut
)

type linkName struct {
	proxyIndex int
	ownerName  string
}

// modelCluster is owners and proxies whose links and disks fail. Its mutex guards all fields.
type modelCluster struct {
	mutex   sync.Mutex
	random  *rand.Rand
	owners  map[string]*Directory
	stopped map[string]bool
	removed map[string]bool
	proxies []*Client
	links   map[linkName]linkState
	// linksChanged is closed and replaced with each change of links.
	linksChanged chan struct{}
	conns        map[*modelConn]struct{}
	inventory    Owners
	// members has those of the model's connections and archivers, also after Leave.
	members []*Member
	// hasSharedMachines makes the first letter of a name its machine.
	hasSharedMachines bool
	// sentBytes counts the messages to owners.
	sentBytes int
	// latency, unless it is zero, replaces the random delay of each message.
	latency time.Duration
	// stop ends all goroutines of the cluster.
	stop func()
}

func startModelCluster(seed uint64, inventory Owners) *modelCluster {
	ctx, cancel := context.WithCancel(context.Background())
	var repairers sync.WaitGroup
	c := &modelCluster{
		random: rand.New(rand.NewPCG(seed, 0)), owners: map[string]*Directory{}, stopped: map[string]bool{}, removed: map[string]bool{},
		links: map[linkName]linkState{}, linksChanged: make(chan struct{}), conns: map[*modelConn]struct{}{},
	}
	for index := range 3 {
		proxy := NewClient(func(ctx context.Context, name string, binding protocol.Binding) (protocol.Conn, error) {
			return c.dial(ctx, linkName{index, name}, binding)
		})
		proxy.getTime = func() time.Time { return time.Now().Add(-time.Duration(index) * time.Hour) }
		proxy.IsInInventory = func(name string) (isListed bool) {
			c.update(func() { isListed = !c.removed[name] && ctx.Err() == nil })
			return isListed
		}
		proxy.GetMachine = func(name string) string {
			c.update(func() {
				if c.hasSharedMachines {
					name = name[:1]
				}
			})
			return name
		}
		c.proxies = append(c.proxies, proxy)
	}
	c.setInventory(inventory)
	for index, proxy := range c.proxies[:2] {
		repairers.Go(func() { proxy.RunRepairs(ctx, func() int { return index }) })
	}
	c.stop = func() {
		cancel()
		repairers.Wait()
		time.Sleep(2 * leaveTimeout)
	}
	time.Sleep(time.Second)
	return c
}

func (c *modelCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *modelCluster) drawInt(limit int) (value int) {
	c.update(func() { value = c.random.IntN(limit) })
	return value
}

func (c *modelCluster) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(c.drawInt(int(limit))))
}

func (c *modelCluster) addOwners(next Owners) {
	c.update(func() {
		c.inventory = next
		for _, name := range next.ListNames() {
			if c.owners[name] == nil {
				c.owners[name] = c.attachDisk(NewDirectory(returnTTL))
			}
		}
	})
}

func (c *modelCluster) setInventory(next Owners) {
	c.addOwners(next)
	for _, proxy := range c.proxies {
		proxy.SetOwners(next, returnTTL)
		c.sleepUpTo(20 * time.Millisecond)
	}
}

func (c *modelCluster) listOwners() (owners map[string]*Directory) {
	c.update(func() {
		owners = maps.Clone(c.owners)
		maps.DeleteFunc(owners, func(name string, _ *Directory) bool { return c.removed[name] })
	})
	return owners
}

func (c *modelCluster) setLink(name linkName, state linkState) {
	c.update(func() {
		c.links[name] = state
		close(c.linksChanged)
		c.linksChanged = make(chan struct{})
		if state == linkCut {
			c.breakConnsLocked(func(conn *modelConn) bool { return conn.link == name })
		}
	})
}

func (c *modelCluster) breakConnsLocked(isBroken func(*modelConn) bool) {
	for conn := range c.conns {
		if isBroken(conn) {
			conn.isBroken = true
			conn.owner.Close()
		}
	}
}

// stopOwner keeps the owner's state for startOwner.
func (c *modelCluster) stopOwner(name string) {
	c.update(func() {
		c.stopped[name] = true
		c.breakConnsLocked(func(conn *modelConn) bool { return conn.link.ownerName == name })
	})
}

func (c *modelCluster) startOwner(name string, next *Directory) {
	c.stopOwner(name)
	if next.store == nil {
		c.attachDisk(next)
	}
	c.update(func() { c.owners[name], c.stopped[name] = next, false })
}

func (c *modelCluster) healNetwork() {
	for name := range c.listOwners() {
		for index := range c.proxies {
			c.setLink(linkName{index, name}, linkUp)
		}
	}
}

// transmit returns after the link's latency and pause, or false once canceled is closed.
func (c *modelCluster) transmit(link linkName, canceled <-chan struct{}) bool {
	var delay time.Duration
	c.update(func() {
		if delay = c.latency; delay == 0 {
			delay = time.Duration(c.random.IntN(int(2 * time.Millisecond)))
		}
	})
	time.Sleep(delay)
	for {
		var state linkState
		var changed chan struct{}
		if c.update(func() { state, changed = c.links[link], c.linksChanged }); state != linkPaused {
			return true
		}
		select {
		case <-changed:
		case <-canceled:
			return false
		}
	}
}

// modelConn buffers what a proxy writes, so that it can arrive after the proxy has closed.
type modelConn struct {
	cluster *modelCluster
	link    linkName
	owner   protocol.Conn
	queue   chan protocol.Message
	outputs chan protocol.Message
	closed  chan struct{}
	close   func()
	// The cluster's mutex guards isBroken.
	isBroken bool
}

func (c *modelCluster) dial(ctx context.Context, link linkName, binding protocol.Binding) (protocol.Conn, error) {
	if !c.transmit(link, ctx.Done()) {
		return nil, ctx.Err()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.links[link] == linkCut || c.stopped[link.ownerName] || c.removed[link.ownerName] {
		return nil, errors.New("unreachable")
	}
	conn := &modelConn{
		cluster: c, link: link, owner: c.owners[link.ownerName].Join(binding),
		queue: make(chan protocol.Message, 8), outputs: make(chan protocol.Message), closed: make(chan struct{}),
	}
	conn.close = sync.OnceFunc(func() { close(conn.closed) })
	c.conns[conn] = struct{}{}
	go conn.deliverInputs()
	go conn.deliverOutputs()
	return conn, nil
}

func (c *modelConn) deliverInputs() {
	defer c.cluster.update(func() { delete(c.cluster.conns, c) })
	defer c.owner.Close()
	for {
		var message protocol.Message
		select {
		case message = <-c.queue:
		case <-c.closed:
			if len(c.queue) == 0 {
				c.cluster.transmit(c.link, nil)
				return
			}
			continue
		}
		c.cluster.transmit(c.link, nil)
		c.cluster.update(func() { c.cluster.sentBytes += len(message.Data) })
		_ = c.owner.Write(message) // deliverOutputs reports a failure.
	}
}

func (c *modelConn) deliverOutputs() {
	defer close(c.outputs)
	for {
		message, err := c.owner.Read()
		c.cluster.update(func() {
			if c.isBroken { // The owner may have stopped during a sync.
				err = net.ErrClosed
			}
		})
		if !c.cluster.transmit(c.link, c.closed) || err != nil {
			return
		}
		select {
		case c.outputs <- message:
		case <-c.closed:
			return
		}
	}
}

func (c *modelConn) Read() (protocol.Message, error) {
	select {
	case message, isOpen := <-c.outputs:
		if isOpen {
			return message, nil
		}
	case <-c.closed:
	}
	return protocol.Message{}, io.EOF
}

func (c *modelConn) Write(messages ...protocol.Message) error {
	for _, message := range messages {
		if len(message.Data) > protocol.MaxDataSize {
			panic(fmt.Sprintf("a message has %d bytes", len(message.Data)))
		}
		select {
		case c.queue <- message:
		case <-c.closed:
			return net.ErrClosed
		}
	}
	return nil
}

func (c *modelConn) Close() error {
	c.close()
	return nil
}

func (c *modelCluster) trackMember(m *Member) *Member {
	c.update(func() { c.members = append(c.members, m) })
	return m
}

// listProposedBlobs returns the blobs that the members' pending changes would commit.
func (c *modelCluster) listProposedBlobs() (blobs []Blob) {
	var members []*Member
	c.update(func() { members = c.members })
	for _, m := range members {
		if status := m.GetStatus(); status.IsPending && m.ctx.Err() == nil {
			blobs = append(blobs, status.listBlobs()...)
		}
	}
	return blobs
}

// checkRepair reports whether all owners have caught up, and whether two have each blob of
// the latest record of key and of listProposedBlobs.
func (c *modelCluster) checkRepair(key Key) (hasRecords, hasBlobs bool) {
	var latest Record
	copySizes := map[uint64][]int64{}
	owners := c.listOwners()
	for _, d := range owners {
		if d.IsRecovering() {
			return false, false
		}
		d.updateEntry(key, func(e *entry) {
			latest = mergeRecords(latest, e.record)
			for id, stored := range e.blobs {
				copySizes[id] = append(copySizes[id], stored.size)
			}
		})
	}
	return true, !slices.ContainsFunc(append(latest.listBlobs(), c.listProposedBlobs()...), func(blob Blob) bool {
		return len(slices.DeleteFunc(copySizes[blob.ID], func(size int64) bool { return size < blob.Size })) < min(copyCount, len(owners))
	})
}
