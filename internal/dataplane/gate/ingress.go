package gate

import (
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/rawtcp"
)

const (
	// orderedPriority is the packet priority of input that bypasses the queue.
	orderedPriority = 0x5c02
	// socketReceiveNext is the offset of rcv_nxt in struct bpf_tcp_sock.
	socketReceiveNext = 16
	stateDivertsInput = int16(unsafe.Offsetof(sharedState{}.divertsInput))
	// stackTuple holds a struct bpf_sock_tuple.
	stackTuple = stackPacket
)

// buildIngressProgram assembles the filter that gives orderedPriority to a pure
// ACK, and to any segment that is in order and follows no delayed one. Other payload gets
// the packet type multicast, which TCP discards. Only the chain that queues it restores the type,
// so no socket receives it while another program has removed that chain's rules.
func buildIngressProgram(indexes, states *ebpf.Map) asm.Instructions {
	// A fragment or an extension header hides the TCP header. The queue follows the reassembly.
	const fragmentOffset, fragmentMask = 6, 0x3fff
	checkIPv4 := asm.Instructions{
		asm.LoadMem(asm.R0, asm.RFP, stackPacket+fragmentOffset, asm.Half), asm.HostTo(asm.BE, asm.R0, asm.Half),
		asm.JSet.Imm(asm.R0, fragmentMask, "require_queue"),
	}
	checkIPv6 := asm.Instructions{asm.JEq.Imm(asm.R0, unix.IPPROTO_ICMPV6, "pass"), asm.JEq.Imm(asm.R0, unix.IPPROTO_UDP, "pass"), asm.JNE.Imm(asm.R0, unix.IPPROTO_TCP, "require_queue")}
	return slices.Concat(emitNetworkParser(checkIPv4, checkIPv6), emitTCPParser(),
		emitBlock("lookup", emitFlagJump(rawtcp.FIN|rawtcp.RST, "find_flow")),
		emitPayloadSize(asm.R1),
		asm.Instructions{asm.JEq.Imm32(asm.R1, 0, "ordered")},
		emitBlock("find_flow", emitReversedKey()),
		emitStateLookup(indexes, states, "unordered"),
		asm.Instructions{asm.LoadMem(asm.R0, stateRegister, stateDivertsInput, asm.Word), asm.JNE.Imm(asm.R0, 0, "unordered")},
		emitOrderCheck(),
		asm.Instructions{
			asm.Mov.Imm(asm.R0, orderedPriority).WithSymbol("ordered"),
			asm.StoreMem(contextRegister, contextPriority, asm.R0, asm.Word),
			asm.Ja.Label("pass"),
		},
		emitBlock("unordered", emitPayloadSize(asm.R1)),
		asm.Instructions{asm.JEq.Imm32(asm.R1, 0, "pass")},
		emitFlagJump(rawtcp.ACK, "require_queue"),
		asm.Instructions{
			asm.Ja.Label("pass"),
			asm.Mov.Reg(asm.R1, contextRegister).WithSymbol("require_queue"),
			asm.Mov.Imm(asm.R2, unix.PACKET_MULTICAST),
			asm.FnSkbChangeType.Call(),
			asm.JNE.Imm(asm.R0, 0, "drop"),
		},
		emitVerdicts())
}

// emitReversedKey moves the key to stackTuple, and replaces it with that of the other direction.
func emitReversedKey() asm.Instructions {
	return slices.Concat(
		emitStackCopy(stackTuple, stackKey, 36), emitStackCopy(stackKey, stackTuple+16, 16), emitStackCopy(stackKey+16, stackTuple, 16),
		asm.Instructions{
			asm.LoadMem(asm.R0, asm.RFP, stackTCP, asm.Half), asm.StoreMem(asm.RFP, stackKey+34, asm.R0, asm.Half),
			asm.LoadMem(asm.R0, asm.RFP, stackTCP+2, asm.Half), asm.StoreMem(asm.RFP, stackKey+32, asm.R0, asm.Half),
		})
}

// emitOrderCheck jumps to "unordered" unless the socket of stackTuple has all bytes before the segment.
func emitOrderCheck() asm.Instructions {
	const ipv4TupleSize, ipv6TupleSize, currentNamespace = 12, 36, -1
	const socketRegister, distanceRegister = stateRegister, verdictRegister
	return slices.Concat(
		asm.Instructions{
			asm.Mov.Imm(asm.R3, ipv6TupleSize),
			asm.LoadMem(asm.R0, contextRegister, contextProtocol, asm.Word),
			asm.JEq.Imm(asm.R0, encodeEtherType(unix.ETH_P_IPV6), "find_socket"),
			asm.Mov.Imm(asm.R3, ipv4TupleSize),
		},
		emitStackCopy(stackTuple, stackTuple+12, 4), emitStackCopy(stackTuple+4, stackTuple+28, 8),
		emitBlock("find_socket", emitStackAddress(asm.R2, stackTuple)),
		asm.Instructions{
			asm.Mov.Reg(asm.R1, contextRegister),
			asm.Mov.Imm(asm.R4, currentNamespace),
			asm.Mov.Imm(asm.R5, 0),
			asm.FnSkLookupTcp.Call(),
			asm.JEq.Imm(asm.R0, 0, "unordered"),
			asm.Mov.Reg(socketRegister, asm.R0),
			asm.Mov.Imm(distanceRegister, 1),
			asm.Mov.Reg(asm.R1, socketRegister),
			asm.FnTcpSock.Call(),
			asm.JEq.Imm(asm.R0, 0, "release"),
		},
		emitFieldLoad(distanceRegister, tcpSequence, asm.Word),
		asm.Instructions{
			asm.LoadMem(asm.R0, asm.R0, socketReceiveNext, asm.Word),
			asm.Sub.Reg32(distanceRegister, asm.R0),
			asm.Mov.Reg(asm.R1, socketRegister).WithSymbol("release"),
			asm.FnSkRelease.Call(),
			asm.JSGT.Imm32(distanceRegister, 0, "unordered"),
		})
}
