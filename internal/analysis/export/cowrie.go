package export

import (
	"fmt"
	"io"
	"maps"
	"strconv"
	"strings"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/shell"
)

// timestampLayout is that of Cowrie, and valid in STIX.
const timestampLayout = "2006-01-02T15:04:05.000000Z"

type jsonObject = map[string]any

// WriteCowrieEvent writes item as one line of Cowrie's JSON log. What Cowrie has
// no event for gets an eventid that starts with "decoysplice.". Key material is
// never written.
func WriteCowrieEvent(output io.Writer, item index.FeedItem) error {
	for _, fields := range convertItem(item) {
		if err := writeCowrieFields(output, item, fields); err != nil {
			return err
		}
	}
	return nil
}

func convertItem(item index.FeedItem) []jsonObject {
	var fields jsonObject
	switch {
	case item.File != nil:
		fields = jsonObject{
			"eventid": "cowrie.session.file_upload", "message": view.DescribeFile(*item.File), "filename": item.File.Name,
			"shasum": item.File.SHA256, "outfile": item.File.SHA256, "size": item.File.Size, "method": item.File.Method, "partial": item.File.Partial,
			"destfile": item.File.Name, "duplicate": item.IsDuplicate,
		}
	case item.Event == nil && item.Session.GetMessageProtocol() != shell.Protocol:
		fields = jsonObject{"eventid": "decoysplice.request", "message": item.Session.Protocol + ": " + item.Command, "input": item.Command}
	case item.Event == nil:
		fields = jsonObject{"eventid": "cowrie.command.input", "message": "CMD: " + item.Command, "input": item.Command}
	default:
		events := convertEvent(item)
		for _, fields := range events {
			if fields["message"] == nil {
				fields["message"] = view.DescribeEvent(item.Event)
			}
		}
		return events
	}
	return []jsonObject{fields}
}

func convertRetraction(item index.FeedItem, details event.Retraction) (events []jsonObject) {
	item.Time, item.Event, item.Command = details.Time, details.Event, details.Command
	if details.IsUpload {
		item.File = &upload.File{}
	}
	for _, retracted := range convertItem(item) {
		events = append(events, jsonObject{
			"eventid": "decoysplice.retraction", "retracted_eventid": retracted["eventid"], "retracted_timestamp": item.Time.UTC().Format(timestampLayout),
		})
	}
	return events
}

func writeCowrieFields(output io.Writer, item index.FeedItem, fields jsonObject) error {
	fields["timestamp"] = item.Time.UTC().Format(timestampLayout)
	if item.SessionID != (record.SessionID{}) {
		fields["session"] = item.SessionID
	}
	if isLate(item) {
		fields["late"] = true
	}
	if session := item.Session; session.Source.IsValid() {
		common := jsonObject{
			"sensor": item.Proxy, "protocol": session.Protocol,
			"src_ip": session.Source.Addr(), "src_port": session.Source.Port(), "dst_ip": session.Target.Addr(), "dst_port": session.Target.Port(),
		}
		maps.Copy(common, fields)
		fields = common
	}
	return sanitize.WriteJSON(output, fields)
}

// isLate reports whether item is a decoy's report that follows its session's close.
func isLate(item index.FeedItem) bool {
	switch item.Event.(type) {
	case event.Activity, event.Egress:
		return !item.Session.EndTime.IsZero() && item.Time.After(item.Session.EndTime)
	}
	return false
}

func convertEvent(item index.FeedItem) []jsonObject {
	switch details := item.Event.(type) {
	case event.Secret:
		return nil
	case event.Retraction:
		return convertRetraction(item, details)
	case event.Connect:
		return []jsonObject{{"eventid": "cowrie.session.connect", "persona": details.Persona}}
	case event.Client:
		if version, ok := details.Properties["version"]; ok && !details.HasClientNames && item.Session.Protocol != postgres.Name { // Earlier releases did not set the flag.
			return convertClient(version, details.Properties)
		}
	case event.Login:
		// SSH clients ask for the list of methods with "none", which is not a guess.
		if details.Method != "none" || details.Success {
			return convertLogin(details)
		}
	case event.Refusal:
		return convertRefusal(details)
	case event.ChannelSetup:
		return convertSetup(details)
	case event.FileChange:
		if details.SHA256 != "" && (details.Size > 0 || details.URL != "") { // Cowrie also reports a redirection into a file.
			fields := jsonObject{
				"eventid": "cowrie.session.file_download", "destfile": details.Path, "shasum": details.SHA256, "outfile": details.SHA256,
				"size": details.Size, "mode": details.Mode, "deleted": details.IsDeleted, "duplicate": item.IsDuplicate,
			}
			if details.URL != "" {
				fields["url"] = details.URL
			}
			return []jsonObject{fields}
		}
	case event.ForwardedData:
		fields := convertForwarding(details.Destination)
		fields["eventid"], fields["id"], fields["data"] = "cowrie.direct-tcpip.data", details.Channel, details.Data
		return []jsonObject{fields}
	case event.Close:
		fields := jsonObject{"eventid": "cowrie.session.closed", "reason": details.Reason}
		if startTime := item.Session.StartTime; !startTime.IsZero() {
			fields["duration"], fields["duration_ms"] = item.Time.Sub(startTime).Seconds(), item.Time.Sub(startTime).Milliseconds()
		}
		return []jsonObject{fields}
	}
	return []jsonObject{convertOwnEvent(item.Event)}
}

func convertOwnEvent(details event.Event) (fields jsonObject) {
	encoded, _ := exactjson.Marshal(details) // details was decoded from a JSON object.
	_ = exactjson.Unmarshal(encoded, &fields)
	fields["eventid"] = "decoysplice." + details.EventName()
	if attempt, ok := details.(event.Egress); ok {
		fields["egress_protocol"] = attempt.Protocol
		delete(fields, "protocol")
	}
	if cause, isObject := fields["cause"].(jsonObject); isObject { // A commit and an abort have a string under that name.
		fields["caused_by"] = cause
		delete(fields, "cause")
	}
	delete(fields, "session_id")
	delete(fields, "report")
	return fields
}

func convertRefusal(refusal event.Refusal) []jsonObject {
	switch refusal.Request {
	case "direct-tcpip":
		request := convertForwarding(refusal.Detail)
		if refusal.Originator != "" {
			request["orig_ip"], request["orig_port"] = splitEndpoint(refusal.Originator)
		}
		return []jsonObject{request, convertOwnEvent(refusal)}
	case "env":
		return []jsonObject{convertVariable(refusal.Detail), convertOwnEvent(refusal)}
	default:
		return []jsonObject{convertOwnEvent(refusal)}
	}
}

func convertSetup(setup event.ChannelSetup) (events []jsonObject) {
	if size := setup.Terminal; size != nil {
		events = append(events, jsonObject{
			"eventid": "cowrie.client.size", "message": fmt.Sprintf("terminal of %d by %d", size.Width, size.Height), "width": size.Width, "height": size.Height,
		})
	}
	for _, variable := range setup.Environment {
		events = append(events, convertVariable(variable))
	}
	return events
}

func convertVariable(variable string) jsonObject {
	name, value, _ := strings.Cut(variable, "=")
	return jsonObject{"eventid": "cowrie.client.var", "message": "variable " + variable, "name": name, "value": value}
}

// splitEndpoint takes HOST:PORT, in which an IPv6 address has no brackets.
func splitEndpoint(endpoint string) (host string, port int) {
	separatorIndex := max(strings.LastIndexByte(endpoint, ':'), 0)
	port, _ = strconv.Atoi(strings.TrimPrefix(endpoint[separatorIndex:], ":")) // A truncated endpoint has port 0.
	return endpoint[:separatorIndex], port
}

func convertForwarding(destination string) jsonObject {
	host, port := splitEndpoint(destination)
	return jsonObject{"eventid": "cowrie.direct-tcpip.request", "dst_ip": host, "dst_port": port}
}

func convertClient(version string, properties map[string]string) []jsonObject {
	events := []jsonObject{{"eventid": "cowrie.client.version", "version": version}}
	if properties["hassh"] == "" {
		return events
	}
	exchange := jsonObject{"eventid": "cowrie.client.kex", "hassh": properties["hassh"], "hasshAlgorithms": properties["hassh_algorithms"]}
	names := []string{"kexAlgs", "encCS", "macCS", "compCS"}
	for listIndex, list := range strings.SplitN(properties["hassh_algorithms"], ";", len(names)) {
		exchange[names[listIndex]] = strings.Split(list, ",")
	}
	for name, property := range map[string]string{"keyAlgs": "host_key_algorithms", "langCS": "languages"} {
		if list, ok := properties[property]; ok {
			exchange[name] = strings.Split(list, ",")
		}
	}
	return append(events, exchange)
}

func convertLogin(login event.Login) []jsonObject {
	attempt := jsonObject{"eventid": "cowrie.login.failed", "username": login.User, "password": login.Credential, "method": login.Method}
	if login.Success {
		attempt["eventid"] = "cowrie.login.success"
	}
	if login.Method != "publickey" {
		return []jsonObject{attempt}
	}
	delete(attempt, "password")
	attempt["key"] = login.Credential
	if key, _, _, _, err := ssh.ParseAuthorizedKey([]byte(login.Credential)); err == nil {
		attempt["type"], attempt["fingerprint"] = key.Type(), ssh.FingerprintLegacyMD5(key)
	}
	offer := maps.Clone(attempt)
	offer["eventid"] = "cowrie.client.fingerprint"
	return []jsonObject{offer, attempt}
}
