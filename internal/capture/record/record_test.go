package record

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/protocol/event"
)

func TestBatchRoundTripAndChecksum(t *testing.T) {
	expected := []Record{
		{Session: NewSessionID(), Sequence: 1, Time: time.Unix(5, 6), Type: Wire, Payload: []byte("id\n")},
		{Session: NewSessionID(), Sequence: 1 << 40, Time: time.Unix(7, 8), Type: Output, Payload: []byte{}},
	}
	batch, id := Batch(Append(Append(NewBatch(nil), expected[0]), expected[1])), BatchID{Series: 3, Number: 4}
	batch.Seal(id)
	parsed, err := ParseBatch(batch)
	if err != nil || parsed.ID() != id || !reflect.DeepEqual(slices.Collect(parsed.Records()), expected) {
		t.Fatalf("parsed batch is %x, error %v", parsed, err)
	}
	for index := range batch {
		damaged := bytes.Clone(batch)
		damaged[index] ^= 1
		if _, err := ParseBatch(damaged); err == nil {
			t.Errorf("a flipped bit at offset %d was accepted", index)
		}
	}
}

func FuzzParseBatch(f *testing.F) {
	f.Add(Append(nil, Record{Type: Event, Payload: []byte(`egress {"session_id":"00"}`)}))
	f.Fuzz(func(t *testing.T, body []byte) {
		batch := append(NewBatch(nil), body...)
		batch.Seal(BatchID{})
		if _, err := ParseBatch(batch); err != nil {
			return
		}
		var encoded []byte
		for entry := range batch.Records() {
			entry.FindSubject()
			encoded = Append(encoded, entry)
		}
		if !bytes.Equal(encoded, body) {
			t.Fatalf("records encode to %x, expected %x", encoded, body)
		}
	})
}

func TestEventRoundTrip(t *testing.T) {
	subject := NewSessionID()
	expected := event.Egress{SessionID: subject.String(), Detail: "<a b>\n"}
	payload, err := EncodeEvent(expected)
	if err != nil {
		t.Fatal(err)
	}
	entry := Record{Type: Event, Payload: payload}
	if actual, err := entry.DecodeEvent(); err != nil || actual != expected {
		t.Errorf("event is %+v, error %v", actual, err)
	}
	if actual, ok := entry.FindSubject(); !ok || actual != subject {
		t.Errorf("subject is %s, expected %s", actual, subject)
	}
}

func TestBatchSetMatchesAMap(t *testing.T) {
	const seriesCount, numberCount = 3, 40
	random := rand.New(rand.NewPCG(1, 2))
	generateSet := func() (set BatchSet, model map[BatchID]bool) {
		model = make(map[BatchID]bool)
		for range random.IntN(200) {
			id := BatchID{Series: random.Uint64N(seriesCount), Number: random.Uint64N(numberCount)}
			set.Add(id)
			model[id] = true
		}
		return set, model
	}
	checkSet := func(name string, actual BatchSet, isMember func(BatchID) bool) {
		var memberCount uint64
		for index := range uint64(seriesCount * numberCount) {
			id := BatchID{Series: index / numberCount, Number: index % numberCount}
			if actual.Contains(id) != isMember(id) {
				t.Fatalf("%s: Contains(%v) is %t", name, id, actual.Contains(id))
			}
			if isMember(id) {
				memberCount++
			}
		}
		if actual.Len() != memberCount || actual.IsEmpty() != (memberCount == 0) {
			t.Fatalf("%s: Len is %d, expected %d", name, actual.Len(), memberCount)
		}
	}
	for range 1000 {
		left, inLeft := generateSet()
		right, inRight := generateSet()
		var union BatchSet
		encoded, _ := json.Marshal(left)
		if err := json.Unmarshal(encoded, &union); err != nil {
			t.Fatal(err)
		}
		union.AddSet(right)
		checkSet("union", union, func(id BatchID) bool { return inLeft[id] || inRight[id] })
		checkSet("difference", left.Subtract(right), func(id BatchID) bool { return inLeft[id] && !inRight[id] })
		checkSet("intersection", left.Intersect(right), func(id BatchID) bool { return inLeft[id] && inRight[id] })
		checkSet("operand", left, func(id BatchID) bool { return inLeft[id] })
	}
}
