package index

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

// mailSession is a live SMTP session in the log of a cluster.
type mailSession struct {
	*writer.Stream
	t       *testing.T
	cluster *capturetest.Cluster
	writer  *writer.Writer
}

func startMailSession(t *testing.T) *mailSession {
	s := &mailSession{t: t, cluster: capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b", "c"}})}
	s.writer = s.cluster.NewWriter("proxy-1")
	s.Stream = s.writer.OpenStream(record.NewSessionID())
	s.AppendEvent(event.Connect{Protocol: smtp.Name})
	return s
}

func (s *mailSession) sendCommand(command string) {
	s.AppendMessage(protocol.Input, smtp.NewCommand([]byte(command)))
	testenv.RequireNoError(s.t, s.writer.Flush(s.t.Context()))
}

func appendWire(stream *writer.Stream, data []byte) {
	stream.AppendWire(data)
	stream.ReportRead(data)
}

func appendBody(stream *writer.Stream, data []byte) {
	appendWire(stream, data)
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: smtp.KindBody, Flags: protocol.Opaque, Data: data})
}

func TestUpdateIndexesEachRecordOnce(t *testing.T) {
	t.Parallel()
	session, directory := startMailSession(t), t.TempDir()
	for commandCount := 1; commandCount <= 4; commandCount++ {
		session.sendCommand("NOOP")
		if commandCount == 3 {
			testenv.RequireNoError(t, Remove(directory))
		}
		first, second := openIndex(t, directory, session.cluster.NewReader()), openIndex(t, directory, session.cluster.NewReader())
		var updates errgroup.Group
		updates.Go(func() error { return first.Update(t.Context()) })
		testenv.RequireNoError(t, errors.Join(second.Update(t.Context()), updates.Wait()))
		if found := searchIndex(t, first, "command=noop", Page{Limit: 9}); len(found) != 1 || found[0].CommandCount != commandCount {
			t.Fatalf("found %+v, expected one session with %d commands", found, commandCount)
		}
		if Remove(directory) == nil {
			t.Fatal("an open index was removed")
		}
		testenv.RequireNoError(t, errors.Join(first.Close(), second.Close()))
	}
}

func TestFreshnessWarnsUntilBothUpdatesAreRecent(t *testing.T) {
	t.Parallel()
	x := openIndex(t, t.TempDir(), reader.NewOffline(nil))
	requireWarning := func(expected string) {
		t.Helper()
		if actual := x.GetFreshness().Warning; !strings.Contains(actual, expected) || expected == "" && actual != "" {
			t.Errorf("the warning is %q, expected %q", actual, expected)
		}
	}
	requireWarning("Sessions are incomplete")
	testenv.RequireNoError(t, x.Update(t.Context()))
	requireWarning("File hashes are incomplete")
	testenv.RequireNoError(t, x.UpdateFiles(t.Context()))
	requireWarning("")
	x.filesTime.Store(new(x.filesTime.Load().Add(-2 * warningLag)))
	requireWarning("behind the log")
}

func TestHashOfAnUploadSurvivesInterruptions(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*Index){
		"none":    func(*Index) {},
		"restart": (*Index).closeHasher,
		"memory limit": func(x *Index) {
			for _, shard := range x.hasher.shards {
				shard.bufferLimit = 0
			}
		},
		"idle timeout": func(x *Index) { x.hasher.sweepStreams(trafficStart.AddDate(100, 0, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			session, digest := startMailSession(t), sha256.New()
			x := openIndex(t, t.TempDir(), session.cluster.NewReader())
			for index := range 12 {
				// Commands and bodies take different lanes, so they are read out of order.
				session.sendCommand("BDAT 20000")
				data := bytes.Repeat([]byte{byte(index)}, 20_000)
				appendBody(session.Stream, data)
				session.AppendEvent(event.Refusal{})
				if digest.Write(data); index%4 == 1 {
					testenv.RequireNoError(t, x.UpdateFiles(t.Context()))
					interrupt(x)
				}
			}
			session.sendCommand("BDAT 0 LAST")
			testenv.RequireNoError(t, errors.Join(x.UpdateFiles(t.Context()), x.Update(t.Context())))
			found := searchIndex(t, x, fmt.Sprintf("file-hash=%X", digest.Sum(nil)), Page{Limit: 9})
			if len(found) != 1 {
				t.Fatalf("%d sessions have the file, expected 1", len(found))
			}
			if files, err := x.ListFiles(t.Context(), found[0].ID); err != nil || len(files) != 1 || files[0].Partial {
				t.Errorf("files are %+v, expected a complete one; error %v", files, err)
			}
			testenv.RequireNoError(t, session.WaitDurable(t.Context(), session.AppendEvent(event.Close{})))
			testenv.RequireNoError(t, x.UpdateFiles(t.Context()))
			for _, shard := range x.hasher.shards {
				if len(shard.streams) != 0 || shard.bufferedBytes != 0 {
					t.Errorf("%d streams and %d bytes remain after the close", len(shard.streams), shard.bufferedBytes)
				}
			}
		})
	}
}

func TestFeedHasNoGapAfterAnOutageOrARebuild(t *testing.T) {
	t.Parallel()
	session := startMailSession(t)
	var position Position
	var commands []string
	readFromNewIndex := func(query string) error {
		filter, err := parseQuery(query)
		testenv.RequireNoError(t, err)
		page, err := openIndex(t, t.TempDir(), session.cluster.NewReader()).ReadFeed(t.Context(), filter, position)
		if err == nil {
			position = page.Next
		}
		for _, item := range page.Items {
			commands = append(commands, item.Session.Protocol+":"+item.Command)
		}
		return err
	}
	session.sendCommand("first")
	testenv.RequireNoError(t, readFromNewIndex(""))
	session.sendCommand("second")
	session.cluster.Nodes[0].Stop()
	session.cluster.Nodes[1].Stop()
	if err := readFromNewIndex(""); !errors.Is(err, reader.ErrIncomplete) {
		t.Fatalf("the error during the outage is %v", err)
	}
	for _, node := range session.cluster.Nodes[:2] {
		node.Start()
	}
	testenv.RequireNoError(t, readFromNewIndex("command=first"))
	session.sendCommand("third")
	testenv.RequireNoError(t, readFromNewIndex("protocol=ssh"))
	if expected := []string{"smtp:", "smtp:first", "smtp:second"}; !slices.Equal(commands, expected) {
		t.Errorf("the feed has %q, expected %q", commands, expected)
	}
}

func TestFilteredFeedReadsOnlyMatchingSessions(t *testing.T) {
	t.Parallel()
	unrelated, id := startMailSession(t), record.NewSessionID()
	matching := unrelated.writer.OpenStream(id)
	matching.AppendEvent(event.Connect{Protocol: smtp.Name})
	matching.AppendMessage(protocol.Input, smtp.NewCommand([]byte("BDAT 4")))
	appendBody(matching, []byte("text"))
	matching.AppendMessage(protocol.Input, smtp.NewCommand([]byte("BDAT 0 LAST")))
	unrelated.writer.OpenStream(record.NewSessionID()).AppendEvent(event.Egress{SessionID: id.String()})
	unrelated.sendCommand("NOOP")

	x, readCount := openIndex(t, t.TempDir(), unrelated.cluster.NewReader()), 0
	x.ReportProgress = func(recordCount int) { readCount += recordCount }
	// The items are the records that were read, and the file.
	for query, expected := range map[string][2]int{"command=bdat": {4, 5}, "protocol=ssh": {0, 0}, "since=1h": {6, 7}} {
		filter, err := parseQuery(query)
		testenv.RequireNoError(t, err)
		filter, err = x.NarrowFilter(t.Context(), filter)
		testenv.RequireNoError(t, err)
		readCount = 0
		page, err := x.ReadFeed(t.Context(), filter, Position{})
		if actual := [2]int{readCount, len(page.Items)}; err != nil || actual != expected {
			t.Errorf("%s: the counts of records and items are %v, expected %v (error %v)", query, actual, expected, err)
		}
	}
}
