package monitor

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// ProfilePath precedes the name of a profile.
const ProfilePath = "/debug/pprof/"

// Serve answers requests on listener until ctx ends, and closes it.
func (m *Monitor) Serve(ctx context.Context, listener net.Listener, credentials *pki.Credentials) error {
	m.AddGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", func() float64 {
		return float64(credentials.GetExpiry().Unix())
	})
	m.AddGauge("authority_expiry_timestamp_seconds", "When the certificate of the authority expires.", func() float64 {
		return float64(credentials.GetAuthorityExpiry().Unix())
	})
	m.AddGaugeSet("user_certificate_expiry_timestamp_seconds", "When the certificate with which a user last called the node expires.", "user", func() map[string]float64 {
		values := make(map[string]float64)
		for role, expiry := range credentials.ListUserExpiries() {
			values[string(role)] = float64(expiry.Unix())
		}
		return values
	})
	mux := http.NewServeMux()
	mux.Handle("POST /v1/", m.Calls)
	userRoles := []pki.Role{pki.RoleMonitor, pki.RoleAnalyst, pki.RoleOperator}
	mux.Handle("GET /metrics", requireRole(promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{}), userRoles...))
	mux.Handle("GET /healthz", requireRole(handleCheck(func() error { return nil }), userRoles...))
	mux.Handle("GET /readyz", requireRole(handleCheck(m.checkReadiness), userRoles...))
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET "+ProfilePath+name, requireRole(handler, pki.RoleOperator))
	}
	roles := append([]pki.Role{pki.RoleSwitch, pki.RoleProxy, pki.RoleCapture, pki.RoleAgent, pki.RoleIndexer}, userRoles...)
	return rpc.Serve(ctx, tls.NewListener(listener, credentials.ServerConfig(roles...)), mux)
}

func handleCheck(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

func requireRole(handler http.Handler, allowed ...pki.Role) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if name, role := pki.GetPeer(*request.TLS); !slices.Contains(allowed, role) {
			http.Error(writer, fmt.Sprintf("%q has role %q, but %s requires one of %q", name, role, request.URL.Path, allowed), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	}
}
