package upload

import (
	"maps"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// maxOpenFileCount bounds the files that one SFTP channel has open or is opening.
const maxOpenFileCount = 1024

type sftpDecoder struct {
	extractor      *Extractor
	filesByRequest map[uint32]*content
	filesByHandle  map[string]*content
}

func newSFTPDecoder(extractor *Extractor) *sftpDecoder {
	return &sftpDecoder{extractor: extractor, filesByRequest: map[uint32]*content{}, filesByHandle: map[string]*content{}}
}

func (d *sftpDecoder) addInput(input protocol.Message) {
	operation := shell.ParseSFTPOperation(input.Data)
	hasCapacity := len(d.filesByRequest)+len(d.filesByHandle) < maxOpenFileCount
	file := d.filesByHandle[operation.Handle]
	switch {
	case operation.Action == shell.SFTPOpen && hasCapacity:
		d.filesByRequest[operation.RequestID] = d.extractor.newContent(MethodSFTP, operation.Path)
	case operation.Action == shell.SFTPWrite && (file != nil || hasCapacity):
		if file == nil {
			// A client can predict a handle, and write before the open is answered.
			file = d.extractor.newContent(MethodSFTP, "")
			d.filesByHandle[operation.Handle] = file
		}
		file.writeAt(operation.Data, operation.Offset)
	case operation.Action == shell.SFTPClose:
		file.finishUpload(true)
		delete(d.filesByHandle, operation.Handle)
	}
}

func (d *sftpDecoder) addOutput(output protocol.Message) {
	operation := shell.ParseSFTPOperation(output.Data)
	opened := d.filesByRequest[operation.RequestID]
	if opened == nil || operation.Action == shell.SFTPOther {
		return
	}
	delete(d.filesByRequest, operation.RequestID)
	if operation.Action != shell.SFTPOpened {
		return
	}
	if written := d.filesByHandle[operation.Handle]; written != nil {
		written.file.Name = opened.file.Name
	} else {
		d.filesByHandle[operation.Handle] = opened
	}
}

func (d *sftpDecoder) interrupt() {
	for _, handle := range slices.Sorted(maps.Keys(d.filesByHandle)) {
		d.filesByHandle[handle].finishUpload(false)
	}
}

// sftpStreamDecoder is an sftpDecoder for a channel whose messages are not whole packets.
type sftpStreamDecoder struct {
	*sftpDecoder
	framer shell.SFTPFramer
	err    error
}

func (d *sftpStreamDecoder) addInput(input protocol.Message) {
	for data := input.Data; len(data) > 0 && input.Kind == shell.KindData && d.err == nil; {
		var packet []byte
		if packet, data, d.err = d.framer.CutPacket(data); packet != nil {
			d.sftpDecoder.addInput(protocol.Message{Data: packet})
		}
	}
}

// addOutput only names files. It frames each message by itself, because long ones may be omitted.
func (d *sftpStreamDecoder) addOutput(output protocol.Message) {
	var framer shell.SFTPFramer
	for packet, rest, _ := framer.CutPacket(output.Data); packet != nil; packet, rest, _ = framer.CutPacket(rest) {
		d.sftpDecoder.addOutput(protocol.Message{Data: packet})
	}
}
