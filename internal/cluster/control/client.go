package control

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

const (
	// PollInterval is the longest time for which a controller holds a Poll.
	PollInterval = 2 * time.Second
	callTimeout  = 2 * PollInterval
)

// Client calls whichever controller is available. It is not safe for concurrent
// use.
type Client struct {
	transport   *rpc.Client
	controllers []config.Controller
	// preferredIndex starts at random, which spreads nodes over controllers.
	preferredIndex int
}

// NewClient returns a client for one or more controllers.
func NewClient(controllers []config.Controller, credentials *pki.Credentials) *Client {
	return &Client{
		transport:      rpc.NewClient(credentials.ClientConfig(pki.RoleController)),
		controllers:    controllers,
		preferredIndex: rand.IntN(len(controllers)),
	}
}

// Close closes the client's connections.
func (c *Client) Close() { c.transport.Close() }

// Call tries each controller once, starting with the last one that answered.
func Call[Request, Response any](ctx context.Context, client *Client, method rpc.Method[Request, Response], request Request) (response Response, err error) {
	var failures []error
	for range client.controllers {
		controller := client.controllers[client.preferredIndex%len(client.controllers)]
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err = method.Call(callContext, client.transport, controller.Address.String(), request)
		cancel()
		if !errors.Is(err, rpc.ErrUnavailable) {
			return response, err
		}
		failures = append(failures, fmt.Errorf("  %s: %w", controller.Name, err))
		client.preferredIndex++
	}
	return response, fmt.Errorf("no controller is available:\n%w", errors.Join(failures...))
}

// ListAvailableControllers returns the names of those that are in the majority.
func ListAvailableControllers(ctx context.Context, controllers []config.Controller, credentials *pki.Credentials) []string {
	names := make([]string, len(controllers))
	var group sync.WaitGroup
	for index, node := range controllers {
		group.Go(func() {
			client := NewClient([]config.Controller{node}, credentials)
			defer client.Close()
			if _, err := Call(ctx, client, GetStatus, struct{}{}); err == nil {
				names[index] = node.Name
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
