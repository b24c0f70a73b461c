package gate

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/rawtcp"
)

// Registers that keep their value across helper calls.
const (
	contextRegister   = asm.R6 // struct __sk_buff
	stateRegister     = asm.R7 // the flow's sharedState
	tcpOffsetRegister = asm.R8 // offset of the TCP header in the frame
	verdictRegister   = asm.R9 // result of the "report" block
)

// A report is a serial number, padding and the start of the IP packet.
const (
	reportPrefixSize = 8
	reportSize       = reportPrefixSize + rawtcp.MaxHeaderSize
)

// The stack frame.
const (
	stackScratch = -8
	stackReport  = stackScratch - reportSize
	stackPacket  = stackReport + reportPrefixSize
	stackTCP     = stackReport - 24
	stackKey     = stackTCP - 40
)

// Offsets in struct __sk_buff, the frame and the TCP header.
const (
	contextLength, contextMark, contextProtocol, contextPriority = 0, 8, 16, 32

	ethernetSize = 14

	tcpSequence, tcpAck, tcpDataOffset, tcpFlags, tcpWindow, tcpChecksum, tcpOptions = 4, 8, 12, 13, 14, 16, 20
)

// Offsets in sharedState.
const (
	stateWatermark         = int16(unsafe.Offsetof(sharedState{}.watermark))
	stateFirstSendSequence = int16(unsafe.Offsetof(sharedState{}.firstSendSequence))
	stateWindowScale       = int16(unsafe.Offsetof(sharedState{}.windowScale))
	stateDroppedFlags      = int16(unsafe.Offsetof(sharedState{}.droppedFlags))
	stateReleasedSerial    = int16(unsafe.Offsetof(sharedState{}.releasedSerial))
	stateReportedSerial    = int16(unsafe.Offsetof(sharedState{}.reportedSerial))
	stateSentAck           = int16(unsafe.Offsetof(sharedState{}.sentAck))
	stateSentEnd           = int16(unsafe.Offsetof(sharedState{}.sentEnd))
	stateSentTimestamp     = int16(unsafe.Offsetof(sharedState{}.sentTimestamp))
)

// The verdicts TC_ACT_OK and TC_ACT_SHOT.
const verdictPass, verdictDrop = 0, 2

// buildProgram assembles the egress filter. For a TCP segment with the ACK flag:
//
//	SYN                          pass; forget an older flow with this tuple
//	unknown flow                 report and drop, except a closed port's reset
//	one of the droppedFlags      drop, also without the ACK flag
//	pure ACK                     report and drop, if it is above the watermark
//	                             or an earlier report is still waiting
//	other, above the watermark   report; pass with the watermark as its ACK
func buildProgram(indexes, states, reports *ebpf.Map) asm.Instructions {
	clearMark := asm.Instructions{asm.Mov.Imm(asm.R0, 0), asm.StoreMem(asm.R1, contextMark, asm.R0, asm.Word)}
	dropIPv6Fragment := asm.Instructions{asm.JEq.Imm(asm.R0, unix.IPPROTO_FRAGMENT, "drop")}
	return slices.Concat(clearMark, emitNetworkParser(nil, dropIPv6Fragment), emitTCPParser(), emitFlowLookup(indexes, states), emitDecision(), emitClamp(), emitSentRecord(), emitExits(reports))
}

func emitStackAddress(register asm.Register, offset int32) asm.Instructions {
	return asm.Instructions{asm.Mov.Reg(register, asm.RFP), asm.Add.Imm(register, offset)}
}

// emitFieldLoad loads a field of the TCP header in host byte order.
func emitFieldLoad(register asm.Register, offset int16, size asm.Size) asm.Instructions {
	return asm.Instructions{asm.LoadMem(register, asm.RFP, stackTCP+offset, size), asm.HostTo(asm.BE, register, size)}
}

// emitFlagJump jumps to label if the segment has any of flags. It loads them all into R0.
func emitFlagJump(flags rawtcp.Flags, label string) asm.Instructions {
	return asm.Instructions{asm.LoadMem(asm.R0, asm.RFP, stackTCP+tcpFlags, asm.Byte), asm.JSet.Imm(asm.R0, int32(flags), label)}
}

// emitFrameLoad copies R4 bytes from offset R2 of the frame to the stack.
func emitFrameLoad(stackOffset int32, failureLabel string) asm.Instructions {
	return append(emitStackAddress(asm.R3, stackOffset),
		asm.Mov.Reg(asm.R1, contextRegister), asm.FnSkbLoadBytes.Call(), asm.JNE.Imm(asm.R0, 0, failureLabel))
}

func emitStackCopy(destination, source, size int16) (instructions asm.Instructions) {
	for offset := int16(0); offset < size; offset += 4 {
		instructions = append(instructions,
			asm.LoadMem(asm.R0, asm.RFP, source+offset, asm.Word), asm.StoreMem(asm.RFP, destination+offset, asm.R0, asm.Word))
	}
	return instructions
}

func emitKeyCall(function asm.BuiltinFunc, indexes *ebpf.Map) asm.Instructions {
	return append(emitStackAddress(asm.R2, stackKey), asm.LoadMapPtr(asm.R1, indexes.FD()), function.Call())
}

func emitBlock(label string, parts ...asm.Instructions) asm.Instructions {
	block := slices.Concat(parts...)
	block[0] = block[0].WithSymbol(label)
	return block
}

func encodeEtherType(etherType uint16) int32 {
	return int32(binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, etherType)))
}

// emitNetworkParser fills stackPacket, the key's addresses and tcpOffsetRegister. It runs checkIPv4 for
// each TCP packet of IPv4, and checkIPv6 for each packet of IPv6, which must keep the next header in R0.
func emitNetworkParser(checkIPv4, checkIPv6 asm.Instructions) asm.Instructions {
	entry := asm.Instructions{asm.Mov.Reg(contextRegister, asm.R1), asm.Mov.Imm(asm.R0, 0)}
	for offset := int16(stackKey); offset < 0; offset += 8 {
		entry = append(entry, asm.StoreMem(asm.RFP, offset, asm.R0, asm.DWord))
	}
	return slices.Concat(entry,
		asm.Instructions{
			asm.LoadMem(asm.R4, contextRegister, contextLength, asm.Word),
			asm.JLE.Imm(asm.R4, ethernetSize, "pass"),
			asm.Sub.Imm(asm.R4, ethernetSize),
			asm.JLE.Imm(asm.R4, rawtcp.MaxHeaderSize, "load_packet"),
			asm.Mov.Imm(asm.R4, rawtcp.MaxHeaderSize),
			asm.Mov.Imm(asm.R2, ethernetSize).WithSymbol("load_packet"),
		},
		emitFrameLoad(stackPacket, "drop"),
		asm.Instructions{
			asm.LoadMem(asm.R0, contextRegister, contextProtocol, asm.Word),
			asm.JEq.Imm(asm.R0, encodeEtherType(unix.ETH_P_IPV6), "ipv6"),
			asm.JNE.Imm(asm.R0, encodeEtherType(unix.ETH_P_IP), "pass"),
			asm.LoadMem(asm.R0, asm.RFP, stackPacket+9, asm.Byte),
			asm.JNE.Imm(asm.R0, unix.IPPROTO_TCP, "pass"),
		},
		checkIPv4,
		asm.Instructions{
			// The kernel echoes some IP options of a SYN, so the length varies.
			asm.LoadMem(tcpOffsetRegister, asm.RFP, stackPacket, asm.Byte),
			asm.And.Imm(tcpOffsetRegister, 0xf),
			asm.LSh.Imm(tcpOffsetRegister, 2),
			asm.Add.Imm(tcpOffsetRegister, ethernetSize),
			asm.StoreImm(asm.RFP, stackKey+10, 0xffff, asm.Half),
			asm.StoreImm(asm.RFP, stackKey+26, 0xffff, asm.Half),
		},
		emitStackCopy(stackKey+12, stackPacket+12, 4),
		emitStackCopy(stackKey+28, stackPacket+16, 4),
		asm.Instructions{
			asm.Ja.Label("tcp"),
			asm.LoadMem(asm.R0, asm.RFP, stackPacket+6, asm.Byte).WithSymbol("ipv6"),
		},
		checkIPv6,
		asm.Instructions{
			asm.JNE.Imm(asm.R0, unix.IPPROTO_TCP, "pass"),
			asm.Mov.Imm(tcpOffsetRegister, ethernetSize+40),
		},
		emitStackCopy(stackKey, stackPacket+8, 32))
}

// emitTCPParser fills stackTCP and the key's ports.
func emitTCPParser() asm.Instructions {
	return emitBlock("tcp",
		asm.Instructions{asm.Mov.Reg(asm.R2, tcpOffsetRegister), asm.Mov.Imm(asm.R4, tcpOptions)},
		emitFrameLoad(stackTCP, "drop"),
		emitStackCopy(stackKey+32, stackTCP, 4),
		emitFlagJump(rawtcp.ACK|rawtcp.RST, "lookup"),
		asm.Instructions{asm.Ja.Label("pass")})
}

// emitStateLookup sets stateRegister, or jumps to unknownLabel.
func emitStateLookup(indexes, states *ebpf.Map, unknownLabel string) asm.Instructions {
	return append(emitKeyCall(asm.FnMapLookupElem, indexes),
		asm.JEq.Imm(asm.R0, 0, unknownLabel),
		asm.Mov.Reg(asm.R2, asm.R0),
		asm.LoadMapPtr(asm.R1, states.FD()),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "drop"),
		asm.Mov.Reg(stateRegister, asm.R0))
}

// emitFlowLookup sets stateRegister, and handles SYNs and unknown flows.
func emitFlowLookup(indexes, states *ebpf.Map) asm.Instructions {
	return emitBlock("lookup",
		emitStateLookup(indexes, states, "unknown"),
		emitFlagJump(rawtcp.SYN, "known_syn"),
		asm.Instructions{asm.LoadMem(asm.R1, stateRegister, stateDroppedFlags, asm.Word), asm.JSet.Reg(asm.R0, asm.R1, "drop")},
		emitFlagJump(rawtcp.ACK, "decide"),
		asm.Instructions{asm.Ja.Label("pass")},

		emitBlock("known_syn", emitFieldLoad(asm.R1, tcpSequence, asm.Word)),
		asm.Instructions{
			asm.Add.Imm32(asm.R1, 1),
			asm.LoadMem(asm.R2, stateRegister, stateFirstSendSequence, asm.Word),
			asm.JEq.Reg32(asm.R1, asm.R2, "pass"),
		},
		emitKeyCall(asm.FnMapDeleteElem, indexes),
		asm.Instructions{asm.Mov.Imm(verdictRegister, verdictPass), asm.Ja.Label("report")},

		emitBlock("unknown", emitFlagJump(rawtcp.SYN, "pass")),
		emitFlagJump(rawtcp.RST, "unknown_reset"),
		asm.Instructions{
			asm.Mov.Imm(verdictRegister, verdictDrop),
			asm.Ja.Label("report"),
			asm.And.Imm(asm.R0, int32(rawtcp.ACK)).WithSymbol("unknown_reset"),
			asm.JEq.Imm(asm.R0, 0, "pass"),
			asm.LoadMem(asm.R0, asm.RFP, stackTCP+tcpSequence, asm.Word),
			asm.JEq.Imm(asm.R0, 0, "pass"),
			asm.Ja.Label("drop"),
		})
}

// emitPayloadSize loads the size of the TCP payload. It overwrites R0.
func emitPayloadSize(register asm.Register) asm.Instructions {
	return asm.Instructions{
		asm.LoadMem(asm.R0, asm.RFP, stackTCP+tcpDataOffset, asm.Byte),
		asm.RSh.Imm(asm.R0, 4),
		asm.LSh.Imm(asm.R0, 2),
		asm.LoadMem(register, contextRegister, contextLength, asm.Word),
		asm.Sub.Reg32(register, tcpOffsetRegister),
		asm.Sub.Reg32(register, asm.R0),
	}
}

// emitDecision compares the ACK with the watermark. It enters "clamp" with the
// excess in R1 and the watermark in R2. Up to "report", verdictRegister is 1 for
// a clamped segment and 0 for an unchanged one.
func emitDecision() asm.Instructions {
	return emitBlock("decide",
		emitFieldLoad(asm.R1, tcpAck, asm.Word),
		asm.Instructions{
			asm.Mov.Imm(verdictRegister, 0),
			asm.LoadMem(asm.R2, stateRegister, stateWatermark, asm.Word),
			asm.Sub.Reg32(asm.R1, asm.R2),
		},
		emitFlagJump(rawtcp.FIN|rawtcp.RST, "not_pure"),
		emitPayloadSize(asm.R3),
		asm.Instructions{
			asm.JNE.Imm32(asm.R3, 0, "not_pure"),
			asm.JSGT.Imm32(asm.R1, 0, "hold"),
			// A window update must not overtake an ACK with an older window.
			asm.LoadMem(asm.R0, contextRegister, contextPriority, asm.Word),
			asm.JEq.Imm(asm.R0, releasedPriority, "record"),
			asm.LoadMem(asm.R3, stateRegister, stateReportedSerial, asm.Word),
			asm.LoadMem(asm.R4, stateRegister, stateReleasedSerial, asm.Word),
			asm.JEq.Reg(asm.R3, asm.R4, "record"),
			asm.Mov.Imm(verdictRegister, verdictDrop).WithSymbol("hold"),
			asm.Ja.Label("number_report"),
			asm.JSLE.Imm32(asm.R1, 0, "record").WithSymbol("not_pure"),
		})
}

// emitClamp lowers the ACK to the watermark, and widens the window by as much,
// so that its right edge stays.
func emitClamp() asm.Instructions {
	const newAck, newWindow = stackScratch, stackScratch + 4
	return emitBlock("clamp",
		asm.Instructions{
			asm.Mov.Imm(verdictRegister, 1),
			asm.HostTo(asm.BE, asm.R2, asm.Word),
			asm.StoreMem(asm.RFP, newAck, asm.R2, asm.Word),
			asm.LoadMem(asm.R0, stateRegister, stateWindowScale, asm.Word),
			asm.RSh.Reg32(asm.R1, asm.R0),
		},
		emitFieldLoad(asm.R2, tcpWindow, asm.Half),
		asm.Instructions{
			asm.Add.Reg32(asm.R2, asm.R1),
			asm.JLE.Imm32(asm.R2, math.MaxUint16, "store_window"),
			asm.Mov.Imm(asm.R2, math.MaxUint16),
			asm.HostTo(asm.BE, asm.R2, asm.Half).WithSymbol("store_window"),
			asm.StoreMem(asm.RFP, newWindow, asm.R2, asm.Half),
		},
		emitFieldStore(tcpAck, newAck, asm.Word),
		emitFieldStore(tcpWindow, newWindow, asm.Half),
		emitStackCopy(stackTCP+tcpAck, newAck, 4))
}

// emitFieldStore replaces a field of the frame's TCP header with the value at
// stackOffset, and updates the checksum.
func emitFieldStore(field, stackOffset int16, size asm.Size) asm.Instructions {
	emitCall := func(function asm.BuiltinFunc, offset int16) asm.Instructions {
		return asm.Instructions{
			asm.Mov.Reg(asm.R1, contextRegister), asm.Mov.Reg(asm.R2, tcpOffsetRegister), asm.Add.Imm(asm.R2, int32(offset)),
			function.Call(), asm.JNE.Imm(asm.R0, 0, "drop"),
		}
	}
	return slices.Concat(
		asm.Instructions{asm.LoadMem(asm.R3, asm.RFP, stackTCP+field, size), asm.LoadMem(asm.R4, asm.RFP, stackOffset, size), asm.Mov.Imm(asm.R5, int32(size.Sizeof()))},
		emitCall(asm.FnL4CsumReplace, tcpChecksum),
		emitStackAddress(asm.R3, int32(stackOffset)),
		asm.Instructions{asm.Mov.Imm(asm.R4, int32(size.Sizeof())), asm.Mov.Imm(asm.R5, 0)},
		emitCall(asm.FnSkbStoreBytes, field))
}

// emitMaximumStore stores R1 in a field of the state if it is after that
// field's value, and continues at nextLabel.
func emitMaximumStore(field int16, nextLabel string) asm.Instructions {
	return asm.Instructions{
		asm.LoadMem(asm.R0, stateRegister, field, asm.Word),
		asm.Sub.Reg32(asm.R0, asm.R1),
		asm.JSGE.Imm32(asm.R0, 0, nextLabel),
		asm.StoreMem(stateRegister, field, asm.R1, asm.Word),
	}
}

// emitSentRecord notes what a released ACK must be consistent with.
func emitSentRecord() asm.Instructions {
	// Linux puts two no-op options and the timestamp option first.
	timestampPrefix := int32(binary.NativeEndian.Uint32([]byte{1, 1, 8, 10}))
	return emitBlock("record",
		emitFieldLoad(asm.R1, tcpAck, asm.Word),
		emitMaximumStore(stateSentAck, "record_end"),
		asm.Instructions{
			// A released ACK runs concurrently with the socket's own segments.
			asm.LoadMem(asm.R0, contextRegister, contextPriority, asm.Word).WithSymbol("record_end"),
			asm.JEq.Imm(asm.R0, releasedPriority, "recorded"),
		},
		emitFieldLoad(asm.R1, tcpSequence, asm.Word),
		emitPayloadSize(asm.R2),
		asm.Instructions{
			asm.Add.Reg32(asm.R1, asm.R2),
			asm.LoadMem(asm.R0, asm.RFP, stackTCP+tcpFlags, asm.Byte),
			asm.And.Imm(asm.R0, int32(rawtcp.FIN)),
			asm.Add.Reg32(asm.R1, asm.R0),
		},
		emitMaximumStore(stateSentEnd, "record_timestamp"),
		asm.Instructions{asm.Mov.Reg(asm.R2, tcpOffsetRegister).WithSymbol("record_timestamp"), asm.Add.Imm(asm.R2, tcpOptions), asm.Mov.Imm(asm.R4, 8)},
		emitFrameLoad(stackScratch, "recorded"),
		asm.Instructions{
			asm.LoadMem(asm.R0, asm.RFP, stackScratch, asm.Word),
			asm.JNE.Imm32(asm.R0, timestampPrefix, "recorded"),
			asm.LoadMem(asm.R0, asm.RFP, stackScratch+4, asm.Word),
			asm.HostTo(asm.BE, asm.R0, asm.Word),
			asm.StoreMem(stateRegister, stateSentTimestamp, asm.R0, asm.Word),
			asm.JEq.Imm(verdictRegister, 0, "pass").WithSymbol("recorded"),
			asm.Mov.Imm(verdictRegister, verdictPass),
		})
}

// emitExits ends the program. A report that does not fit in the ring is a lost ACK.
func emitExits(reports *ebpf.Map) asm.Instructions {
	return emitBlock("number_report",
		asm.Instructions{
			asm.LoadMem(asm.R0, stateRegister, stateReportedSerial, asm.Word),
			asm.Add.Imm32(asm.R0, 1),
			asm.StoreMem(stateRegister, stateReportedSerial, asm.R0, asm.Word),
			asm.StoreMem(asm.RFP, stackReport, asm.R0, asm.Word),
		},
		emitBlock("report", emitStackAddress(asm.R2, stackReport)),
		asm.Instructions{
			asm.LoadMapPtr(asm.R1, reports.FD()),
			asm.Mov.Imm(asm.R3, reportSize),
			asm.Mov.Imm(asm.R4, 0),
			asm.FnRingbufOutput.Call(),
			asm.Mov.Reg(asm.R0, verdictRegister),
			asm.Return(),
		},
		emitVerdicts())
}

func emitVerdicts() asm.Instructions {
	return asm.Instructions{
		asm.Mov.Imm(asm.R0, verdictPass).WithSymbol("pass"),
		asm.Return(),
		asm.Mov.Imm(asm.R0, verdictDrop).WithSymbol("drop"),
		asm.Return(),
	}
}
