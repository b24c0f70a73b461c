package snapshot

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
)

type node struct {
	mutex          sync.Mutex
	number         int8
	ratio          float64
	flags          [2]bool
	data, empty    []byte
	counts         map[netip.Addr][]string
	start          time.Time
	next, previous *node
	shared         *strings.Builder
	value          any
	err            error
	callback       func()
	derived        string `snapshot:"-"`
}

func (n *node) RestoreSnapshot() error {
	n.derived = fmt.Sprint(n.number)
	return nil
}

func buildGraph(shared *strings.Builder) (*node, *Externals) {
	Register(time.Second)
	first := &node{
		number: -3, derived: "-3", ratio: 0.5, flags: [2]bool{false, true}, data: []byte("data"), empty: []byte{}, start: time.Unix(1, 2).UTC(),
		counts: map[netip.Addr][]string{netip.IPv6Loopback(): {"a"}}, shared: shared, value: time.Hour, err: errors.New("cause"),
	}
	first.next = &node{derived: "0", previous: first, value: shared}
	externals := &Externals{}
	externals.Add("shared", shared)
	return first, externals
}

func TestGraphSurvivesRoundTrip(t *testing.T) {
	original, externals := buildGraph(&strings.Builder{})
	original.mutex.Lock()
	encoded, err := Encode(&original, externals)
	testenv.RequireNoError(t, err)
	expected, externals := buildGraph(&strings.Builder{})
	var decoded *node
	testenv.RequireNoError(t, Decode(encoded, &decoded, externals))
	if !reflect.DeepEqual(decoded, expected) || decoded.next.previous != decoded || decoded.shared != expected.shared || decoded.next.value != any(expected.shared) {
		t.Errorf("decoded %+v, expected %+v", decoded, expected)
	}
	for size := range encoded {
		if Decode(encoded[:size], &decoded, externals) == nil {
			t.Errorf("the first %d of %d bytes were accepted", size, len(encoded))
		}
	}
}

func TestStateIsNeverDroppedSilently(t *testing.T) {
	for _, unsupported := range []*node{{callback: func() {}}, {value: io.Discard}} {
		if _, err := Encode(unsupported); err == nil {
			t.Errorf("%+v was encoded", unsupported)
		}
	}
	encoded, err := Encode(&struct{ count, size int }{})
	testenv.RequireNoError(t, err)
	if err := Decode(encoded, &struct{ size, count int }{}); err == nil {
		t.Error("a struct with other fields was decoded")
	}
}

func FuzzDecode(f *testing.F) {
	original, externals := buildGraph(&strings.Builder{})
	encoded, err := Encode(&original, externals)
	testenv.RequireNoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded *node
		if Decode(encoded, &decoded, externals) == nil {
			_, err := Encode(&decoded, externals)
			t.Log(err) // Neither direction may panic.
		}
	})
}
