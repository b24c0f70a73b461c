package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
)

// getReceiptDirectory returns the path with one file for each capture node. It is not in etcd,
// since a receipt changes every few seconds and needs no majority.
func (c *controller) getReceiptDirectory() string {
	return filepath.Join(c.node.Directory, "receipts.v1")
}

// exchangeReceipt serves transport.ExchangeReceipt.
func (c *controller) exchangeReceipt(_ context.Context, caller string, next record.BatchSet) (kept record.BatchSet, err error) {
	if current := c.store.Load(); current != nil && current.getSnapshot().roles[caller] == "" {
		return kept, fmt.Errorf("%s is not in the inventory", caller)
	}
	path := filepath.Join(c.getReceiptDirectory(), url.PathEscape(caller))
	if next.IsEmpty() {
		encoded, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return kept, nil
		}
		_ = json.Unmarshal(encoded, &kept) // The caller replaces a damaged receipt, which stays empty.
		return kept, err
	}
	encoded, err := json.Marshal(next)
	if err = errors.Join(err, atomicfile.CreateDirectories(c.getReceiptDirectory(), 0o700)); err != nil {
		return kept, err
	}
	return next, atomicfile.Write(path, encoded, 0o600)
}

// dropReceipts gives up the log of the nodes that previous has and next lacks.
func (c *controller) dropReceipts(previous, next *config.Deployment) {
	for _, node := range previous.Captures {
		if _, isKept := next.FindNode(node.Name); isKept {
			continue
		}
		if err := os.Remove(filepath.Join(c.getReceiptDirectory(), url.PathEscape(node.Name))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("the receipt of a removed capture node stays", "capture_node", node.Name, "error", err)
		}
	}
}
