package view

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func newReportFilter(ids ...record.SessionID) record.Filter {
	return record.Filter{Sessions: ids, BySubject: true, Types: []record.Type{record.Event}}
}

// ReadAgentEvents calls visit for the events that decoys have reported about the session.
func (s Session) ReadAgentEvents(ctx context.Context, visit func(record.Record, event.Event) error) error {
	return s.Log.Read(ctx, newReportFilter(s.ID), func(entry reader.Entry) error {
		details, _ := entry.DecodeEvent() // An agent logs only valid events.
		if s.IsHidden != nil && s.IsHidden(details) {
			return nil
		}
		return visit(entry.Record, details)
	})
}

func describeActivity(activity event.Activity) string {
	switch details := activity.(type) {
	case event.Program:
		return describeProgram(details)
	case event.FileChange:
		verb := "wrote"
		if details.IsDeleted {
			verb = "wrote and deleted"
		}
		return fmt.Sprintf("%s %s: %d bytes, mode %s, %s", verb, details.Path, details.Size, details.Mode,
			cmp.Or(addPrefix("SHA-256 ", details.SHA256), "no content because "+details.Omission))
	case event.ActivityLoss:
		return fmt.Sprintf("%d programs and %d files were not recorded, because of a limit", details.ProgramCount, details.FileCount)
	default:
		return ""
	}
}

func describeProgram(program event.Program) string {
	words := []string{"ran", program.Path, "in", program.Directory + ":"}
	for _, argument := range program.Arguments {
		words = append(words, cmp.Or(quoteUser(argument), `""`))
	}
	if program.IsTruncated {
		words = append(words, "(truncated)")
	}
	return strings.Join(words, " ")
}
