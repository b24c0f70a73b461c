package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/protocol/event"
)

// DescribeEvent returns a sentence that may hold attackers' text. It is empty
// for an event that people do not need to see.
func DescribeEvent(details event.Event) string {
	switch details := details.(type) {
	case event.Connect:
		return fmt.Sprintf("%s connection from %s to %s (persona %s, proxy %s)", details.Protocol, details.Source, details.Target, details.Persona, details.Proxy)
	case event.Client:
		return describeClient(details)
	case event.Login:
		outcome := "rejected"
		if details.Success {
			outcome = "accepted"
		}
		return fmt.Sprintf("login %s: %s%s (%s)", outcome, quoteUser(details.User), addPrefix(" / ", details.Credential), details.Method)
	case event.Refusal:
		return "refused " + details.Request + addPrefix(": ", details.Detail)
	case event.Attach:
		return fmt.Sprintf("attached to %s decoy %s", details.Tier, details.Decoy)
	case event.Restore:
		return "restored the visit's archive on decoy " + details.Decoy
	case event.HandoffBegin:
		return "escalated by rule " + details.Rule
	case event.RuleMatch:
		if details.Outcome == event.RuleSuppressed {
			return "not escalated for " + details.Rule
		}
		return string(details.Outcome) + " by rule " + details.Rule
	case event.Commit:
		return fmt.Sprintf("%s committed to %s decoy %s (epoch %d, verified exchanges: %d)", details.Cause, details.Tier, details.Decoy, details.Epoch, details.VerifiedCount)
	case event.HandoffAbort:
		return "handoff aborted: " + details.Cause + addPrefix(" on: ", details.Command)
	case event.Divergence:
		return "follower " + details.Decoy + " diverged" + addPrefix(" on: ", details.Command)
	case event.Vote:
		return describeVote(details)
	case event.Egress:
		return describeEgress(details)
	case event.Activity:
		return describeActivity(details)
	case event.ForwardedData:
		return fmt.Sprintf("sent %d bytes for %s", len(details.Data), details.Destination)
	case event.Close:
		return "closed: " + details.Reason
	case event.Migration:
		return fmt.Sprintf("moved from %s to %s", details.From, details.To)
	case event.ProxyLoss:
		return fmt.Sprintf("the sessions that %s had before %s have ended", details.Proxy, details.Before.UTC().Format(time.DateTime))
	case event.Discard:
		if details.RefusedCommand != (event.CommandID{}) {
			return "discarded a full decoy's run of the refused command"
		}
		return "discarded full decoy " + details.Decoy
	case event.Retraction:
		text := details.Command
		if details.Event != nil {
			text = DescribeEvent(details.Event)
		} else if details.IsUpload {
			text = "upload"
		}
		return addPrefix("retracted: ", text)
	case event.Splice:
		return "packet splice started"
	case event.HandoffReply, event.Secret, event.ChannelSetup, event.Plaintext, event.Command, event.Message:
		return ""
	default:
		return fmt.Sprintf("%s %+v", details.EventName(), details)
	}
}

// DescribeFile returns a sentence that holds attackers' text.
func DescribeFile(file upload.File) string {
	verb := "uploaded"
	if file.Partial {
		verb = "partly uploaded"
	}
	return fmt.Sprintf("%s %s by %s: %d bytes, SHA-256 %s", verb, file.Name, file.Method, file.Size, file.SHA256)
}

func describeClient(client event.Client) string {
	var properties []string
	for _, name := range slices.Sorted(maps.Keys(client.Properties)) {
		if value := client.Properties[name]; name == "version" && !client.HasClientNames {
			properties = slices.Insert(properties, 0, value)
		} else if !isSSHList(name, client) {
			properties = append(properties, name+" "+value)
		}
	}
	return "client " + strings.Join(properties, ", ")
}

// isSSHList reports whether a property lists algorithms, which the HASSH summarizes.
func isSSHList(name string, client event.Client) bool {
	return client.GetProxyProperty("hassh") != "" && (strings.HasSuffix(name, "_algorithms") || name == "languages")
}

// quoteUser keeps a name apart from the credential that follows it.
func quoteUser(name string) string {
	if !strings.ContainsAny(name, ` "`) {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

func describeEgress(attempt event.Egress) string {
	text := fmt.Sprintf("egress %s: %s to %s%s", attempt.Action, attempt.Protocol, attempt.Destination, addPrefix(", ", attempt.Detail))
	if attempt.SuppressedCount > 0 {
		text += fmt.Sprintf(" (and %d earlier attempts)", attempt.SuppressedCount)
	}
	return text
}

func describeVote(vote event.Vote) string {
	var ballots []string
	for _, ballot := range vote.Ballots {
		ballots = append(ballots, cmp.Or(ballot.Decoy, "unopened voter")+" "+ballot.Verdict+addPrefix(" by rule ", ballot.Rule))
	}
	outcome := "vote won by "
	if vote.Fallback {
		outcome = "vote fell back to "
	}
	return outcome + vote.Winner + " (" + strings.Join(ballots, ", ") + ")"
}

func addPrefix(prefix, optionalText string) string {
	if optionalText == "" {
		return ""
	}
	return prefix + optionalText
}
