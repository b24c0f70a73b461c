// Package webhook posts escalations, alerts and new download URLs to an HTTP endpoint.
// Each is delivered at least once: the checkpoint advances only after a 2xx answer.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol/event"
)

const (
	checkpointVersion = 1
	// maxBatchSize is the number of notifications in one request.
	maxBatchSize = 50
	// maxURLCount is the number of URLs that are remembered as sent.
	maxURLCount                  = 100_000
	requestTimeout               = 30 * time.Second
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
)

type checkpoint struct {
	Version  int            `json:"version"`
	Position index.Position `json:"position"`
	// URLHashes is ordered by age.
	URLHashes []uint64 `json:"url_hashes"`
	// HasEpochIDs is false in the file of a release whose escalation IDs had no epoch.
	HasEpochIDs bool `json:"epoch_ids"`
	// UpgradeTime is when such a file was first opened.
	UpgradeTime time.Time `json:"upgrade_time,omitzero"`
}

// Sender follows the feed for one endpoint.
type Sender struct {
	// Filter limits the events to those of the rules that it names. It is set before the first page.
	Filter index.Filter

	endpoint       endpoint
	checkpointPath string
	checkpoint     checkpoint
	isSent         map[uint64]bool
}

// Open resumes from the file at checkpointPath, or else starts at the result of findStart.
// destination is a URL, followed by a line NAME: VALUE for each header.
func Open(destination, checkpointPath string, findStart func() (index.Position, error)) (*Sender, error) {
	parsed, err := parseEndpoint(destination)
	if err != nil {
		return nil, err
	}
	s := &Sender{endpoint: parsed, checkpointPath: checkpointPath, isSent: make(map[uint64]bool)}
	encoded, err := os.ReadFile(checkpointPath)
	if errors.Is(err, fs.ErrNotExist) {
		position, err := findStart()
		if err != nil {
			return nil, err
		}
		return s, s.saveCheckpoint(position)
	}
	if err := cmp.Or(err, json.Unmarshal(encoded, &s.checkpoint)); err != nil {
		return nil, fmt.Errorf("resume from %s: %w", checkpointPath, err)
	}
	if s.checkpoint.Version != checkpointVersion {
		return nil, fmt.Errorf("resume from %s: version is %d, expected %d", checkpointPath, s.checkpoint.Version, checkpointVersion)
	}
	if !s.checkpoint.HasEpochIDs {
		s.checkpoint.UpgradeTime = time.Now()
	}
	for _, hash := range s.checkpoint.URLHashes {
		s.isSent[hash] = true
	}
	return s, nil
}

// GetPosition returns the position of the last checkpoint.
func (s *Sender) GetPosition() index.Position { return s.checkpoint.Position }

// SendPage delivers the notifications in page. It retries until ctx ends.
func (s *Sender) SendPage(ctx context.Context, page index.FeedPage) error {
	var notifications []notification
	for _, item := range page.Items {
		switch details := item.Event.(type) {
		case event.HandoffBegin, event.RuleMatch:
			notifications = append(notifications, s.describeRuleEvent(item, details)...)
		case event.Retraction:
			item.Sequence, item.Epoch = details.Sequence, details.Epoch
			voided := s.describeRuleEvent(item, details.Event)
			// Either release may have sent it. Any other escalation with the ID of epoch 0 is void too.
			if item.Epoch > 0 && details.Time.Before(s.checkpoint.UpgradeTime) {
				item.Epoch = 0
				voided = append(voided, s.describeRuleEvent(item, details.Event)...)
			}
			for _, sent := range voided {
				notifications = append(notifications, newRetraction(sent))
			}
		}
		for _, found := range item.FindURLs() {
			if hash := xxhash.Sum64String(found); !s.isSent[hash] {
				s.addURLHash(hash)
				notifications = append(notifications, newDownload(item, found, hash))
			}
		}
	}
	if len(notifications) == 0 && page.Next.CountAwaitedEnds() == s.checkpoint.Position.CountAwaitedEnds() {
		return nil
	}
	for batch := range slices.Chunk(notifications, maxBatchSize) {
		if err := s.deliverBatch(ctx, batch); err != nil {
			return err
		}
	}
	return s.saveCheckpoint(page.Next)
}

// describeRuleEvent returns at most one notification. A tag has one only if Filter names its rule.
func (s *Sender) describeRuleEvent(item index.FeedItem, details event.Event) []notification {
	var created notification
	switch details := details.(type) {
	case event.HandoffBegin:
		created = newRuleNotification(item, "escalation", details.Rule, details.Command)
	case event.RuleMatch:
		if details.Outcome == event.RuleAlerted {
			created = newRuleNotification(item, "alert", details.Rule, details.Command)
		} else if details.Outcome == event.RuleTagged && s.Filter.HasRuleCriteria() {
			created = newRuleNotification(item, "tag", details.Rule, details.Command)
		}
		created.IsTruncated = created.IsTruncated || details.IsTruncated
	}
	if created.Type == "" || !s.Filter.AcceptsRule(created.Rule) {
		return nil
	}
	return []notification{created}
}

func (s *Sender) addURLHash(hash uint64) {
	if len(s.checkpoint.URLHashes) >= maxURLCount {
		delete(s.isSent, s.checkpoint.URLHashes[0])
		s.checkpoint.URLHashes = s.checkpoint.URLHashes[1:]
	}
	s.checkpoint.URLHashes = append(s.checkpoint.URLHashes, hash)
	s.isSent[hash] = true
}

func (s *Sender) saveCheckpoint(position index.Position) error {
	s.checkpoint.Version, s.checkpoint.Position, s.checkpoint.HasEpochIDs = checkpointVersion, position, true
	encoded, err := json.Marshal(s.checkpoint)
	if err != nil {
		return err
	}
	return atomicfile.Write(s.checkpointPath, encoded, 0o600)
}

func (s *Sender) deliverBatch(ctx context.Context, batch []notification) error {
	var body bytes.Buffer
	events, err := exactjson.Marshal(batch)
	if err := cmp.Or(err, sanitize.WriteDisplayJSON(&body, map[string]any{"text": formatText(batch), "events": json.RawMessage(events)})); err != nil {
		return err
	}
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		err := s.postBody(ctx, body.Bytes())
		if err == nil {
			return nil
		}
		slog.Warn("the webhook failed and will be retried", "error", err, "delay", delay)
		sleep.For(ctx, delay)
	}
	return ctx.Err()
}

// postBody follows no redirect.
func (s *Sender) postBody(ctx context.Context, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.endpoint.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header, request.Host = s.endpoint.header, s.endpoint.header.Get("Host")
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // The url.Error holds the endpoint.
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the status is %d, expected 2xx", response.StatusCode)
	}
	return nil
}
