package upload

import (
	"bytes"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/smtp"
)

const mailName = "message.eml"

// mailDecoder takes each message as a file, without the framing of DATA or BDAT.
type mailDecoder struct {
	extractor   *Extractor
	current     *content
	attachments attachmentDecoder
	// isChunked and isLastChunk describe the latest command.
	isChunked, isLastChunk bool
	isInsideLine           bool
	// isAfterDot is true while the line may be the terminator: a dot and
	// returnCount carriage returns, which are withheld.
	isAfterDot  bool
	returnCount int
}

func (d *mailDecoder) addInput(input protocol.Message) {
	if input.Kind == smtp.KindCommand {
		verb, arguments := smtp.SplitCommand(input.Data)
		size, isLast, isValid := smtp.ParseChunkArguments(arguments)
		d.isChunked, d.isLastChunk = verb == "BDAT" && isValid, isLast
		if verb != "NOOP" && (!d.isChunked || isLast && size == 0) {
			d.finishFile(d.isChunked)
		}
	}
	if input.Kind != smtp.KindBody {
		return
	}
	if d.current == nil {
		d.current = d.extractor.newContent(MethodMail, mailName)
		d.attachments.extractor = d.extractor
	}
	if d.isChunked {
		d.appendData(input.Data)
	} else {
		d.removeDotStuffing(input.Data)
	}
	if input.Has(protocol.Submit) && (!d.isChunked || d.isLastChunk) {
		d.finishFile(true)
	}
}

func (d *mailDecoder) removeDotStuffing(data []byte) {
	for len(data) > 0 {
		size := 1
		switch {
		case !d.isInsideLine && data[0] == '.':
			d.isInsideLine, d.isAfterDot = true, true
		case d.isAfterDot && data[0] == '\r':
			d.returnCount++
		case d.isAfterDot && data[0] == '\n':
			return
		default:
			for ; d.returnCount > 0; d.returnCount-- {
				d.appendData([]byte("\r"))
			}
			if size = bytes.Index(data, []byte("\n.")) + 1; size == 0 {
				size = len(data)
			}
			d.appendData(data[:size])
			d.isInsideLine, d.isAfterDot = data[size-1] != '\n', false
		}
		data = data[size:]
	}
}

func (d *mailDecoder) appendData(data []byte) {
	d.current.appendData(data)
	d.attachments.addData(data)
}

func (d *mailDecoder) finishFile(isComplete bool) {
	d.attachments.finishMessage(isComplete)
	d.current.finishUpload(isComplete)
	*d = mailDecoder{extractor: d.extractor}
}

func (d *mailDecoder) interrupt() { d.finishFile(false) }
