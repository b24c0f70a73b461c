package export

import (
	"encoding/json"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func TestSensorIsTheProxyAtTheTimeOfTheEvent(t *testing.T) {
	address := netip.MustParseAddrPort("192.0.2.1:22")
	item := index.FeedItem{Activity: index.Activity{Command: "id"}, Proxy: "former", Session: &index.Summary{Proxy: "latest", Source: address, Target: address}}
	var output strings.Builder
	testenv.RequireNoError(t, WriteCowrieEvent(&output, item))
	if expected := `"sensor":"former"`; !strings.Contains(output.String(), expected) {
		t.Errorf("the event lacks %s: %s", expected, &output)
	}
}

func TestRetractionOfAnUploadNamesItsEvent(t *testing.T) {
	item := index.FeedItem{Activity: index.Activity{Event: event.Retraction{Time: time.Unix(1, 0), IsUpload: true}}, Session: &index.Summary{}}
	var output strings.Builder
	testenv.RequireNoError(t, WriteCowrieEvent(&output, item))
	if expected := `"retracted_eventid":"cowrie.session.file_upload","retracted_timestamp":"1970-01-01T00:00:01.000000Z"`; !strings.Contains(output.String(), expected) {
		t.Errorf("the event lacks %s: %s", expected, &output)
	}
}

// The expected names are those of docs/OUTPUT.rst in Cowrie d45f7458.
func TestEventsHaveCowriesDocumentedFields(t *testing.T) {
	const key = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
	address := netip.MustParseAddrPort("192.0.2.1:22")
	session := &index.Summary{Protocol: "ssh", Source: address, Target: address, StartTime: time.Unix(1, 0), EndTime: time.Unix(2, 0)}
	activities := []index.Activity{{Command: "id"}, {File: &upload.File{Method: upload.MethodSCP}}}
	for _, details := range []event.Event{
		event.Connect{}, event.Close{}, event.Login{Method: "password"}, event.Login{Method: "publickey", Credential: key, Success: true},
		event.Client{Properties: map[string]string{"version": "v", "hassh": "h", "hassh_algorithms": "a;b;c;d", "host_key_algorithms": "e", "languages": ""}},
		event.ChannelSetup{Terminal: &event.TerminalSize{}, Environment: []string{"LANG=C"}}, event.FileChange{SHA256: "a", URL: "http://192.0.2.8/a"},
		event.Refusal{Request: "direct-tcpip", Detail: "a:25", Originator: "::1:5"}, event.ForwardedData{},
	} {
		activities = append(activities, index.Activity{Event: details})
	}
	var output strings.Builder
	for _, activity := range activities {
		activity.SessionID, activity.Time = record.NewSessionID(), time.Unix(3, 0)
		testenv.RequireNoError(t, WriteCowrieEvent(&output, index.FeedItem{Activity: activity, Session: session}))
	}
	events := map[any]jsonObject{}
	for line := range strings.Lines(output.String()) {
		var fields jsonObject
		testenv.RequireNoError(t, json.Unmarshal([]byte(line), &fields))
		events[fields["eventid"]] = fields
	}
	for id, names := range map[string]string{
		"session.connect": "", "session.closed": "duration_ms", "command.input": "input",
		"client.version": "version", "client.size": "width height", "client.var": "name value", "client.fingerprint": "username fingerprint key type",
		"client.kex": "hassh hasshAlgorithms kexAlgs keyAlgs encCS macCS compCS langCS", "login.failed": "username password", "login.success": "username fingerprint key type",
		"session.file_download": "url outfile shasum destfile duplicate late", "session.file_upload": "filename outfile shasum destfile duplicate",
		"direct-tcpip.request": "orig_ip orig_port", "direct-tcpip.data": "data id",
	} {
		for name := range strings.FieldsSeq("message sensor timestamp session protocol src_ip src_port dst_ip dst_port " + names) {
			if events["cowrie."+id][name] == nil {
				t.Errorf("cowrie.%s lacks %s", id, name)
			}
		}
	}
	if request := events["cowrie.direct-tcpip.request"]; request["orig_ip"] != "::1" || request["orig_port"] != 5.0 {
		t.Errorf("the request is %v, expected the originator ::1, port 5", request)
	}
}

// fillValue gives each exported field of value a value that JSON does not omit.
func fillValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case !value.CanSet():
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index))
		}
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0))
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case kind == reflect.String:
		value.SetString("text")
	case kind == reflect.Bool:
		value.SetBool(true)
	case value.CanInt() || value.CanUint():
		value.Set(reflect.ValueOf(1).Convert(value.Type()))
	}
}

func TestEachFieldHasOneJSONType(t *testing.T) {
	address := netip.MustParseAddrPort("192.0.2.1:22")
	session := &index.Summary{Protocol: "ssh", Source: address, Target: address, StartTime: time.Unix(1, 0), EndTime: time.Unix(2, 0)}
	activities := []index.Activity{
		{Command: "id"}, {File: &upload.File{}}, {Event: event.Retraction{IsUpload: true}}, {Event: event.Refusal{Request: "direct-tcpip", Originator: "a:1"}},
		{Event: event.Login{Method: "publickey"}}, {Event: event.Login{Method: "none"}}, {Event: event.FileChange{Size: 1, URL: "a", Omission: "a", IsDeleted: true}},
		{Event: event.Client{Properties: map[string]string{"version": "v", "hassh": "h"}}},
	}
	for _, name := range record.ListEventNames() {
		details, err := record.Record{Payload: []byte(name + " {}")}.DecodeEvent()
		testenv.RequireNoError(t, err)
		filled := reflect.New(reflect.TypeOf(details)).Elem()
		fillValue(filled)
		activities = append(activities, index.Activity{Event: filled.Interface().(event.Event)})
	}
	var output strings.Builder
	for _, activity := range activities {
		activity.SessionID, activity.Time = record.NewSessionID(), time.Unix(3, 0)
		testenv.RequireNoError(t, WriteCowrieEvent(&output, index.FeedItem{Activity: activity, Session: session}))
	}
	firstEvents := map[string]jsonObject{}
	for line := range strings.Lines(output.String()) {
		var fields jsonObject
		testenv.RequireNoError(t, json.Unmarshal([]byte(line), &fields))
		for name, value := range fields {
			if first := firstEvents[name]; first == nil && value != nil {
				firstEvents[name] = fields
			} else if value != nil && reflect.TypeOf(value) != reflect.TypeOf(first[name]) {
				t.Errorf("%s is a %T in %s, and a %T in %s", name, value, fields["eventid"], first[name], first["eventid"])
			}
		}
	}
}

func TestParametersOfADatabaseClientAreNoSSHVersion(t *testing.T) {
	properties := map[string]string{"version": "SSH-2.0-Go", "hassh": "h"}
	for _, details := range []event.Client{{Properties: properties}, {Properties: properties, HasClientNames: true}} {
		var output strings.Builder
		testenv.RequireNoError(t, WriteCowrieEvent(&output, index.FeedItem{Activity: index.Activity{Event: details}, Session: &index.Summary{Protocol: "postgres"}}))
		if strings.Contains(output.String(), "cowrie.client") || !strings.Contains(output.String(), `"decoysplice.client"`) {
			t.Errorf("the events are %s, expected only decoysplice.client", &output)
		}
	}
}
