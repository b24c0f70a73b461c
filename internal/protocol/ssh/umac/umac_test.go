package umac

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
)

// The vectors are those of RFC 4418, which lists 96-bit tags; such a tag is a
// prefix of the 128-bit one. The complete 128-bit tags are from Nettle's bindings.
func TestPublishedVectors(t *testing.T) {
	vectors := []struct {
		unit          string
		count         int
		tag64, tag128 string
	}{
		{"a", 0, "6E155FAD26900BE1", "32FEDB100C79AD58F07FF7643CC60465"},
		{"a", 3, "44B5CB542F220104", "185E4FE905CBA7BD85E4C2DC3D117D8D"},
		{"a", 1 << 10, "26BF2F5D60118BD9", "7A54ABE04AF82D60FB298C3CBD195BCB"},
		{"a", 1 << 15, "27F8EF643B0D118D", "7B136BD911E4B734286EF2BE501F2C3C"},
		{"a", 1 << 20, "A4477E87E9F55853", "F8ACFA3AC31CFEEA047F7B115B03BEF5"},
		{"abc", 1, "D4D7B9F6BD4FBFCF", "883C3D4B97A61976FFCF2323"},
		{"abc", 500, "D4CF26DDEFD5C01A", "8824A260C53C66A36C9260A6"},
	}
	for _, vector := range vectors {
		for tagSize, expected := range map[int]string{8: vector.tag64, 16: vector.tag128} {
			mac, err := New([]byte("abcdefghijklmnop"), tagSize)
			if err != nil {
				t.Fatal(err)
			}
			tag := mac.AppendTag(nil, binary.BigEndian.Uint64([]byte("bcdefghi")), []byte(strings.Repeat(vector.unit, vector.count)))
			if len(tag) != tagSize || !strings.HasPrefix(fmt.Sprintf("%X", tag), expected) {
				t.Errorf("tag of %q * %d is %X, expected %s", vector.unit, vector.count, tag, expected)
			}
		}
	}
}
