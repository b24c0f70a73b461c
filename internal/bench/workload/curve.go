package workload

import (
	"fmt"
	"time"
)

// Curve is a list of [time_s, value] points. It is linear between them and
// constant outside them. The empty curve is 0.
type Curve [][2]float64

// GetValue returns the value at offset from the start of the run.
func (c Curve) GetValue(offset time.Duration) float64 {
	if len(c) == 0 {
		return 0
	}
	seconds, previous := offset.Seconds(), c[0]
	if seconds < previous[0] {
		return previous[1]
	}
	for _, point := range c[1:] {
		if seconds < point[0] {
			return previous[1] + (point[1]-previous[1])*(seconds-previous[0])/(point[0]-previous[0])
		}
		previous = point
	}
	return previous[1]
}

// GetMaximum returns the highest value.
func (c Curve) GetMaximum() float64 {
	maximum := 0.0
	for _, point := range c {
		maximum = max(maximum, point[1])
	}
	return maximum
}

func (c Curve) scaleValues(factor float64) {
	for index := range c {
		c[index][1] *= factor
	}
}

func (c Curve) validate(key string) error {
	for index, point := range c {
		if point[0] < 0 || point[1] < 0 || (index > 0 && point[0] < c[index-1][0]) {
			return fmt.Errorf("%s: point %v is negative or precedes the previous point", key, point)
		}
	}
	return nil
}
