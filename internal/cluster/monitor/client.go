package monitor

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

const maxResponseSize = 512 << 20

// StatusError is a node's answer with another status than 200.
type StatusError struct {
	Node, Path string
	Status     int
	Body       string
}

func (e StatusError) Error() string {
	return fmt.Sprintf("node %q answered %s with status %d: %.300q", e.Node, e.Path, e.Status, e.Body)
}

// Client calls the monitors of the nodes of one role, and keeps its connections.
type Client struct{ transport *http.Transport }

// NewClient returns a client for nodes with that role.
func NewClient(credentials *pki.Credentials, role pki.Role) Client {
	return Client{&http.Transport{TLSClientConfig: credentials.ClientConfig(role), TLSHandshakeTimeout: 10 * time.Second, IdleConnTimeout: time.Minute}}
}

// Fetch is Client.Fetch on a connection of its own.
func Fetch(ctx context.Context, credentials *pki.Credentials, node config.Node, path string) ([]byte, error) {
	client := NewClient(credentials, node.Role)
	client.transport.DisableKeepAlives = true
	return client.Fetch(ctx, node, path)
}

// CheckReadiness fetches "/readyz". It also returns the node's certificate, if the handshake succeeded.
func CheckReadiness(ctx context.Context, credentials *pki.Credentials, node config.Node) (*x509.Certificate, error) {
	var certificate atomic.Pointer[x509.Certificate]
	trace := &httptrace.ClientTrace{TLSHandshakeDone: func(state tls.ConnectionState, err error) {
		if err == nil {
			certificate.Store(state.PeerCertificates[0])
		}
	}}
	_, err := Fetch(httptrace.WithClientTrace(ctx, trace), credentials, node, "/readyz")
	return certificate.Load(), err
}

// Fetch returns the body at path, such as "/metrics", from the monitor of node.
func (c Client) Fetch(ctx context.Context, node config.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.MetricsAddress().String()+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("node %q: %w", node.Name, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseSize))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, StatusError{Node: node.Name, Path: path, Status: response.StatusCode, Body: string(bytes.TrimSpace(body))}
	}
	return body, err
}

// ParseGauge returns the series of one gauge in the body of "/metrics", by the values of their labels.
func ParseGauge(metrics []byte, name string) (map[string]float64, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(metrics))
	values := make(map[string]float64)
	for _, series := range families[namePrefix+name].GetMetric() {
		var labelValues []string
		for _, label := range series.GetLabel() {
			labelValues = append(labelValues, label.GetValue())
		}
		values[strings.Join(labelValues, ",")] = series.GetGauge().GetValue()
	}
	return values, err
}

// SumGauge adds up the series of one gauge in the body of "/metrics".
func SumGauge(metrics []byte, name string) (sum float64, err error) {
	values, err := ParseGauge(metrics, name)
	for _, value := range values {
		sum += value
	}
	return sum, err
}
