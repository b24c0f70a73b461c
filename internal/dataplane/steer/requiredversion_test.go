package steer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestVersionIsRequiredAfterTheLagTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var required requiredVersion
		for index, step := range []struct {
			delay                   time.Duration
			latestVersion, expected int64
		}{
			{0, 0, 0},
			{0, 5, 5},
			{time.Minute, 6, 5},
			{settingsLagTimeout - time.Second, 7, 5},
			{time.Second, 8, 6},
			{settingsLagTimeout - time.Second, 8, 7},
			{time.Second, 8, 8},
		} {
			time.Sleep(step.delay)
			if version := required.updateVersion(step.latestVersion); version != step.expected {
				t.Errorf("step %d requires version %d, expected %d", index, version, step.expected)
			}
		}
	})
}
