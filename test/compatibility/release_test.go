// Package compatibility_test reads files that a released build wrote. See testdata/README.md.
package compatibility_test

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/archive"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cli"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/persona"
)

const firstRelease = "0.1.0"

// archivedReleases are those whose files include a bucket's objects.
var archivedReleases = []string{firstRelease, "cf83a1b", "151484b"}

func runForEachRelease(t *testing.T, check func(t *testing.T, release string)) {
	for _, release := range append(slices.Clone(archivedReleases), "8d213c5", "5e986ed4") {
		t.Run(release, func(t *testing.T) { check(t, release) })
	}
}

// extractRelease makes a copy of the release's files the working directory.
func extractRelease(t *testing.T, release string) {
	directory := t.TempDir()
	paths, _ := fs.Glob(os.DirFS("."), "testdata/"+release+"*.zip")
	for _, path := range paths {
		files, err := zip.OpenReader(path)
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, errors.Join(os.CopyFS(directory, files), files.Close()))
	}
	t.Chdir(directory)
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	testenv.RequireNoError(t, err)
	return string(content)
}

func runCommand(t *testing.T, commandLine string) string {
	t.Helper()
	var output strings.Builder
	root := cli.NewRootCommand()
	root.SetOut(&output)
	root.SetArgs(strings.Fields(commandLine + " --dir ."))
	if err := root.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%s: %v", commandLine, err)
	}
	return output.String()
}

// requireObjects compares lines of JSON in any order. actual may have additional keys.
func requireObjects(t *testing.T, actual, expectedPath string) {
	t.Helper()
	decodeLines := func(text string) (objects []map[string]any) {
		for line := range strings.Lines(text) {
			objects = append(objects, nil)
			testenv.RequireNoError(t, json.Unmarshal([]byte(line), &objects[len(objects)-1]))
		}
		return objects
	}
	unmatched := decodeLines(actual)
	// The changelog's upgrade steps have this renaming.
	for _, expected := range decodeLines(strings.ReplaceAll(readFile(t, expectedPath), `"cause":{`, `"caused_by":{`)) {
		index := slices.IndexFunc(unmatched, func(candidate map[string]any) bool {
			for key, value := range expected {
				if !reflect.DeepEqual(candidate[key], value) {
					return false
				}
			}
			return true
		})
		if index < 0 {
			t.Fatalf("the output lacks %v of %s:\n%s", expected, expectedPath, actual)
		}
		unmatched = slices.Delete(unmatched, index, index+1)
	}
	if len(unmatched) > 0 {
		t.Errorf("%s does not list %v", expectedPath, unmatched)
	}
}

func listRecords(t *testing.T, log *reader.Reader) (string, error) {
	var listing strings.Builder
	err := log.Read(t.Context(), record.Filter{}, func(entry reader.Entry) error {
		_, err := fmt.Fprintf(&listing, "%s %d %d %d %.8x\n", entry.Session, entry.Sequence, entry.Time.UnixNano(), entry.Type, sha256.Sum256(entry.Payload))
		return err
	})
	return listing.String(), err
}

func waitForAllRecords(t *testing.T, log *reader.Reader) {
	t.Helper()
	testenv.WaitUntil(t, "the log equals expected/records.txt", func() bool {
		actual, err := listRecords(t, log)
		return err == nil && log.CheckLoss() == nil && actual == readFile(t, "expected/records.txt")
	})
}

// startNodes runs three nodes on copies of the directories that pattern matches.
func startNodes(t *testing.T, pattern string, storage config.Storage) *capturetest.Cluster {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b", "c"}, OnDisk: true, MaintenanceInterval: 50 * time.Millisecond})
	for _, node := range cluster.Nodes {
		node.Stop()
	}
	directories, _ := fs.Glob(os.DirFS("."), pattern)
	for index, directory := range directories {
		testenv.RequireNoError(t, os.RemoveAll(cluster.Nodes[index].Directory))
		testenv.RequireNoError(t, os.CopyFS(cluster.Nodes[index].Directory, os.DirFS(directory)))
	}
	for _, node := range cluster.Nodes {
		node.Start()
		node.SetStorage(storage)
	}
	return cluster
}

func TestSegmentsReadOffline(t *testing.T) { runForEachRelease(t, checkOfflineRead) }

func checkOfflineRead(t *testing.T, release string) {
	extractRelease(t, release)
	deployment, err := config.Load(config.FileName)
	testenv.RequireNoError(t, err)
	waitForAllRecords(t, reader.NewOffline(deployment.Captures))
}

func TestNodesServeSegmentsAndFindNoDamage(t *testing.T) { runForEachRelease(t, checkNodes) }

func checkNodes(t *testing.T, release string) {
	extractRelease(t, release)
	cluster := startNodes(t, "data/capture-*", config.Storage{})
	waitForAllRecords(t, cluster.NewReader())
	for _, node := range cluster.Nodes {
		node.WaitForCatchUp() // That includes an audit of its manifest.
		if status := node.RequestStatus(transport.OperationStatus); status.CorruptCount+status.LostCount != 0 {
			t.Errorf("%s reports %d corrupt and %d lost batches, expected none", node.Name, status.CorruptCount, status.LostCount)
		}
	}
}

func TestManifestsRevealDeletedSegments(t *testing.T) {
	extractRelease(t, "151484b")
	deployment, err := config.Load(config.FileName)
	testenv.RequireNoError(t, err)
	paths, _ := fs.Glob(os.DirFS("."), "data/capture-*/*.segment*")
	for _, path := range paths {
		testenv.RequireNoError(t, os.Remove(path))
	}
	log := reader.NewOffline(deployment.Captures)
	if _, err := listRecords(t, log); !errors.Is(log.CheckLoss(), transport.ErrLost) {
		t.Fatalf("the read returned %v and reported no loss", err)
	}
}

func TestNodesServeTheArchive(t *testing.T) {
	for _, release := range archivedReleases {
		t.Run(release, func(t *testing.T) { checkArchive(t, release) })
	}
}

func checkArchive(t *testing.T, release string) {
	for name, pattern := range map[string]string{"after eviction": "evicted/capture-*", "with empty disks": ""} {
		t.Run(name, func(t *testing.T) {
			extractRelease(t, release)
			settings := capturetest.StartBucket(t, nil).Settings
			bucket, err := archive.Open(settings)
			testenv.RequireNoError(t, err)
			objectNames, _ := fs.Glob(os.DirFS("archive"), "*/*")
			for _, objectName := range objectNames {
				testenv.RequireNoError(t, bucket.WriteObject(t.Context(), objectName, []byte(readFile(t, "archive/"+objectName))))
			}
			waitForAllRecords(t, startNodes(t, pattern, config.Storage{Archive: &settings}).NewReader())
		})
	}
}

func TestIndexContinuesAndRebuilds(t *testing.T) { runForEachRelease(t, checkIndex) }

func checkIndex(t *testing.T, release string) {
	extractRelease(t, release)
	for _, update := range []string{"sessions index", "sessions index --rebuild"} {
		runCommand(t, update)
		requireObjects(t, runCommand(t, "sessions list --json"), "expected/sessions.jsonl")
		requireObjects(t, runCommand(t, "sessions list --json --command cat"), "expected/search.jsonl")
		requireObjects(t, runCommand(t, "export files --output "+t.TempDir()), "expected/files.jsonl")
		checkHandoffCounters(t)
	}
}

// checkHandoffCounters compares the index's counters with the release's sessions, which all left right after their handoff.
func checkHandoffCounters(t *testing.T) {
	t.Helper()
	opened, err := index.Open("data/index", reader.NewOffline(nil))
	testenv.RequireNoError(t, err)
	defer opened.Close()
	statistics, err := opened.GetStatistics(t.Context(), time.Date(2028, 1, 1, 0, 0, 0, 0, time.UTC), 2*365*24*time.Hour)
	testenv.RequireNoError(t, err)
	expected := float64(strings.Count(readFile(t, "expected/sessions.jsonl"), `"handoff":"committed"`))
	if totals := statistics.Total.Values; totals["handoffs_committed"] != expected || totals["handoff_departures"] != expected {
		t.Errorf("the totals are %v, expected %.0f committed handoffs and as many departures", totals, expected)
	}
}

func TestEventExportResumesAtItsCheckpoint(t *testing.T) {
	for _, release := range []string{firstRelease, "151484b", "8d213c5", "5e986ed4"} {
		t.Run(release, func(t *testing.T) {
			extractRelease(t, release)
			runCommand(t, "export cowrie --output cowrie.json")
			requireObjects(t, readFile(t, "cowrie.json"), "expected/cowrie.jsonl")
		})
	}
}

func TestConfigurationAndRulesAreValidOnceThePersonaIsUpdated(t *testing.T) {
	testenv.RequireRoot(t)
	binary := labtest.Build(t)
	extractRelease(t, firstRelease)
	previous := editPersona(t)
	output, err := exec.CommandContext(t.Context(), binary, "config", "check").CombinedOutput()
	if err == nil || !strings.Contains(string(output), "persona learn --update") {
		t.Fatalf("config check returned %v and printed %q, expected the upgrade step", err, output)
	}
	update := exec.CommandContext(t.Context(), binary, "persona", "learn", "--update", "--output", personaPath, "--timing-rounds", "3")
	if output, err = update.CombinedOutput(); err != nil {
		t.Fatalf("persona learn: %v\n%s", err, output)
	}
	requireUpdatedPersona(t, previous)
	runCommand(t, "config check")
	t.Chdir("site")
	runCommand(t, "config check")
}

func TestPublicIdentityIsUnchanged(t *testing.T) {
	extractRelease(t, firstRelease)
	host, err := persona.Load(personaPath)
	testenv.RequireNoError(t, err)
	identities, err := persona.OpenIdentities("identities")
	testenv.RequireNoError(t, err)
	identity, err := identities.Get(host, netip.MustParseAddr("100.64.0.5"))
	testenv.RequireNoError(t, err)
	actual := identity.Hostname + "\n"
	for _, signer := range identity.HostKeys {
		key, err := ssh.NewPublicKey(signer.Public())
		testenv.RequireNoError(t, err)
		actual += ssh.FingerprintSHA256(key) + "\n"
	}
	if expected := readFile(t, "expected/identity.txt"); actual != expected {
		t.Errorf("the host name and key fingerprints are:\n%sexpected:\n%s", actual, expected)
	}
}
