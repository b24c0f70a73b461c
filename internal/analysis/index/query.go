package index

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A query is written once, as a function of one index. It returns partial results, which a
// method of Catalog merges, whether they come from several cells or from several cores.

const (
	maxStripeCount = 16
	// minStripeSize is the number of blocks from which a stripe repays its connection.
	minStripeSize = 4
)

// A stripe is a share of an index: the keys whose remainder by count is index. Its zero value has all.
type stripe struct{ index, count uint64 }

func (s stripe) containsKey(key uint64) bool { return s.count == 0 || key%s.count == s.index }

// query has a Request and a Response that encoding/gob can carry.
type query[Request, Response any] struct {
	name   string
	answer func(context.Context, *Index, Request) ([]Response, error)
}

// queryHandler answers an encoded request.
type queryHandler struct {
	answer func(ctx context.Context, x *Index, request []byte) ([]byte, error)
	// isUpdate is true if the query writes to the index.
	isUpdate bool
}

var queryHandlers = map[string]queryHandler{}

func defineQuery[Request, Response any](name string, isUpdate bool, answer func(context.Context, *Index, Request) ([]Response, error)) query[Request, Response] {
	queryHandlers[name] = queryHandler{isUpdate: isUpdate, answer: func(ctx context.Context, x *Index, encoded []byte) ([]byte, error) {
		var request Request
		if err := decodeValue(encoded, &request); err != nil {
			return nil, err
		}
		responses, err := answer(ctx, x, request)
		if err != nil {
			return nil, err
		}
		return encodeValue(responses)
	}}
	return query[Request, Response]{name: name, answer: answer}
}

// defineUpdate defines a query that first reads the new records of the log.
func defineUpdate[Request, Response any](name string, answer func(context.Context, *Index, Request) (Response, error)) query[Request, Response] {
	return defineQuery(name, true, func(ctx context.Context, x *Index, request Request) ([]Response, error) {
		response, err := answer(ctx, x, request)
		return []Response{response}, err
	})
}

// defineLookup defines a query that runs in one transaction.
func defineLookup[Request, Response any](name string, answer func(*transaction, Request) Response) query[Request, Response] {
	return defineQuery(name, false, func(ctx context.Context, x *Index, request Request) (responses []Response, err error) {
		err = x.runRead(ctx, func(t *transaction) { responses = []Response{answer(t, request)} })
		return responses, err
	})
}

// defineScan defines a query that runs in a transaction for each stripe. They may see
// different versions of the index, but each session is in only one of them.
func defineScan[Request, Response any](name string, answer func(*transaction, Request) Response) query[Request, Response] {
	return defineQuery(name, false, func(ctx context.Context, x *Index, request Request) ([]Response, error) {
		var blockCount int
		if err := x.runRead(ctx, func(t *transaction) { t.scanRow(`SELECT count(*) FROM blocks`, nil, &blockCount) }); err != nil {
			return nil, err
		}
		responses := make([]Response, max(min(blockCount/x.minStripeSize, cap(x.stripeSlots)), 1))
		stripes, ctx := errgroup.WithContext(ctx)
		for index := range responses {
			stripes.Go(func() error {
				x.stripeSlots <- struct{}{}
				defer func() { <-x.stripeSlots }()
				return x.runRead(ctx, func(t *transaction) {
					t.stripe = stripe{index: uint64(index), count: uint64(len(responses))}
					// A scan reads each page once, so all stripes together need no more cache than one connection.
					t.setCacheSize(cacheSizeKiB / len(responses))
					responses[index] = answer(t, request)
				})
			})
		}
		return responses, stripes.Wait()
	})
}

func (t *transaction) setCacheSize(sizeKiB int) {
	_, err := t.tx.Exec(fmt.Sprintf(`PRAGMA cache_size = -%d`, sizeKiB))
	t.checkError(err)
}

func getStripeLimit() int { return min(runtime.GOMAXPROCS(0), maxStripeCount) }

// ask returns the partial results of the indexes that answer, in any order. Neither side may modify request.
func (d query[Request, Response]) ask(q *inquiry, request Request) (responses []Response) {
	if q.err != nil {
		return nil
	}
	if q.local != nil {
		responses, err := d.answer(q.ctx, q.local, request)
		if q.addError(err); err != nil {
			return nil
		}
		return responses
	}
	var mutex sync.Mutex
	q.askCells(func(cell *cellClient) error {
		added, err := d.askCell(q.ctx, cell, request)
		mutex.Lock()
		defer mutex.Unlock()
		responses = append(responses, added...)
		return err
	})
	return responses
}

func (d query[Request, Response]) askCell(ctx context.Context, cell *cellClient, request Request) (responses []Response, err error) {
	encoded, err := encodeValue(request)
	if err == nil {
		encoded, err = cell.callIndexers(ctx, d.name, encoded)
	}
	if err == nil {
		err = decodeValue(encoded, &responses)
	}
	return responses, err
}
