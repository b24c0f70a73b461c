package shell

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/decoy/statedelta/script"
	"decoysplice/internal/protocol"
)

// streamedSize is the size from which changes are committed and reported although no output has shown them.
const streamedSize = 512 << 10

// stateOutput is a delta, or the reply to a state input. It belongs to no channel, and needs no credit.
type stateOutput struct {
	protocol.Message
	// index counts the session's outputs that precede it.
	index int
}

func (s *session) queueStateOutput(message protocol.Message, index int) {
	if count := len(s.stateOutputs); count > 0 {
		index = max(index, s.stateOutputs[count-1].index)
	}
	s.stateOutputs, s.stateOutputSize = append(s.stateOutputs, stateOutput{message, index}), s.stateOutputSize+message.Size()
}

// takeStateOutput moves the oldest state output to ready, unless an output precedes it.
func (s *session) takeStateOutput() (isTaken bool) {
	if len(s.stateOutputs) == 0 || s.stateOutputs[0].index > s.readCount {
		return false
	}
	wasFull, message := s.isOutputFull(), s.stateOutputs[0].Message
	s.stateOutputs[0] = stateOutput{}
	s.stateOutputs, s.stateOutputSize = s.stateOutputs[1:], s.stateOutputSize-message.Size()
	s.ready.pushMessage(message)
	if wasFull && !s.isOutputFull() {
		s.advance(nil)
	}
	return true
}

// reportChanges queues the committed changes before the output at index.
func (s *session) reportChanges(index int) {
	files := s.system.FileSystem
	for operations := files.TakeOperations(); len(operations) > 0; {
		var delta protocol.Message
		delta, operations = s.encodeDelta(operations, s.newRenderer())
		delta.Flags |= s.deltaFlags
		s.setQuota(s.remainingBytes - int64(len(delta.Data)))
		s.queueStateOutput(delta, index)
	}
	for _, number := range slices.Sorted(maps.Keys(s.channels)) {
		if operation, hasChanged := s.channels[number].reportDirectory(); hasChanged {
			delta, _ := s.encodeDelta([]statedelta.Operation{operation}, nil)
			delta.Flags |= protocol.Immediate | s.deltaFlags&protocol.Unsupported
			s.queueStateOutput(delta, index)
		}
	}
	if s.deltaFlags &^= protocol.Unsupported; !files.HasUncommittedOperations() {
		s.deltaFlags = 0
	}
}

// reportDirectory returns the working directory of a shell that waits for a command, if that has changed.
func (c *channel) reportDirectory() (operation statedelta.Operation, hasChanged bool) {
	if c.process == nil || !c.process.SurvivesRefusal() || c.command.IsRunning() {
		return operation, false
	}
	path := c.process.Directory.GetPath()
	if c.process.Directory.IsRemoved() || len(path.Fields) > 0 || path.Len() > statedelta.PathSizeLimit {
		path.Data = ""
	}
	hasChanged, c.reportedDirectory = path.Data != c.reportedDirectory, path.Data
	return statedelta.Operation{Kind: statedelta.ReportDirectory, Path: path.Data, Channel: c.number}, hasChanged
}

// newRenderer returns nil unless an external machine may need the deltas.
func (s *session) newRenderer() *script.Builder {
	if !s.system.Binding.HasExternalMachines {
		return nil
	}
	return &script.Builder{User: s.system.Binding.Login.User, UID: uint32(s.system.Account.UID), GID: uint32(s.system.Account.GID)}
}

// setQuota leaves space for the renderings of the operations that the file system has yet to report.
func (s *session) setQuota(remainingBytes int64) {
	if s.remainingBytes = remainingBytes; s.system.Binding.HasExternalMachines {
		remainingBytes /= script.SizeFactor
	}
	s.system.FileSystem.SetQuota(remainingBytes)
}

// encodeDelta returns the message for as many of operations as fit in one, and the others. renderer may be nil.
func (s *session) encodeDelta(operations []statedelta.Operation, renderer *script.Builder) (delta protocol.Message, rest []statedelta.Operation) {
	sizeLimit := protocol.MaxDataSize - 2*statedelta.InlineSizeLimit // The last operation may exceed it.
	if renderer != nil {
		sizeLimit -= script.SizeFactor * statedelta.InlineSizeLimit
	}
	var encoded []byte
	var included []statedelta.Operation
	var payloads [][]byte
	payloadSize := 0
	for len(operations) > 0 && len(included) < statedelta.OperationCountLimit && len(encoded)+payloadSize < sizeLimit {
		operation := operations[0]
		if operation.Kind == statedelta.WritePayload {
			size := min(len(operation.Data), sizeLimit-len(encoded)-payloadSize)
			payloads, payloadSize, operation.Length = append(payloads, operation.Data[:size]), payloadSize+size, int64(size)
			operations[0].Data, operations[0].Offset = operation.Data[size:], operation.Offset+operation.Length
		}
		if operation.Kind != statedelta.WritePayload || len(operations[0].Data) == 0 {
			operations = operations[1:]
		}
		var err error
		if encoded, err = statedelta.Append(encoded, operation); err != nil {
			panic(err) // vfs refuses a change that has no encoding.
		}
		if included = append(included, operation); renderer != nil {
			sizeLimit -= renderer.Add(operation)
		}
	}
	if renderer != nil {
		encoded = renderer.Finish().Prepend(encoded)
	}
	delta = protocol.NewDelta(protocol.Delta{Operations: encoded})
	if !s.system.Binding.OmitsPayloads {
		delta.Data = slices.Concat(append([][]byte{delta.Data}, payloads...)...)
	}
	protocol.SetFingerprint(&delta, computeFingerprint(included))
	return delta, operations
}

// computeFingerprint covers the contents through their checksums, which volatile ones lack.
func computeFingerprint(operations []statedelta.Operation) uint64 {
	replacedPaths := map[string]bool{}
	hash := fnv.New64a()
	for _, o := range operations {
		replacedPaths[o.Path] = replacedPaths[o.Path] || o.Kind == statedelta.Replace
		if replacedPaths[o.Path] || o.Comparison != statedelta.CompareChecksum {
			o.Checksum = 0
		}
		if o.Kind != statedelta.Write && o.Kind != statedelta.Replace {
			fmt.Fprintln(hash, o.Kind, o.Path, o.Source, o.User, o.Mode, o.UID, o.Checksum)
		}
	}
	return hash.Sum64()
}
