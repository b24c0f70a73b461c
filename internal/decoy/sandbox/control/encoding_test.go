package control

import (
	"net/netip"
	"reflect"
	"testing"
)

func TestRequestsSurviveEncoding(t *testing.T) {
	account := Account{Name: "admin", UID: 1000, GID: 1001, Home: "/home/admin", Shell: "/bin/sh"}
	for _, expected := range []Request{
		&Boot{[]string{"/layer"}, []string{"dev", ""}, nil, true, Limits{1 << 40, 2, 3, 4}, true, true, true, true},
		&Bind{"host", -1, 5, 6, []File{{"/etc/hosts", 0o644, 1, 2, -3, "\x00"}}, "system-2"},
		&Start{1, "/bin/sh", []string{"bash", "\xff"}, []string{"A=b"}, account, 2, true, Login{3, "admin", "::1", 4}},
		&Dial{netip.MustParseAddrPort("[::1]:1"), netip.MustParseAddrPort("127.0.0.1:2")},
	} {
		packet := EncodeRequest(expected, true)
		if actual, isPosted, err := decodeRequest(packet); err != nil || !isPosted || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with isPosted %t and error %v, expected %+v", actual, isPosted, err, expected)
		}
		for length := range packet {
			if _, _, err := decodeRequest(packet[:length]); err == nil {
				t.Errorf("%T was decoded from %d of %d bytes", expected, length, len(packet))
			}
		}
	}
}

func FuzzDecodeReply(f *testing.F) {
	f.Add(appendFields(nil, (&Reply{PID: 1, Text: "text"}).listFields()...))
	f.Fuzz(func(t *testing.T, packet []byte) {
		expected, _ := DecodeReply(packet)
		if actual, err := DecodeReply(appendFields(nil, expected.listFields()...)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}
