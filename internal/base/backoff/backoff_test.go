package backoff

import (
	"testing"
	"time"
)

func TestDelayDoublesToMaximumAndRestartsAfterSuccess(t *testing.T) {
	retry := Backoff{Minimum: 2, Maximum: 9}
	for range 2 {
		for index, expected := range []time.Duration{2, 4, 8, 9, 9} {
			if delay := retry.RecordFailure(); delay != expected {
				t.Fatalf("delay %d is %d, expected %d", index, delay, expected)
			}
		}
		retry.RecordSuccess()
	}
}
