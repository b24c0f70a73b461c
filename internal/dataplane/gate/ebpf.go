package gate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/ringbuf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/rawtcp"
)

const (
	// flowLimit bounds the open and closed flows of the eBPF filter.
	flowLimit      = 1 << 18
	reportRingSize = 4 << 20
	// releasedPriority is the packet priority that identifies a released ACK.
	releasedPriority = 0x5c00
)

// sharedState is a flow's element of an array that the process maps into its
// memory, so that advancing a watermark needs no system call. Its size must be a multiple of 8.
type sharedState struct {
	// The process writes these fields.
	watermark, firstSendSequence, windowScale, droppedFlags, divertsInput atomic.Uint32
	// releasedSerial equals reportedSerial when no reported ACK is waiting.
	releasedSerial atomic.Uint32

	// The program writes these fields. The last three describe what it passed.
	reportedSerial, sentAck, sentEnd, sentTimestamp atomic.Uint32
}

// flowKey is a tuple as the program builds it: IPv4 addresses are mapped, and
// ports are big-endian.
type flowKey struct {
	Source, Destination [16]byte
	Ports               [4]byte
}

func newFlowKey(tuple rawtcp.Tuple) *flowKey {
	key := &flowKey{Source: tuple.Source.Addr().As16(), Destination: tuple.Destination.Addr().As16()}
	binary.BigEndian.PutUint16(key.Ports[:], tuple.Source.Port())
	binary.BigEndian.PutUint16(key.Ports[2:], tuple.Destination.Port())
	return key
}

// bpfFilter runs the program of buildProgram on the device's egress. A program
// cannot delay a packet, so a released ACK is a new packet from a raw socket.
// The gate's mutex guards freeIndexes and usedCount.
type bpfFilter struct {
	indexes     *ebpf.Map // flowKey to an index of states
	states      []sharedState
	freeIndexes []uint32
	usedCount   uint32
	sender      *rawtcp.Sender
	// programs has the filter of each direction of the device.
	programs  map[uint32]*ebpf.Program
	resources []io.Closer
}

func openBPFFilter(route rawtcp.Route, report func(heldSegment)) (_ filter, err error) {
	b := &bpfFilter{programs: map[uint32]*ebpf.Program{}}
	defer func() {
		if err != nil {
			b.Close()
		}
	}()
	const indexSize, stateSize = 4, uint32(unsafe.Sizeof(sharedState{}))
	var states, reports *ebpf.Map
	for created, spec := range map[**ebpf.Map]*ebpf.MapSpec{
		&b.indexes: {Type: ebpf.Hash, KeySize: uint32(unsafe.Sizeof(flowKey{})), ValueSize: indexSize, MaxEntries: flowLimit, Flags: unix.BPF_F_NO_PREALLOC},
		&states:    {Type: ebpf.Array, KeySize: indexSize, ValueSize: stateSize, MaxEntries: flowLimit, Flags: unix.BPF_F_MMAPABLE},
		&reports:   {Type: ebpf.RingBuf, MaxEntries: reportRingSize},
	} {
		if *created, err = ebpf.NewMap(spec); err != nil {
			return nil, err
		}
		b.resources = append(b.resources, *created)
	}
	memory, err := unix.Mmap(states.FD(), 0, int(flowLimit*stateSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the flow states: %w", err)
	}
	b.states = unsafe.Slice((*sharedState)(unsafe.Pointer(&memory[0])), flowLimit)
	// Flows may still advance after Close, so the mapping ends with the last of them.
	runtime.AddCleanup(b, func(memory []byte) { _ = unix.Munmap(memory) }, memory)

	route.Priority = releasedPriority
	if b.sender, err = rawtcp.OpenSender(route); err != nil {
		return nil, err
	}
	b.resources = append(b.resources, b.sender)
	reader, err := ringbuf.NewReader(reports)
	if err != nil {
		return nil, err
	}
	ring, err := openPollableFile(reports)
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	// Closing ring waits for readReports, which must not outlive the mapping of reader.
	b.resources = append(b.resources, ring, reader)
	for direction, instructions := range map[uint32]asm.Instructions{
		netlink.HANDLE_MIN_EGRESS: buildProgram(b.indexes, states, reports), netlink.HANDLE_MIN_INGRESS: buildIngressProgram(b.indexes, states),
	} {
		program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "ack_gate", Type: ebpf.SchedCLS, Instructions: instructions})
		if err != nil {
			return nil, err
		}
		b.programs[direction], b.resources = program, append(b.resources, program)
		if err := attachProgram(route.Device, direction, program); err != nil {
			return nil, fmt.Errorf("attach a tc filter to %s: %w", route.Device, err)
		}
	}
	go readReports(ring, reader, report)
	return b, nil
}

func newClassifierQdisc(link netlink.Link) netlink.Qdisc {
	return &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}}
}

// attachProgram uses a clsact filter. A tcx link would end with the process.
func attachProgram(device string, direction uint32, program *ebpf.Program) error {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	if err := netlink.QdiscAdd(newClassifierQdisc(link)); err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	return netlink.FilterReplace(&netlink.BpfFilter{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: link.Attrs().Index, Parent: direction, Handle: 1, Priority: 1, Protocol: unix.ETH_P_ALL},
		Fd:          program.FD(), Name: tableName, DirectAction: true,
	})
}

func (b *bpfFilter) restoreAttachment(device string) error {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	for direction, program := range b.programs {
		if filters, listErr := netlink.FilterList(link, direction); !slices.ContainsFunc(filters, isGateFilter) {
			slog.Error("another program removed the ACK gate's tc filter; restoring it", "device", device, "error", listErr)
			err = errors.Join(err, attachProgram(device, direction, program))
		}
	}
	return err
}

func isGateFilter(attached netlink.Filter) bool {
	classifier, ok := attached.(*netlink.BpfFilter)
	return ok && classifier.Name == tableName
}

func detachProgram(device string) error {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	// Either error means that the device has no such qdisc.
	if err := netlink.QdiscDel(newClassifierQdisc(link)); !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EINVAL) {
		return err
	}
	return nil
}

// openPollableFile registers a ring buffer with the runtime's poller. The wait of
// a ringbuf.Reader would occupy a thread and cost a wakeup for each report.
func openPollableFile(ring *ebpf.Map) (*os.File, error) {
	fd, err := unix.FcntlInt(uintptr(ring.FD()), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "ring buffer"), nil
}

// readReports returns when ring is closed.
func readReports(ring *os.File, reader *ringbuf.Reader, report func(heldSegment)) {
	var record ringbuf.Record
	raw, _ := ring.SyscallConn() // It fails only for a nil file.
	_ = raw.Read(func(uintptr) bool {
		for reader.AvailableBytes() > 0 {
			if err := reader.ReadInto(&record); err != nil {
				slog.Error("the ACK gate cannot read its reports", "error", err)
				return true
			}
			if segment, err := rawtcp.Parse(record.RawSample[reportPrefixSize:]); err == nil {
				segment.Payload, segment.TruncatedSize = nil, segment.TruncatedSize+len(segment.Payload)
				report(heldSegment{Segment: segment, serial: binary.NativeEndian.Uint32(record.RawSample)})
			}
		}
		return false
	})
}

func (b *bpfFilter) addFlow(f *flow, parameters rawtcp.Parameters) (flowFilter, error) {
	added := bpfFlow{filter: b, index: b.usedCount}
	switch last := len(b.freeIndexes) - 1; {
	case last >= 0:
		added.index, b.freeIndexes = b.freeIndexes[last], b.freeIndexes[:last]
	case b.usedCount == flowLimit:
		return nil, fmt.Errorf("the limit of %d flows is reached", flowLimit)
	default:
		b.usedCount++
	}
	state := &b.states[added.index]
	*state = sharedState{}
	state.watermark.Store(f.watermark.Load())
	state.sentAck.Store(f.firstReceiveSequence)
	state.firstSendSequence.Store(f.firstSendSequence)
	state.sentEnd.Store(f.firstSendSequence)
	state.windowScale.Store(uint32(parameters.LocalScale))
	if err := b.indexes.Put(newFlowKey(f.tuple), added.index); err != nil {
		added.freeState()
		return nil, err
	}
	return added, nil
}

// removeTuple ignores a missing key, which the program has deleted.
func (b *bpfFilter) removeTuple(tuple rawtcp.Tuple) { _ = b.indexes.Delete(newFlowKey(tuple)) }

func (*bpfFilter) discardSegment(heldSegment) {}

func (b *bpfFilter) Close() (err error) {
	for _, resource := range b.resources {
		err = errors.Join(err, resource.Close())
	}
	return err
}

type bpfFlow struct {
	filter *bpfFilter
	index  uint32
}

func (f bpfFlow) publishWatermark(watermark uint32) {
	f.filter.states[f.index].watermark.Store(watermark)
}

func (f bpfFlow) dropSegments(flags rawtcp.Flags) {
	f.filter.states[f.index].droppedFlags.Store(uint32(flags))
}

func (f bpfFlow) divertInput(isDiverted bool) {
	var flag uint32
	if isDiverted {
		flag = 1
	}
	f.filter.states[f.index].divertsInput.Store(flag)
}

func (f bpfFlow) freeState() { f.filter.freeIndexes = append(f.filter.freeIndexes, f.index) }

// releaseSegment sends only the ACK of held. The program has passed the rest.
func (f bpfFlow) releaseSegment(held heldSegment) {
	state := &f.filter.states[f.index]
	defer state.releasedSerial.Store(held.serial)
	sentAck, sentEnd := state.sentAck.Load(), state.sentEnd.Load()
	isSuperseded := rawtcp.IsAfter(sentAck, held.Ack) || sentAck == held.Ack && rawtcp.IsAfter(sentEnd, held.GetEnd())
	if isSuperseded || held.Has(rawtcp.RST) {
		return
	}
	ack := held.Segment
	ack.Sequence, ack.Flags = sentEnd, ack.Flags&^(rawtcp.FIN|rawtcp.PSH)
	// The peer discards a segment whose timestamp is older than one it has seen.
	if sent := state.sentTimestamp.Load(); sent != 0 && rawtcp.IsAfter(sent, ack.Timestamp) {
		ack.Timestamp = sent
	}
	if err := f.filter.sender.Send(ack); err != nil {
		slog.Debug("a released ACK was lost", "destination", ack.Destination, "error", err)
	}
}
