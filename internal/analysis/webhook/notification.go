package webhook

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/capture/record"
)

// maxTextSize bounds a command or URL, which keeps a request within the limits of common receivers.
const maxTextSize = 8192

// notification is one element of a request's "events".
type notification struct {
	// ID is the same if a notification is delivered again.
	ID          string           `json:"id"`
	Type        string           `json:"type"`
	Time        time.Time        `json:"time"`
	Session     record.SessionID `json:"session,omitzero"`
	Protocol    string           `json:"protocol,omitempty"`
	Source      netip.AddrPort   `json:"source,omitzero"`
	Target      netip.AddrPort   `json:"target,omitzero"`
	Rule        string           `json:"rule,omitempty"`
	Command     string           `json:"command,omitempty"`
	URL         string           `json:"url,omitempty"`
	IsTruncated bool             `json:"truncated,omitempty"`
	RetractedID string           `json:"retracted_id,omitempty"`
}

func newNotification(item index.FeedItem, notificationType, id string) notification {
	return notification{
		ID: id, Type: notificationType, Time: item.Time, Session: item.SessionID,
		Protocol: item.Session.Protocol, Source: item.Session.Source, Target: item.Session.Target,
	}
}

func newRuleNotification(item index.FeedItem, notificationType, rule, command string) notification {
	created := newNotification(item, notificationType, fmt.Sprintf("%s-%d", item.SessionID, item.Sequence))
	if item.Epoch > 0 { // A takeover reuses the sequence numbers of the records that it voids.
		created.ID += fmt.Sprintf("-%d", item.Epoch)
	}
	created.Rule, created.Command, created.IsTruncated = rule, command[:min(len(command), maxTextSize)], len(command) > maxTextSize
	return created
}

func newRetraction(escalation notification) notification {
	escalation.Type, escalation.ID, escalation.RetractedID = "retraction", "retraction-"+escalation.ID, escalation.ID
	return escalation
}

func newDownload(item index.FeedItem, url string, hash uint64) notification {
	created := newNotification(item, "url", fmt.Sprintf("url-%016x", hash))
	created.URL, created.IsTruncated = url[:min(len(url), maxTextSize)], len(url) > maxTextSize
	return created
}

// defanger keeps a chat service from fetching an attacker's URL, which would reveal the
// honeynet, and from reading the text as a mention or as markup.
var defanger = strings.NewReplacer("://", "[://]", ".", "[.]", "@", "[@]", "`", "'", "&", "&amp;", "<", "&lt;", ">", "&gt;")

var titlesByType = map[string]string{"url": "New URL", "escalation": "Escalation", "alert": "Alert", "tag": "Tag", "retraction": "Retraction"}

// formatText returns one line of Markdown for each notification.
func formatText(batch []notification) string {
	var lines []string
	for _, current := range batch {
		quoted := defanger.Replace(fmt.Sprintf("%.120s", sanitize.Escape(cmp.Or(current.URL, current.Command, current.Rule))))
		title := titlesByType[current.Type]
		if current.Type == "alert" || current.Type == "tag" {
			title += " `" + defanger.Replace(fmt.Sprintf("%.60s", sanitize.Escape(current.Rule))) + "`"
		}
		lines = append(lines, fmt.Sprintf("%s in %s session %s: `%s`", title, current.Protocol, current.Session, quoted))
	}
	return strings.Join(lines, "\n")
}
