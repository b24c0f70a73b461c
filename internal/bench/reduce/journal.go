package reduce

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/decoy/standin/journal"
)

// The journal's commands for SFTP requests.
const (
	sftpCommandPrefix = "sftp "
	sftpUploadPrefix  = "sftp put "
)

// openLeg is a leg whose journal entries are being read.
type openLeg struct {
	history.Leg
	protocol string
	// uploadChannel carries the last of Uploads.
	uploadChannel uint32
}

// ReduceJournal adds all commands of the journal at path to the totals of host,
// and writes the selected legs to output.
func (r *Reducer) ReduceJournal(path string, host *history.Host, output *history.Writer[history.Leg]) error {
	legs := map[uint64]*openLeg{}
	finishLeg := func(number uint64) {
		if leg := legs[number]; r.isSelected(leg.Flow, leg.ConnectTime) {
			// Pipelined commands are journaled as they end. LastLines is keyed by the index of a command.
			if leg.LastLines == nil {
				slices.SortStableFunc(leg.Commands, func(a, b history.Command) int { return cmp.Compare(a.InputTime, b.InputTime) })
			}
			output.Append(&leg.Leg)
		}
		delete(legs, number)
	}
	err := journal.ReadFile(path, func(entry journal.Entry) {
		switch leg := legs[entry.Leg]; {
		case entry.Open != nil:
			legs[entry.Leg] = r.newLeg(entry.Open)
		case leg == nil:
		case entry.Exchange != nil:
			inputTime := r.getOffset(time.Unix(0, entry.Exchange.InputTime))
			if leg.addExchange(entry.Exchange, inputTime) && r.window.Contains(inputTime) {
				host.DecoyCommandCounts[leg.Tier]++
			}
		default:
			leg.CloseTime = r.getOffset(time.Unix(0, entry.CloseTime))
			finishLeg(entry.Leg)
		}
	})
	for number := range legs {
		finishLeg(number)
	}
	return err
}

func (r *Reducer) newLeg(open *journal.Open) *openLeg {
	return &openLeg{protocol: open.Protocol, Leg: history.Leg{
		Flow:        history.Flow{Source: open.Source, Target: open.Target},
		ConnectTime: r.getOffset(time.Unix(0, open.ConnectTime)),
		Number:      open.Number,
		Decoy:       open.Decoy,
		Tier:        open.Tier,
		OpenTime:    r.getOffset(time.Unix(0, open.Time)),
	}}
}

// addExchange records exchange and reports whether the workload format counts it
// as a command.
func (l *openLeg) addExchange(exchange *journal.Exchange, inputTime time.Duration) bool {
	if strings.HasPrefix(exchange.Command, sftpUploadPrefix) {
		l.Uploads, l.uploadChannel = append(l.Uploads, history.Upload{}), exchange.Channel
	}
	if len(l.Uploads) > 0 && exchange.Channel == l.uploadChannel && exchange.ServiceTime > 0 {
		upload := &l.Uploads[len(l.Uploads)-1]
		upload.Size += int64(exchange.InputSize)
		upload.ServiceTime, upload.Checksum = exchange.ServiceTime, cmp.Or(exchange.UploadChecksum, upload.Checksum)
	}
	if !exchange.IsCommand || strings.HasPrefix(exchange.Command, sftpCommandPrefix) {
		return false
	}
	command := history.Command{
		Text: exchange.Command, Output: joinReply(l.protocol, exchange.Reply), ExitStatus: exchange.ExitStatus, Columns: exchange.Columns,
		InputTime: inputTime, InjectedDelay: exchange.InjectedDelay,
	}
	if exchange.ServiceTime > 0 {
		command.ServiceTime = max(exchange.ServiceTime, history.TimeResolution)
	}
	if exchange.LineInputTime != 0 {
		l.addLastLine(exchange, inputTime)
	}
	l.Commands = append(l.Commands, command)
	return l.protocol != workload.SMTP || (exchange.Command != history.StartOfMail && exchange.Command != history.EndOfMail)
}

func (l *openLeg) addLastLine(script *journal.Exchange, inputTime time.Duration) {
	if l.LastLines == nil {
		l.LastLines = map[int]history.LastLine{}
	}
	l.LastLines[len(l.Commands)] = history.LastLine{
		InputTime:   inputTime + time.Duration(script.LineInputTime-script.InputTime),
		ServiceTime: time.Duration(max(script.LineOutputTime-script.LineInputTime, 0)),
	}
}

// joinReply returns the text values of a reply in the form of history.Exchange.Output.
func joinReply(protocol string, values []journal.Text) string {
	separator := "\n"
	if protocol == workload.SSH {
		// The kind of stdout is below that of stderr.
		slices.SortStableFunc(values, func(a, b journal.Text) int { return cmp.Compare(a.Kind, b.Kind) })
		separator = ""
	}
	var texts []string
	for _, value := range values {
		if len(value.Data) > 0 {
			texts = append(texts, string(value.Data))
		}
	}
	return strings.Join(texts, separator)
}
