package index

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// damageMarkName is that of a file beside an index that the next indexer replaces.
const damageMarkName = "damaged"

var errBehind = fmt.Errorf("%w: the indexer is catching up", reader.ErrIncomplete)

// Serve makes x, whose log is that of one cell, an indexer: it follows the log and answers
// the queries of catalogs until ctx ends.
// It ends with an error once it finds x damaged, and OpenOrReplace then deletes that.
func (x *Index) Serve(ctx context.Context, listener net.Listener, credentials *pki.Credentials) error {
	// Each user of x holds calls for reading, so that the caller can close x.
	var calls sync.RWMutex
	defer calls.Lock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	x.reportDamage = cancel
	calls.RLock()
	go func() {
		defer calls.RUnlock()
		x.Follow(ctx)
	}()
	mux := http.NewServeMux()
	checkRevocations := func() error {
		if credentials.MayLackRevocations() {
			return fmt.Errorf("%w: the indexer may lack a revocation until a controller or half of the nodes have answered since its start", rpc.ErrUnavailable)
		}
		return nil
	}
	callProbe.Handle(mux, func(context.Context, string, struct{}) (struct{}, error) { return struct{}{}, checkRevocations() })
	callQuery.Handle(mux, func(callContext context.Context, _ string, encoded rpc.RawRequest) (rpc.RawResponse, error) {
		if err := checkRevocations(); err != nil {
			return nil, err
		}
		if !calls.TryRLock() {
			return nil, rpc.ErrUnavailable
		}
		defer calls.RUnlock()
		var request queryRequest
		if err := decodeValue(encoded, &request); err != nil {
			return nil, err
		}
		body, err := x.answerQuery(ctx, callContext, request)
		status := indexerStatus{Freshness: x.GetFreshness(), Loss: encodeError(x.log.CheckLoss()), Cells: x.log.ListCells()}
		return encodeValue(queryResponse{Status: status, Error: encodeError(err), Body: body})
	})
	err := rpc.Serve(ctx, tls.NewListener(listener, credentials.ServerConfig(clientRoles...)), mux)
	if cause := context.Cause(ctx); isDamage(cause) {
		return errors.Join(fmt.Errorf("the next start rebuilds the index: %w", cause), os.WriteFile(filepath.Join(x.directory, damageMarkName), nil, 0o600))
	}
	return err
}

// answerQuery runs updates in serverContext, because the hasher loses its state if one is canceled.
func (x *Index) answerQuery(serverContext, ctx context.Context, request queryRequest) (body []byte, err error) {
	handler, isKnown := queryHandlers[request.Query]
	if !isKnown {
		return nil, fmt.Errorf("query %.80q is unknown: the indexer and the command need the same release", request.Query)
	}
	if handler.isUpdate || request.NeedsUpdate {
		err = x.checkLag(request.NeedsUpdate || request.Query != updateQuery.name)
	}
	if err == nil && request.NeedsUpdate {
		err = errors.Join(x.Update(serverContext), x.AwaitFiles(serverContext))
	}
	if handler.isUpdate {
		ctx = serverContext
	}
	if err == nil {
		body, err = handler.answer(ctx, x, request.Body)
	}
	if cell := x.log.GetCell(); cell != request.Cell {
		return nil, fmt.Errorf("it is in cell %q: update the deployment file", cell)
	}
	return body, err
}

// checkLag spares a caller the wait for a backlog, since another indexer may have none.
func (x *Index) checkLag(needsFiles bool) error {
	freshness := x.freshness.Load()
	warning := describeLag("Sessions", freshness.Time)
	if needsFiles {
		warning = cmp.Or(warning, describeLag("File hashes", *x.filesTime.Load()))
	}
	if warning == "" || freshness.Failure != "" && x.log.CheckLoss() == nil { // An update reports the failure.
		return nil
	}
	return fmt.Errorf("%w: %s", errBehind, warning)
}

// CheckFreshness returns an error if the index is behind the log.
func (x *Index) CheckFreshness() error {
	freshness := x.GetFreshness()
	return encodedError{Text: cmp.Or(freshness.Failure, freshness.Warning)}.toError()
}

// OpenOrReplace is Open, but deletes an index that is damaged.
func OpenOrReplace(directory string, log *reader.Reader) (*Index, error) {
	x, err := Open(directory, log)
	if _, markErr := os.Stat(filepath.Join(directory, damageMarkName)); err == nil && markErr == nil {
		err = errors.Join(sqlite3.CORRUPT, x.Close())
	}
	if !isDamage(err) {
		return x, err
	}
	slog.Warn("rebuilding the damaged index", "directory", directory, "error", err)
	if err := cmp.Or(Remove(directory), os.RemoveAll(filepath.Join(directory, damageMarkName))); err != nil {
		return nil, err
	}
	return Open(directory, log)
}

func isDamage(err error) bool {
	return errors.Is(err, sqlite3.CORRUPT) || errors.Is(err, sqlite3.NOTADB)
}
