package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

var (
	sequencesPath = flag.String("sequences", "testdata/sequences.jsonl", "model-written SSH sessions, whose {NAME}, {NUMBER}, {ADDRESS} and {KEY} are drawn for each run")
	sequenceRuns  = flag.Int("sequence-runs", 3, "sessions for each sequence")
)

// sequence is one session of testdata/sequences.py.
type sequence struct {
	ID       string           `json:"id"`
	Steps    []map[string]any `json:"steps"`
	User     string           `json:"user"`
	Password string           `json:"password"`
	Address  netip.Addr       `json:"address"`
	Source   netip.Addr       `json:"source"`
}

func drawSequences(t *testing.T, random *rand.Rand) (sequences []sequence) {
	drawText := func(alphabet string, size int) string {
		text := make([]byte, size)
		for position := range text {
			text[position] = alphabet[random.IntN(len(alphabet))]
		}
		return string(text)
	}
	alphabets := []string{"abcdefghijklmnopqrstuvwxyz", "0123456789abcdef", "ABCDEFGHIJKLMnopqrstuvwxyz0123456789"}
	for range *sequenceRuns {
		for line := range bytes.Lines(readFile(t, *sequencesPath)) {
			values := strings.NewReplacer(
				"{NAME}", drawText(alphabets[random.IntN(len(alphabets))], 5+random.IntN(8)), "{NUMBER}", fmt.Sprint(2+random.IntN(1<<20)),
				"{ADDRESS}", fmt.Sprint("192.0.2.", 1+random.IntN(250)),
				"{KEY}", "ssh-rsa "+base64.StdEncoding.EncodeToString([]byte(drawText(alphabets[2]+"\xff\xfb", 279)))+" "+drawText(alphabets[0], 7))
			sequences = append(sequences, decodeLines[sequence](t, []byte(values.Replace(string(line))))...)
		}
	}
	return sequences
}

// playSequences gives each sequence without a source a new one, and returns its session by that when all have ended.
func (r *triage) playSequences(t *testing.T, sequences []sequence) map[netip.Addr]index.Summary {
	service := r.FindService(t, "ssh")
	for position := range sequences {
		current := &sequences[position]
		if !current.Source.IsValid() {
			r.lastSource = r.lastSource.Next()
			current.Source = r.lastSource
		}
		if current.Address, current.Password = service.Address, service.Password; current.User == "" {
			current.User = service.User
		}
	}
	plan, err := json.Marshal(sequences)
	testenv.RequireNoError(t, err)
	command := r.Command(lab.AttackerNamespace, "/usr/bin/python3", "testdata/sequences.py")
	command.Stdin, command.Stderr = bytes.NewReader(plan), t.Output()
	testenv.RequireNoError(t, command.Run())
	r.playedCount += len(sequences)
	var summaries []index.Summary
	testenv.WaitUntil(t, "the log has the close of each session", func() bool {
		summaries = r.listSessions(t, "--protocol", "ssh", "--state", "closed")
		return len(summaries) == r.playedCount
	})
	bySource := map[netip.Addr]index.Summary{}
	for _, summary := range summaries {
		if slices.ContainsFunc(sequences, func(played sequence) bool { return played.Source == summary.Source.Addr() }) {
			bySource[summary.Source.Addr()] = summary
		}
	}
	return bySource
}

func (r *triage) listSessions(t *testing.T, filters ...string) []index.Summary {
	return decodeLines[index.Summary](t, r.RunCLI(t, append([]string{"sessions", "list", "--json"}, filters...)...))
}

// scoreCampaigns returns the precision and the recall over the pairs of sessions with commands.
func scoreCampaigns(sequences []sequence, sessions map[netip.Addr]index.Summary) (precision, recall float64) {
	var correctCount, groupedCount, relatedCount float64
	for position, a := range sequences {
		for _, b := range sequences[:position] {
			if sessions[a.Source].CommandCount == 0 || sessions[b.Source].CommandCount == 0 {
				continue
			}
			isGrouped, isRelated := sessions[a.Source].Campaign == sessions[b.Source].Campaign, a.ID == b.ID
			for count, isCounted := range map[*float64]bool{&groupedCount: isGrouped, &relatedCount: isRelated, &correctCount: isGrouped && isRelated} {
				if isCounted {
					*count++
				}
			}
		}
	}
	return correctCount / groupedCount, correctCount / relatedCount
}
