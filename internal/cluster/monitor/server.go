package monitor

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"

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
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", handleCheck(func() error { return nil }))
	mux.Handle("GET /readyz", handleCheck(m.checkReadiness))
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET "+ProfilePath+name, requireOperator(handler))
	}
	return rpc.Serve(ctx, tls.NewListener(listener, credentials.ServerConfig(pki.RoleMonitor, pki.RoleAnalyst, pki.RoleOperator)), mux)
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

func requireOperator(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if name, role := pki.GetPeer(*request.TLS); role != pki.RoleOperator {
			http.Error(writer, fmt.Sprintf("%q has role %q, but profiles require %q", name, role, pki.RoleOperator), http.StatusForbidden)
			return
		}
		handler(writer, request)
	}
}
