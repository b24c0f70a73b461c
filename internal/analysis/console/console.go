// Package console serves the web console: a static page, and the JSON API that
// it calls with a bearer token. The page is JavaScript with JSDoc types, which
// tsc checks and browsers run as it is.
package console

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"embed"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"sync"

	"decoysplice/internal/analysis/backtest"
	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/cluster/rpc"
)

// securityPolicy admits no inline script and no other origin. The terminal
// player needs WebAssembly and style attributes.
const securityPolicy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; style-src-attr 'unsafe-inline'; " +
	"connect-src 'self'; img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed web
var embedded embed.FS

// Options connects a console to a deployment.
type Options struct {
	// Token authorizes every call of the API.
	Token       string
	Index       *index.Catalog
	OpenSession func(index.Summary) view.Session
	// Emulate is as in backtest.Sources.
	Emulate func(context.Context, []backtest.Replay) []backtest.Verdict
	// CheckNodes returns the state of the nodes that it could determine.
	CheckNodes func(context.Context) ([]Node, error)
	// EscalateSession returns when the session is on a full machine, or with the cause of an abort.
	EscalateSession func(context.Context, index.Summary) (index.Summary, error)
}

type server struct {
	Options
	health healthMonitor
}

// Serve answers on listener and keeps the index current, until ctx ends.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	s := &server{Options: options}
	page, err := fs.Sub(embedded, "web")
	if err != nil {
		return err
	}
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { s.Index.Follow(ctx) })
	background.Go(func() { s.health.sampleNodes(ctx, s.CheckNodes) })

	mux := http.NewServeMux()
	mux.Handle("/", addSecurityHeaders(http.FileServerFS(page)))
	mux.Handle("/api/", addSecurityHeaders(s.requireToken(s.newAPI())))
	return rpc.Serve(ctx, listener, mux)
}

func addSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", securityPolicy)
		response.Header().Set("X-Content-Type-Options", "nosniff")
		response.Header().Set("Referrer-Policy", "no-referrer")
		response.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(response, request)
	})
}

// requireToken accepts only a header, never a cookie, so that another site
// cannot make the browser send the credentials.
func (s *server) requireToken(next http.Handler) http.Handler {
	expected := sha256.Sum256([]byte("Bearer " + s.Token))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if actual := sha256.Sum256([]byte(request.Header.Get("Authorization"))); subtle.ConstantTimeCompare(actual[:], expected[:]) != 1 {
			response.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(response, "the token is missing or wrong", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(response, request)
	})
}

// requestError is a mistake in the parameters of a call.
type requestError struct{ error }

func writeError(response http.ResponseWriter, err error) {
	status := http.StatusInternalServerError
	switch {
	case errors.Is(err, index.ErrNotFound) || errors.Is(err, fs.ErrNotExist):
		status = http.StatusNotFound
	case errors.Is(err, index.ErrUnavailable):
		status = http.StatusServiceUnavailable
	case errors.As(err, &requestError{}) || errors.Is(err, index.ErrAmbiguous) || errors.Is(err, index.ErrNoGeography):
		status = http.StatusBadRequest
	}
	http.Error(response, sanitize.EscapeLines(err.Error()), status)
}
