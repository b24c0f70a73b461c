package visits

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

var (
	evidenceVisitCount = flag.Int("evidence.visits", 16, "visits of TestEvidenceEqualsTheRecordOfALoad")
	evidenceSeed       = flag.Uint64("evidence.seed", 1, "seed of TestEvidenceEqualsTheRecordOfALoad")
)

type cowrieEvent struct {
	EventID, Timestamp, Session, Input, DestFile, SHASum, Detail, Destination string

	SourceAddress      string `json:"src_ip"`
	SourcePort         int    `json:"src_port"`
	EgressProtocol     string `json:"egress_protocol"`
	RetractedEventID   string `json:"retracted_eventid"`
	RetractedTimestamp string `json:"retracted_timestamp"`
	Size               int
	Duplicate          bool
	ExecutedFiles      []struct{ Path, SHA256 string } `json:"executed_files"`
}

func decodeLines[Line any](t *testing.T, text []byte) (lines []Line) {
	t.Helper()
	for encoded := range bytes.Lines(text) {
		var line Line
		if bytes.HasSuffix(encoded, []byte("\n")) { // A follower may be writing the last one.
			testenv.RequireNoError(t, json.Unmarshal(encoded, &line))
			lines = append(lines, line)
		}
	}
	return lines
}

// countFacts applies the retractions among events.
func countFacts(events []cowrieEvent) map[fact]int {
	isRetracted, counts := map[[3]string]bool{}, map[fact]int{}
	for _, current := range events {
		isRetracted[[3]string{current.Session, current.RetractedEventID, current.RetractedTimestamp}] = true
	}
	for _, current := range events {
		addFact := func(kind, name, hash string) {
			counts[fact{source: fmt.Sprint(current.SourceAddress, ":", current.SourcePort), kind: kind, name: name, hash: hash}]++
		}
		switch id := current.EventID; {
		case isRetracted[[3]string{current.Session, id, current.Timestamp}]:
		case id == "cowrie.command.input":
			addFact(factCommand, current.Input, "")
		case id == "cowrie.session.file_upload":
			addFact(factUpload, current.DestFile, current.SHASum)
		case id == "cowrie.session.file_download" && current.Size < largeUploadSize:
			addFact(factWrite, current.DestFile, current.SHASum)
		case id == "decoysplice.program":
			for _, file := range current.ExecutedFiles {
				addFact(factRun, file.Path, file.SHA256)
			}
		case id == "decoysplice.egress" && current.EgressProtocol == "http":
			addFact(factRequest, strings.TrimPrefix(current.Detail, "GET "), "")
		case id == "decoysplice.egress" && current.EgressProtocol != "dns":
			addFact(factAttempt, current.Destination, "")
		case id == "decoysplice.activity_loss":
			addFact(id, "", "")
		}
	}
	return counts
}

// listDifferences describes each fact that counts has too rarely or too often.
func (r *loadRecord) listDifferences(counts map[fact]int) (differences []string) {
	isInterrupted := map[string]bool{}
	for caused, count := range r.possible {
		isInterrupted[caused.source] = isInterrupted[caused.source] || count > r.confirmed[caused]
		if counts[caused] < r.confirmed[caused] || counts[caused] > count {
			differences = append(differences, fmt.Sprintf("%v occurs %d times, expected %d to %d", caused, counts[caused], r.confirmed[caused], count))
		}
	}
	for found := range counts {
		isFile := found.kind == factUpload || found.kind == factWrite
		if r.possible[found] == 0 && (!isFile || !isInterrupted[found.source]) { // That can be a part of an upload.
			differences = append(differences, fmt.Sprintf("%v occurs, but nothing has caused it", found))
		}
	}
	return slices.Sorted(slices.Values(differences))
}

func (c *cluster) startFollower(t *testing.T, outputPath string) (stop func()) {
	follower := exec.Command(c.Binary, "export", "cowrie", "--follow", "--output", outputPath, "--dir", c.Directory)
	testenv.RequireNoError(t, follower.Start())
	stop = sync.OnceFunc(func() { _, _ = follower.Process.Kill(), follower.Wait() })
	t.Cleanup(stop)
	return stop
}

// The visits go on through takeovers, the loss of an indexer, the restart of a follower and the suspension of their slots.
func TestEvidenceEqualsTheRecordOfALoad(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, lab.Options{ProxyCount: 3, IndexerCount: 2, AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	load := newGeneratedLoad(v, *evidenceVisitCount, *evidenceSeed)
	followedPath := filepath.Join(t.TempDir(), "cowrie.json")
	expectNoError := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	restartHost := func() {
		v.terminateNode("full-host-1")
		testenv.RequireNoError(t, c.Restart("full-host-1"))
		c.RunCLI(t, "health", "--wait", "1m")
	}

	stopFollower := c.startFollower(t, followedPath)
	load.runRound(func() { expectNoError(c.Kill("proxy-1")) })
	testenv.RequireNoError(t, c.Restart("proxy-1"))
	load.runRound(func() { expectNoError(errors.Join(c.EraseDisk("indexer-1"), c.Pause("proxy-2"))) })
	testenv.RequireNoError(t, errors.Join(c.Restart("indexer-1"), c.Resume("proxy-2")))
	restartHost()
	load.runRound(func() {
		stopFollower()
		expectNoError(errors.Join(c.Kill("indexer-2"), c.Restart("indexer-2")))
	})
	c.startFollower(t, followedPath)
	restartHost() // Each recorder ends with a scan.

	t.Logf("%d of %d facts are confirmed", len(load.confirmed), len(load.possible))
	for name, readEvents := range map[string]func() ([]byte, error){
		"export": func() ([]byte, error) { return c.RunCLI(t, "export", "cowrie"), nil }, "follower": func() ([]byte, error) { return os.ReadFile(followedPath) },
	} {
		waitForNoDifferences(t, name, func() []string {
			text, _ := readEvents() // The file exists from the follower's start.
			return load.listDifferences(countFacts(decodeLines[cowrieEvent](t, text)))
		})
	}
	events := decodeLines[cowrieEvent](t, c.RunCLI(t, "export", "cowrie"))
	if !t.Failed() {
		checkOtherViews(t, c, events)
	}
	if t.Failed() {
		outputDirectory := testenv.GetOutputDirectory(t, "logs", testenv.GetQualifiedName(t))
		testenv.RequireNoError(t, errors.Join(os.WriteFile(filepath.Join(outputDirectory, "cowrie.json"), c.RunCLI(t, "export", "cowrie"), 0o600),
			exec.Command("cp", followedPath, filepath.Join(outputDirectory, "followed.json")).Run()))
	}
}

func waitForNoDifferences(t *testing.T, view string, listDifferences func() []string) {
	t.Helper()
	differences := listDifferences()
	for deadline := time.Now().Add(time.Minute); len(differences) > 0 && time.Now().Before(deadline); differences = listDifferences() {
		time.Sleep(100 * time.Millisecond)
	}
	if len(differences) > 0 {
		t.Errorf("the %s has %d differences:\n%s", view, len(differences), strings.Join(differences[:min(len(differences), 30)], "\n"))
	}
}

func expectSameMap[Value comparable](t *testing.T, view string, actual, expected map[string]Value) {
	t.Helper()
	if !maps.Equal(actual, expected) {
		t.Errorf("%s has\n%v\nexpected\n%v", view, actual, expected)
	}
}

// checkOtherViews takes events that equal the record.
func checkOtherViews(t *testing.T, c *cluster, events []cowrieEvent) {
	type payload struct {
		SHA256       string
		SessionCount int `json:"session_count"`
		Ran          bool
	}
	payloads, sourcesByHash, firstCounts, urlCounts := map[string]payload{}, map[string]string{}, map[string]int{}, map[string]int{}
	counts := countFacts(events)
	for caused := range counts {
		if caused.kind == factWrite || caused.kind == factUpload {
			payloads[caused.hash], sourcesByHash[caused.hash], firstCounts[caused.hash] = payload{SHA256: caused.hash, SessionCount: 1}, caused.source, 1
		}
		if _, url, hasURL := strings.Cut(caused.name, "http://"); hasURL {
			urlCounts["[url:value = 'http://"+url+"']"] = 1
		}
	}
	delete(payloads, hashText(""))
	for caused := range counts {
		if caused.kind == factRun {
			payloads[caused.hash] = payload{SHA256: caused.hash, SessionCount: 1, Ran: true}
		}
	}
	// The indexers have been lost or restarted, and this index is new.
	for _, flags := range [][]string{nil, {"--index", t.TempDir()}} {
		actual := map[string]payload{}
		for _, listed := range decodeLines[payload](t, c.RunCLI(t, append([]string{"sessions", "payloads", "--json", "--limit", "0"}, flags...)...)) {
			actual[listed.SHA256] = listed
		}
		expectSameMap(t, fmt.Sprint("payloads ", flags), actual, payloads)
	}
	actualCounts := map[string]int{}
	for _, current := range events {
		if current.SHASum != "" && !current.Duplicate {
			actualCounts[current.SHASum]++
		}
	}
	expectSameMap(t, "the set of files that are no duplicates", actualCounts, firstCounts)

	var bundle struct {
		Objects []struct {
			Pattern string
			Count   int
		}
	}
	testenv.RequireNoError(t, json.Unmarshal(c.RunCLI(t, "export", "stix"), &bundle))
	clear(actualCounts)
	for pair := range slices.Chunk(bundle.Objects, 2) {
		if strings.HasPrefix(pair[0].Pattern, "[url:") {
			actualCounts[pair[0].Pattern] = pair[1].Count
		}
	}
	expectSameMap(t, "STIX", actualCounts, urlCounts)

	outputDirectory := t.TempDir()
	c.RunCLI(t, "export", "files", "--output", outputDirectory)
	expectFiles(t, "export files", os.DirFS(outputDirectory), ".", sourcesByHash, "")
	checkSearches(t, c, counts)
	checkBundles(t, c, events, counts, sourcesByHash)
}

// expectFiles compares a directory of samples with those of the sources that start with prefix.
func expectFiles(t *testing.T, view string, files fs.FS, directory string, sourcesByHash map[string]string, prefix string) {
	actual, expected := map[string]string{}, map[string]string{}
	entries, _ := fs.ReadDir(files, directory) // A bundle without files has no such directory.
	for _, entry := range entries {
		content, err := fs.ReadFile(files, filepath.Join(directory, entry.Name()))
		testenv.RequireNoError(t, err)
		actual[entry.Name()] = hashText(string(content))
	}
	for hash, source := range sourcesByHash {
		if strings.HasPrefix(source, prefix) {
			expected[hash] = hash
		}
	}
	expectSameMap(t, view, actual, expected)
}

// checkSearches searches for some facts of each kind.
func checkSearches(t *testing.T, c *cluster, counts map[fact]int) {
	searchCounts := map[string]int{}
	for caused := range counts {
		filter := map[string][]string{
			factCommand: {"--command", caused.name}, factWrite: {"--file-hash", caused.hash}, factUpload: {"--file-hash", caused.hash}, factRequest: {"--url", caused.name},
		}[caused.kind]
		if searchCounts[caused.kind]++; filter == nil || searchCounts[caused.kind] > *evidenceVisitCount/2 {
			continue
		}
		sessions := decodeLines[struct{ Source string }](t, c.RunCLI(t, append([]string{"sessions", "list", "--json"}, filter...)...))
		if len(sessions) != 1 || sessions[0].Source != caused.source {
			t.Errorf("%q selects %v, expected %s", filter, sessions, caused.source)
		}
	}
}

// checkBundles exports some of the visits.
func checkBundles(t *testing.T, c *cluster, events []cowrieEvent, counts map[fact]int, sourcesByHash map[string]string) {
	sessionsByAddress := map[string]string{}
	for _, current := range events {
		if current.SourceAddress != "" && len(sessionsByAddress) < *evidenceVisitCount/4 {
			sessionsByAddress[current.SourceAddress+":"] = current.Session
		}
	}
	for prefix, id := range sessionsByAddress {
		encoded := c.RunCLI(t, "export", "bundle", id)
		bundle, err := zip.NewReader(bytes.NewReader(encoded), int64(len(encoded)))
		testenv.RequireNoError(t, err)
		expectFiles(t, "the bundle of "+prefix, bundle, "files", sourcesByHash, prefix)
		var transcripts bytes.Buffer
		for _, member := range bundle.File {
			if strings.HasSuffix(member.Name, "/transcript.txt") {
				content, err := member.Open()
				testenv.RequireNoError(t, err)
				_, err = io.Copy(&transcripts, content)
				testenv.RequireNoError(t, err)
			}
		}
		expectedCounts := map[string]int{}
		for caused, count := range counts {
			switch {
			case !strings.HasPrefix(caused.source, prefix):
			case caused.kind == factWrite:
				expectedCounts["mode 0644, SHA-256 "+caused.hash] = count
			case caused.kind == factRequest:
				expectedCounts["GET "+caused.name] = count
			case caused.kind == factCommand:
				expectContains(t, transcripts.String(), caused.name)
			}
		}
		for part, expected := range expectedCounts {
			// A slot can read a file after the chmod of a later command.
			if count := strings.Count(strings.ReplaceAll(transcripts.String(), "mode 0755", "mode 0644"), part); count != expected {
				t.Errorf("the transcripts of %s have %q %d times, expected %d", prefix, part, count, expected)
			}
		}
	}
}
