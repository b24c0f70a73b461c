package verify

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// clockTolerance covers the offset between two decoys' clocks, and the delay
// between a decoy reading its clock and the proxy receiving the reply.
const clockTolerance = 2 * time.Second

// Layouts other than those of package time.
const (
	// layoutSeconds is a decimal number of seconds.
	layoutSeconds = "seconds"
	// layoutUptime is the text after "up" in the output of uptime(1).
	layoutUptime = "uptime"
)

const secondsPerDay = 24 * 60 * 60

// lagRange spans the replay lags of all exchanges of a leg so far. A time that
// one exchange stores in a file or variable can be printed by any later one.
type lagRange struct {
	minimum, maximum time.Duration
	initialized      bool
}

func (r *lagRange) include(minimum, maximum time.Duration) {
	if r.initialized {
		minimum, maximum = min(minimum, r.minimum), max(maximum, r.maximum)
	}
	*r = lagRange{minimum: minimum, maximum: maximum, initialized: true}
}

// clockReading is a parsed time. All numbers are in seconds.
type clockReading struct {
	value, resolution float64
	// period is the interval at which the layout wraps around, or zero.
	period float64
	zone   string
}

// checkClocks requires actual to be later than expected by the replay lag. A
// follower whose clock is behind fails, since the attacker would see time run
// backwards after a promotion.
func (t *fieldType) checkClocks(expected, actual string, lags lagRange) error {
	if t.Stored {
		// The value may predate the session, and then has no lag.
		lags.include(0, 0)
	}
	for _, layout := range t.Layouts {
		first, firstOK := parseClock(layout, expected)
		second, secondOK := parseClock(layout, actual)
		if !firstOK || !secondOK || first.zone != second.zone {
			continue
		}
		distance := second.value - first.value
		if first.period > 0 {
			distance = math.Remainder(distance, first.period)
		}
		margin := clockTolerance.Seconds() + first.resolution
		if distance > lags.minimum.Seconds()-margin && distance < lags.maximum.Seconds()+margin {
			return nil
		}
		return fmt.Errorf("%s %+q is %.0f s after %+q, but the replay lag is %.1f to %.1f s",
			t.name, actual, distance, expected, lags.minimum.Seconds(), lags.maximum.Seconds())
	}
	return fmt.Errorf("%s values %+q and %+q have no common layout and zone", t.name, expected, actual)
}

func parseClock(layout, text string) (clockReading, bool) {
	switch layout {
	case layoutSeconds:
		value, err := strconv.ParseFloat(text, 64)
		return clockReading{value: value, resolution: 1}, err == nil
	case layoutUptime:
		return parseUptime(text)
	}
	parsed, err := time.ParseInLocation(layout, text, time.UTC)
	reading := clockReading{value: float64(parsed.Unix()), resolution: 60, zone: parsed.Format("MST")}
	if strings.Contains(layout, "05") {
		reading.resolution = 1
	}
	switch {
	case strings.Contains(layout, "2006"):
	case strings.Contains(layout, "Jan"):
		reading.period = 366 * secondsPerDay // The default year, 0, is a leap year.
	default:
		reading.period = secondsPerDay
	}
	// Package time is lenient: it accepts "Jan 07" for "Jan  7" and a wrong
	// weekday. Only a fraction of a second may follow the canonical text.
	return reading, err == nil && strings.HasPrefix(text, parsed.Format(layout))
}

var (
	uptimeTerm  = regexp.MustCompile(`(\d+)( week| day| hour|:| min|$)`)
	uptimeUnits = map[string]float64{" week": 7 * secondsPerDay, " day": secondsPerDay, " hour": 3600, ":": 3600, " min": 60, "": 60}
)

func parseUptime(text string) (clockReading, bool) {
	reading := clockReading{resolution: 60}
	terms := uptimeTerm.FindAllStringSubmatch(text, -1)
	for _, term := range terms {
		count, err := strconv.ParseFloat(term[1], 64)
		if err != nil {
			return reading, false
		}
		reading.value += count * uptimeUnits[term[2]]
	}
	return reading, len(terms) > 0
}
