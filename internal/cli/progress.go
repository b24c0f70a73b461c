package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

const (
	// progressDelay keeps quick commands silent.
	progressDelay    = time.Second
	progressInterval = 200 * time.Millisecond
	eraseLine        = "\r\x1b[K"
)

// progress shows a count on one line of a terminal, and nothing elsewhere.
type progress struct {
	output io.Writer

	mutex               sync.Mutex
	count               int
	startTime, drawTime time.Time
}

func isTerminal(output io.Writer) bool {
	file, ok := output.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

func newProgress(output io.Writer) *progress {
	if !isTerminal(output) {
		output = io.Discard
	}
	return &progress{output: output, startTime: time.Now()}
}

func (p *progress) addCount(count int, label string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count += count
	if elapsed := time.Since(p.startTime); elapsed >= progressDelay && time.Since(p.drawTime) >= progressInterval {
		p.drawTime = time.Now()
		fmt.Fprintf(p.output, "%s%d %s in %s", eraseLine, p.count, label, elapsed.Round(time.Second))
	}
}

// clearLine erases the line and starts a new count.
func (p *progress) clearLine() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.drawTime.IsZero() {
		fmt.Fprint(p.output, eraseLine)
	}
	p.count, p.startTime, p.drawTime = 0, time.Now(), time.Time{}
}
