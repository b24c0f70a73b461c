// Package distribution implements the random distributions of workload and
// injection files.
package distribution

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"go.yaml.in/yaml/v4"
)

// Distribution is a non-negative random value. In YAML it is a number,
// {uniform: [low, high]} or {lognormal: [median, sigma], max: N}. The zero value
// is the constant 0.
type Distribution struct {
	Constant  float64   `yaml:"-"`
	Uniform   []float64 `yaml:"uniform,omitempty"`
	Lognormal []float64 `yaml:"lognormal,omitempty"`
	Max       *float64  `yaml:"max,omitempty"`
}

// mapping is Distribution without its YAML methods.
type mapping Distribution

// Draw returns one sample.
func (d Distribution) Draw(random *rand.Rand) float64 {
	value := d.Constant
	switch {
	case d.Uniform != nil:
		value = d.Uniform[0] + random.Float64()*(d.Uniform[1]-d.Uniform[0])
	case d.Lognormal != nil:
		value = d.Lognormal[0] * math.Exp(d.Lognormal[1]*random.NormFloat64())
	}
	if d.Max != nil {
		return min(value, *d.Max)
	}
	return value
}

// MarshalYAML implements yaml.Marshaler.
func (d Distribution) MarshalYAML() (any, error) {
	if d.Uniform == nil && d.Lognormal == nil {
		return d.Constant, nil
	}
	return mapping(d), nil
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Distribution) UnmarshalYAML(node *yaml.Node) error {
	if err := d.decodeNode(node); err != nil {
		return fmt.Errorf("line %d: invalid distribution: %w", node.Line, err)
	}
	return nil
}

func (d *Distribution) decodeNode(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		if node.Decode(&d.Constant) != nil || !(d.Constant >= 0) {
			return fmt.Errorf("%q is not a non-negative number", node.Value)
		}
		return nil
	}
	if err := node.Load((*mapping)(d), yaml.WithKnownFields()); err != nil {
		return err
	}
	switch {
	case (d.Uniform == nil) == (d.Lognormal == nil):
		return errors.New("expected exactly one of uniform and lognormal")
	case d.Uniform != nil && (len(d.Uniform) != 2 || d.Uniform[0] < 0 || d.Uniform[1] < d.Uniform[0]):
		return fmt.Errorf("uniform is %v, expected [low, high] with 0 <= low <= high", d.Uniform)
	case d.Lognormal != nil && (len(d.Lognormal) != 2 || d.Lognormal[0] <= 0 || d.Lognormal[1] < 0):
		return fmt.Errorf("lognormal is %v, expected [median, sigma] with median > 0 and sigma >= 0", d.Lognormal)
	case d.Max != nil && *d.Max < 0:
		return fmt.Errorf("max is %v, expected a non-negative number", *d.Max)
	}
	return nil
}
