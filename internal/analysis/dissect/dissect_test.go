package dissect

import (
	"encoding/hex"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"decoysplice/internal/protocol"
)

// TestAnyMessagesAreDescribed covers decoys that an attacker controls, which send any bytes.
func TestAnyMessagesAreDescribed(t *testing.T) {
	likelyByte := rapid.SampledFrom([]byte("\x00\x00\x00\x00\x01\x02\x03\x04\x05\x08\x0b\x10\x17\x32\x80\xf0\xfb\xfe\xffBDTC2Z"))
	for _, name := range []string{"ssh", "postgres", "mysql", "smtp", "modbus", "s7comm", "raw"} {
		rapid.Check(t, func(t *rapid.T) {
			dissector := New(name)
			for range 100 {
				message := protocol.Message{
					Kind: protocol.Kind(rapid.IntRange(0, 24).Draw(t, "kind")), Flags: protocol.Flags(rapid.IntRange(0, 15).Draw(t, "flags")),
					Data: rapid.SliceOfN(likelyByte, 0, 40).Draw(t, "data"),
				}
				for _, part := range append(dissector.DescribeInput(message), dissector.DescribeOutput(message)...) {
					if part.Kind == "" || len(part.Text) > 8192 {
						t.Fatalf("%s describes %+v as %+v", name, message, part)
					}
				}
			}
		})
	}
}

func TestSplicedModbusFramesAreSeparated(t *testing.T) {
	data, _ := hex.DecodeString("0001000000060105000aff00" + "000200000008010f00000003" + "0105" + "00030000")
	var actual []string
	for _, part := range New("modbus").DescribeInput(protocol.Message{Kind: protocol.KindRaw, Data: data}) {
		actual = append(actual, part.Text)
	}
	expected := []string{"unit 1: write coil, address 10, value on [05000aff00]", "unit 1: write coils, address 0, bits 101 [0f000000030105]", "00030000 (4 bytes)"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the parts are %q, expected %q", actual, expected)
	}
}
