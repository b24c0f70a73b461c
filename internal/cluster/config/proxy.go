package config

import "cmp"

// MaxProxyWeight is the largest Proxy.Weight.
const MaxProxyWeight = 100

// Proxy is a node that terminates attackers' connections.
type Proxy struct {
	Node `yaml:",inline"`
	// Weight is the proxy's relative share of new flows. It defaults to 1.
	Weight int `yaml:"weight,omitempty"`
}

func (p *Proxy) validate(v validator) {
	p.Weight = cmp.Or(p.Weight, 1)
	if p.Weight < 1 || p.Weight > MaxProxyWeight {
		v.selectPath("weight").reportf("weight is %d, expected 1 to %d", p.Weight, MaxProxyWeight)
	}
}
