package monitor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

const maxResponseSize = 512 << 20

// Fetch returns the body at path, such as "/metrics", from the monitor of node.
func Fetch(ctx context.Context, credentials *pki.Credentials, node config.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.MetricsAddress().String()+path, nil)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: credentials.ClientConfig(node.Role), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("node %q: %w", node.Name, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseSize))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("node %q answered %s with status %d: %.300q", node.Name, path, response.StatusCode, bytes.TrimSpace(body))
	}
	return body, err
}

// SumGauge adds up the series of one gauge in the body of "/metrics".
func SumGauge(metrics []byte, name string) (sum float64, err error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(metrics))
	for _, series := range families[namePrefix+name].GetMetric() {
		sum += series.GetGauge().GetValue()
	}
	return sum, err
}
