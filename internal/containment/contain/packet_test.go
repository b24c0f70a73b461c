package contain

import "testing"

// FuzzSummarizePacket checks that truncation loses details but invents none.
func FuzzSummarizePacket(f *testing.F) {
	f.Add([]byte("\x45\x00\x00\x28\x00\x01\x00\x00\x40\x06\x00\x00\xc6\x33\x64\x02\xcb\x00\x71\x02\x9c\x40\x00\x09\x00\x00\x00\x00\x00\x00\x00\x00\x50\x02"))
	f.Add(append([]byte{0x60, 0, 0, 0, 0, 8, 17, 64}, make([]byte, 40)...))
	f.Fuzz(func(t *testing.T, packet []byte) {
		whole, _ := summarizePacket(packet)
		for length := range min(len(packet), snapshotLength) {
			if prefix, ok := summarizePacket(packet[:length]); ok && (prefix.destination != whole.destination || prefix.port != 0 && prefix.port != whole.port) {
				t.Fatalf("%d bytes give %+v, and the whole packet %+v", length, prefix.buildEvent(), whole.buildEvent())
			}
		}
	})
}
