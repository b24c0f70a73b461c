package writer

import (
	"context"
	"errors"
	"fmt"

	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

func callNode[Response any](ctx context.Context, w *Writer, node config.Node, request transport.Request) (response Response, err error) {
	conn, err := transport.Dial(ctx, w.tls, node, request)
	if err != nil {
		return response, err
	}
	defer conn.Close()
	err = conn.ReadJSON(&response)
	return response, err
}

// callQuorum calls all nodes, and passes their responses to visit until all machines but one
// have answered. Each durable batch was on one of those.
func callQuorum[Response any](ctx context.Context, nodes []config.Capture, call func(context.Context, config.Node) (Response, error), visit func(Response)) error {
	type answer struct {
		machine  string
		response Response
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, missingCounts := make(chan answer, len(nodes)), map[string]int{}
	for _, node := range nodes {
		missingCounts[node.Machine]++
		go func() {
			response, err := call(ctx, node.Node)
			answers <- answer{machine: node.Machine, response: response, err: err}
		}()
	}
	var failures []error
	for range nodes {
		result := <-answers
		if result.err != nil {
			failures = append(failures, result.err)
			continue
		}
		visit(result.response)
		missingCounts[result.machine]--
		if missingCounts[result.machine] == 0 {
			delete(missingCounts, result.machine)
		}
		if len(missingCounts) < replica.CopyCount {
			return nil
		}
	}
	return fmt.Errorf("%d capture machines did not answer: %w", len(missingCounts), errors.Join(failures...))
}
