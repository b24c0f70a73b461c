// Package monitor serves a node's Prometheus metrics, health checks and profiles
// over mutual TLS.
//
// A label's value must be a constant or come from the deployment file, never from
// an attacker or a decoy.
package monitor

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"decoysplice/internal/base/release"
)

const namePrefix = "decoysplice_"

// Monitor holds the metrics and the readiness check of one node. Its methods take
// metric names without the prefix "decoysplice_".
type Monitor struct {
	// Calls takes the calls that need no other HTTP port of the node.
	Calls          *http.ServeMux
	registry       *prometheus.Registry
	readinessCheck atomic.Pointer[func() error]
	// mutex guards addedChecks.
	mutex       sync.Mutex
	addedChecks []func() error
}

// New returns a monitor with the metrics of the process. It is not ready.
func New() *Monitor {
	m := &Monitor{Calls: http.NewServeMux(), registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.SetReadinessCheck(func() error { return errors.New("the node is starting") })
	m.AddFlag("ready", "1 if the node can do its role's work.", func() bool { return m.checkReadiness() == nil })
	m.AddGaugeSet("build_info", "1 for the running version.", "version", func() map[string]float64 {
		return map[string]float64{release.GetVersion(): 1}
	})
	return m
}

// SetReadinessCheck sets the function that says why the node is not ready.
func (m *Monitor) SetReadinessCheck(check func() error) { m.readinessCheck.Store(&check) }

// AddReadinessCheck adds a check that must pass beside that of SetReadinessCheck.
func (m *Monitor) AddReadinessCheck(check func() error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addedChecks = append(m.addedChecks, check)
}

func (m *Monitor) checkReadiness() error {
	m.mutex.Lock()
	checks := m.addedChecks
	m.mutex.Unlock()
	err := (*m.readinessCheck.Load())()
	for _, check := range checks {
		err = errors.Join(err, check())
	}
	return err
}

// AddGauge adds a gauge that calls getValue at each scrape.
func (m *Monitor) AddGauge(name, help string, getValue func() float64) {
	m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: namePrefix + name, Help: help}, getValue))
}

// AddFlag adds a gauge that is 0 or 1.
func (m *Monitor) AddFlag(name, help string, isSet func() bool) {
	m.AddGauge(name, help, func() float64 { return ConvertBool(isSet()) })
}

// ConvertBool returns 1 for true and 0 for false.
func ConvertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

// AddCounter adds a counter that calls getValue at each scrape.
func (m *Monitor) AddCounter(name, help string, getValue func() float64) {
	m.registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: namePrefix + name, Help: help}, getValue))
}

// AddGaugeSet adds a gauge with one series for each key that getValues returns.
func (m *Monitor) AddGaugeSet(name, help, label string, getValues func() map[string]float64) {
	m.registry.MustRegister(gaugeSet{prometheus.NewDesc(namePrefix+name, help, []string{label}, nil), getValues})
}

type gaugeSet struct {
	description *prometheus.Desc
	getValues   func() map[string]float64
}

func (g gaugeSet) Describe(output chan<- *prometheus.Desc) { output <- g.description }

func (g gaugeSet) Collect(output chan<- prometheus.Metric) {
	for labelValue, value := range g.getValues() {
		output <- prometheus.MustNewConstMetric(g.description, prometheus.GaugeValue, value, labelValue)
	}
}

// NewCounter adds a counter with no label.
func (m *Monitor) NewCounter(name, help string) prometheus.Counter {
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: namePrefix + name, Help: help})
	m.registry.MustRegister(counter)
	return counter
}

// NewHistogram adds a histogram with the given upper bounds.
func (m *Monitor) NewHistogram(name, help string, bounds ...float64) prometheus.Observer {
	histogram := prometheus.NewHistogram(prometheus.HistogramOpts{Name: namePrefix + name, Help: help, Buckets: bounds})
	m.registry.MustRegister(histogram)
	return histogram
}

// otherValue replaces a label value that was not declared.
const otherValue = "other"

// CounterSet is a counter whose one label has a fixed set of values.
type CounterSet map[string]prometheus.Counter

// NewCounterSet adds a counter with one series for each of labelValues.
func (m *Monitor) NewCounterSet(name, help, label string, labelValues ...string) CounterSet {
	vector := prometheus.NewCounterVec(prometheus.CounterOpts{Name: namePrefix + name, Help: help}, []string{label})
	m.registry.MustRegister(vector)
	set := CounterSet{otherValue: vector.WithLabelValues(otherValue)}
	for _, labelValue := range labelValues {
		set[labelValue] = vector.WithLabelValues(labelValue)
	}
	return set
}

// Increment accepts an untrusted labelValue: an undeclared one counts as "other".
func (s CounterSet) Increment(labelValue string) {
	counter, ok := s[labelValue]
	if !ok {
		counter = s[otherValue]
	}
	counter.Inc()
}
