package decoyhost

import (
	"context"
	"errors"
	"slices"
	"sync"

	"decoysplice/internal/link"
)

var errSuperseded = errors.New("the agent has started a later incarnation")

// incarnationList has the agent's incarnations that have not ended, oldest first. An agent never returns
// to an earlier one, whose sessions would keep their slots from being archived for a whole grace period.
type incarnationList struct {
	mutex    sync.Mutex
	controls []*link.Control
}

// addIncarnation lists control until ctx ends.
func (l *incarnationList) addIncarnation(ctx context.Context, control *link.Control) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.controls = append(l.controls, control)
	context.AfterFunc(ctx, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.controls = slices.DeleteFunc(l.controls, func(other *link.Control) bool { return other == control })
	})
}

// endEarlierIncarnations follows a frame of control. A dial that the agent has abandoned sends none.
func (l *incarnationList) endEarlierIncarnations(control *link.Control) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, earlier := range l.controls[:max(slices.Index(l.controls, control), 0)] {
		earlier.End(errSuperseded)
	}
}
