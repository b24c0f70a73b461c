package index

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

var testCells = []string{"east", "west"}

// indexedCells has two indexers in each of testCells, and one index of the whole log to compare them with.
type indexedCells struct {
	*capturetest.Cluster
	t        *testing.T
	writers  []*writer.Writer
	indexers []*testIndexer
	whole    *Index
	sessions generator
}

type testIndexer struct {
	config.Indexer
	credentials *pki.Credentials
	// stop returns the error of Serve.
	stop func() error
}

func startIndexedCells(t *testing.T) *indexedCells {
	c := &indexedCells{t: t, sessions: newGenerator(), Cluster: capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b", "c"}, Cells: testCells})}
	for _, cell := range testCells {
		c.writers = append(c.writers, c.NewCellWriter(cell, "proxy"))
		for range 2 {
			indexer := &testIndexer{}
			// On a loopback address of its own, the indexer finds its port free after a restart.
			address := netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](254), rand.N[byte](255), 1 + rand.N[byte](254)})
			indexer.Node = config.Node{Name: fmt.Sprint("indexer-", len(c.indexers)), Cell: cell, Address: netip.AddrPortFrom(address, 0), Directory: t.TempDir()}
			c.indexers = append(c.indexers, indexer)
			c.startIndexer(indexer)
		}
	}
	c.whole = openIndex(t, t.TempDir(), c.NewReader())
	c.whole.ReturnTTL = time.Hour
	return c
}

func (c *indexedCells) startIndexer(indexer *testIndexer) {
	credentials := c.Authority.Issue(indexer.Name, pki.RoleIndexer)
	indexer.credentials = credentials
	x, err := OpenOrReplace(indexer.Directory, reader.NewLive(credentials.ClientConfig(pki.RoleCapture), c.ListCaptures()).SelectCell(indexer.Cell))
	testenv.RequireNoError(c.t, err)
	listener, err := net.Listen("tcp", indexer.Address.String())
	testenv.RequireNoError(c.t, err)
	x.ReturnTTL, indexer.Address = time.Hour, netip.MustParseAddrPort(listener.Addr().String())
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- errors.Join(x.Serve(ctx, listener, credentials), x.Close()) }()
	stop := sync.OnceValue(func() error { cancel(); return <-result })
	indexer.stop = stop
	c.t.Cleanup(func() { _ = stop() })
}

func (c *indexedCells) newCatalog(role pki.Role, indexers ...*testIndexer) *Catalog {
	var nodes []config.Indexer
	for _, indexer := range indexers {
		nodes = append(nodes, indexer.Indexer)
	}
	catalog := NewCatalog(c.Authority.Issue(string(role), role).ClientConfig(pki.RoleIndexer), nodes)
	c.t.Cleanup(func() { catalog.Close() })
	return catalog
}

// writeSessions keeps each visit in one cell. The cells share sources, commands and files.
func (c *indexedCells) writeSessions(count int) {
	for range count {
		activities := c.sessions.generateSession(time.Now())
		id, connect := activities[0].SessionID, activities[0].Event.(event.Connect)
		stream := c.writers[xxhash.Sum64(connect.Target.Addr().AsSlice())%2].OpenStream(id)
		for _, activity := range activities {
			if activity.Event != nil {
				stream.AppendEvent(activity.Event)
			} else {
				stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: activity.Command + " \xff"})
			}
			if activity.Sequence == 4 {
				stream.AppendEvent(event.Login{User: "\xff", Credential: strings.Repeat("long", 10)})
				stream.AppendMessage(protocol.Input, protocol.Message{Channel: 1, Kind: shell.KindExec, Flags: protocol.Submit, Command: fmt.Sprint("cat > ", id[15])})
				stream.AppendMessage(protocol.Input, protocol.Message{Channel: 1, Kind: shell.KindData, Flags: protocol.Opaque, Data: []byte{id[14] % 8}})
				stream.AppendMessage(protocol.Input, protocol.Message{Channel: 1, Kind: shell.KindEOF})
			}
		}
		stream.Close()
	}
	for _, output := range c.writers {
		testenv.RequireNoError(c.t, output.Flush(c.t.Context()))
	}
}

// answerQueries returns the JSON of each kind of result by its name.
func answerQueries(t *testing.T, c *Catalog, endTime time.Time, queries ...string) map[string]string {
	ctx, answers := t.Context(), map[string]string{}
	addAnswer := func(name string, results ...any) {
		err, _ := results[len(results)-1].(error)
		testenv.RequireNoError(t, err)
		encoded, err := exactjson.Marshal(results)
		testenv.RequireNoError(t, err)
		answers[name] = string(encoded)
	}
	collect := func(results ...any) []any { return results }
	withCommands, _ := parseQuery("has-commands=yes")
	newest, err := c.Search(ctx, withCommands, Page{Limit: 1, NewestFirst: true})
	testenv.RequireNoError(t, err)
	id := newest[0].ID
	for _, query := range append(queries, "visit="+id.String()) {
		filter, err := parseQuery(query)
		testenv.RequireNoError(t, err)
		for _, page := range []Page{{Limit: 7}, {Limit: 300, NewestFirst: true, After: id}} {
			addAnswer(fmt.Sprint("search ", query, page), collect(c.Search(ctx, filter, page))...)
		}
		var all []record.SessionID
		addAnswer("list "+query, &all, c.ListSessions(ctx, filter, func(summary Summary) error { all = append(all, summary.ID); return nil }))
		addAnswer("count "+query, collect(c.CountSessions(ctx, filter, id))...)
		for _, listing := range []Listing{{Order: OrderLargest, Limit: 30}, {Order: OrderRarest, NewSince: id.GetStartTime().Add(-10 * time.Millisecond)}} {
			addAnswer(fmt.Sprint("campaigns ", query, listing), collect(c.ListCampaigns(ctx, filter, listing))...)
			addAnswer(fmt.Sprint("payloads ", query, listing), collect(c.ListPayloads(ctx, filter, listing))...)
		}
		for _, field := range slices.DeleteFunc(ListRankedFields(), func(field string) bool { return field == "asn" || field == "country" }) {
			addAnswer("top "+field+" "+query, collect(c.RankValues(ctx, filter, field, 12))...)
		}
	}
	addAnswer("session", collect(c.FindSession(ctx, id.String()[:30]))...)
	addAnswer("pivots", collect(c.ListPivots(ctx, id))...)
	addAnswer("aborts", collect(c.GroupAborts(ctx, time.Time{}))...)
	addAnswer("statistics", collect(c.GetStatistics(ctx, endTime, time.Hour))...)
	return answers
}

func expectSameAnswers(t *testing.T, actual, expected map[string]string) {
	t.Helper()
	for name, answer := range expected {
		if actual[name] != answer {
			t.Fatalf("%s is\n%.2000s\nexpected\n%.2000s", name, actual[name], answer)
		}
	}
}

// expectSameAnswersFromStripes leaves x with a stripe for each block.
func expectSameAnswersFromStripes(t *testing.T, x *Index) {
	const query = "since=2027-01-01 02:10&outcome=none"
	x.ReturnTTL = time.Minute
	expected := answerQueries(t, x.Catalog, trafficStart, query)
	x.minStripeSize, x.stripeSlots = 1, make(chan struct{}, maxStripeCount)
	expectSameAnswers(t, answerQueries(t, x.Catalog, trafficStart, query), expected)
}

// waitForUpdate accepts the lag of an indexer that has just started.
func waitForUpdate(t *testing.T, c *Catalog) {
	t.Helper()
	testenv.WaitUntil(t, "the indexers have caught up", func() bool {
		err := errors.Join(c.Update(t.Context()), c.AwaitFiles(t.Context()))
		if !errors.Is(err, errBehind) {
			testenv.RequireNoError(t, err)
		}
		return err == nil
	})
}

func (c *indexedCells) expectWholeAnswers(catalog *Catalog) {
	c.t.Helper()
	waitForUpdate(c.t, catalog)
	waitForUpdate(c.t, c.whole.Catalog)
	endTime, queries := time.Now(), []string{"", "since=1h&command=wget&exclude=user-regex=^x"}
	expectSameAnswers(c.t, answerQueries(c.t, catalog, endTime, queries...), answerQueries(c.t, c.whole.Catalog, endTime, queries...))
}

func expectMissingWest(t *testing.T, err error) {
	const name = "west"
	t.Helper()
	if !errors.Is(err, reader.ErrIncomplete) || !strings.Contains(err.Error(), fmt.Sprintf("cell %q", name)) {
		t.Fatalf("the error is %v, expected one that names cell %q", err, name)
	}
}

func TestCellsAgreeWithOneIndex(t *testing.T) {
	t.Parallel()
	c, ctx := startIndexedCells(t), t.Context()
	catalog := c.newCatalog(pki.RoleAnalyst, c.indexers...)
	c.writeSessions(150)
	c.expectWholeAnswers(catalog)

	// One machine of each cell fails, with the indexer that has answered so far.
	capturetest.StopNodes(c.Nodes[0], c.Nodes[3])
	testenv.RequireNoError(t, errors.Join(c.indexers[0].stop(), c.indexers[2].stop()))
	c.writeSessions(50)
	c.expectWholeAnswers(catalog)

	testenv.RequireNoError(t, c.indexers[3].stop())
	expectMissingWest(t, catalog.Update(ctx))
	ranking, err := catalog.RankValues(ctx, Filter{}, "port", 1)
	if expectMissingWest(t, err); ranking.SessionCount == 0 || ranking.SessionCount >= 200 || !strings.Contains(catalog.GetFreshness().Failure, "west") {
		t.Fatalf("without a cell, %d sessions are ranked and the freshness is %+v", ranking.SessionCount, catalog.GetFreshness())
	}
	expectMissingWest(t, c.newCatalog(pki.RoleAnalyst, c.indexers[1]).Update(ctx))
	misplaced := *c.indexers[1]
	misplaced.Cell = "west"
	expectMissingWest(t, c.newCatalog(pki.RoleAnalyst, c.indexers[1], &misplaced).Update(ctx))
	for _, role := range []pki.Role{pki.RoleProxy, pki.RoleAgent, pki.RoleCapture, pki.RoleIndexer, pki.RoleMonitor} {
		if summaries, err := c.newCatalog(role, c.indexers[1]).Search(ctx, Filter{}, Page{Limit: 1}); err == nil || len(summaries) > 0 {
			t.Errorf("role %s got %v, expected a refusal", role, summaries)
		}
	}

	testenv.RequireNoError(t, os.WriteFile(filepath.Join(c.indexers[3].Directory, databaseName), []byte(strings.Repeat("damage", 1000)), 0o600))
	c.startIndexer(c.indexers[3])
	c.expectWholeAnswers(catalog)
	capturetest.StopNodes(c.Nodes[3:]...)
	expectMissingWest(t, catalog.Update(ctx))
}

func TestFeedOfCellsHasEachItemOnce(t *testing.T) {
	t.Parallel()
	c := startIndexedCells(t)
	catalog := c.newCatalog(pki.RoleOperator, c.indexers...)
	readItems := func(source *Catalog, position *Position) (lines []string, incomplete error) {
		for page := (FeedPage{}); !page.IsLast; {
			var err error
			page, err = source.ReadFeed(t.Context(), Filter{}, *position)
			testenv.RequireNoError(t, err)
			for _, item := range page.Items {
				line, err := exactjson.Marshal([]any{item.Activity, fmt.Sprintf("%T", item.Event), item.Session.Source, item.Proxy})
				testenv.RequireNoError(t, err)
				lines = append(lines, string(line))
			}
			checkpoint, err := json.Marshal(page.Next)
			*position, incomplete = Position{}, page.Incomplete
			testenv.RequireNoError(t, errors.Join(err, json.Unmarshal(checkpoint, position)))
		}
		return lines, incomplete
	}
	var position Position
	var actual []string
	continueFeed := func(source *Catalog) error {
		c.writeSessions(40)
		lines, incomplete := readItems(source, &position)
		actual = append(actual, lines...)
		return incomplete
	}
	testenv.RequireNoError(t, continueFeed(c.whole.Catalog)) // The checkpoint predates the indexers.
	waitForUpdate(t, catalog)
	testenv.RequireNoError(t, errors.Join(continueFeed(catalog), c.indexers[2].stop()))
	waitForUpdate(t, catalog)
	testenv.RequireNoError(t, errors.Join(continueFeed(catalog), c.indexers[3].stop()))
	previousCount := len(actual)
	if expectMissingWest(t, continueFeed(catalog)); len(actual) == previousCount {
		t.Fatal("the feed of the other cell has stopped")
	}
	c.startIndexer(c.indexers[2])
	waitForUpdate(t, catalog)
	testenv.RequireNoError(t, continueFeed(catalog))
	expected, _ := readItems(c.whole.Catalog, &Position{})
	slices.Sort(actual)
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		t.Fatalf("the feed has %d items, of which %d differ, expected %d", len(actual), len(slices.Compact(slices.Clone(actual))), len(expected))
	}
}

func TestIndexerThatHangsInAQueryIsReplaced(t *testing.T) {
	t.Parallel()
	c := startIndexedCells(t)
	c.writeSessions(10)
	waitForUpdate(t, c.newCatalog(pki.RoleAnalyst, c.indexers...))
	listener, err := tls.Listen("tcp", "127.0.0.1:0", c.Authority.Issue("hung", pki.RoleIndexer).ServerConfig(clientRoles...))
	testenv.RequireNoError(t, err)
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	go func() { _ = rpc.Serve(t.Context(), listener, mux) }()
	hung := &testIndexer{Indexer: config.Indexer{Node: config.Node{Cell: "east", Address: netip.MustParseAddrPort(listener.Addr().String())}}}
	count, _, err := c.newCatalog(pki.RoleAnalyst, hung, c.indexers[0], c.indexers[2]).CountSessions(t.Context(), Filter{}, record.SessionID{})
	if err != nil || count != 10 {
		t.Fatalf("the count is %d with error %v, expected 10", count, err)
	}
}

func TestFeedItemsKeepRetractedEvents(t *testing.T) {
	items := feedItems{{Activity: Activity{Event: event.Retraction{Sequence: 3, Event: event.Login{User: "\xff"}}}}, {Activity: Activity{Event: event.Retraction{}}}}
	var decoded feedItems
	encoded, err := encodeValue(items)
	if err := errors.Join(err, decodeValue(encoded, &decoded)); err != nil || !slices.Equal(decoded, items) {
		t.Fatalf("the items are %+v, expected %+v; error %v", decoded, items, err)
	}
}

func TestIndexerAnswersOnlyOnceItHasTheRevocations(t *testing.T) {
	t.Parallel()
	c := startIndexedCells(t)
	c.writeSessions(10)
	for _, indexer := range c.indexers {
		indexer.credentials.ExpectRevocations(0)
	}
	catalog := c.newCatalog(pki.RoleAnalyst, c.indexers...)
	if count, _, err := catalog.CountSessions(t.Context(), Filter{}, record.SessionID{}); count > 0 || err == nil || !strings.Contains(err.Error(), "revocation") {
		t.Errorf("the indexers count %d sessions, with the error %v", count, err)
	}
	for _, indexer := range c.indexers {
		indexer.credentials.ConfirmRevocations()
	}
	c.expectWholeAnswers(catalog)
}
