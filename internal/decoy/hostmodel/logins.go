package hostmodel

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"decoysplice/internal/protocol"
)

// PastLogin is a finished session on pts/0.
type PastLogin struct {
	User, Source       string
	PID                int
	StartTime, EndTime time.Time
}

// ListPastLogins returns an administrator's sessions from a private network, in
// the first two days after the boot.
func ListPastLogins(binding protocol.Binding) []PastLogin {
	h := NewHost(binding)
	const loginCount, maxIntervalSeconds, maxDurationSeconds = 3, 14 * 3600, 3000
	random := rand.New(rand.NewChaCha8(sha256.Sum256([]byte("logins " + h.Name))))
	source := fmt.Sprintf("10.%d.%d.%d", random.IntN(32), random.IntN(8), 2+random.IntN(250))
	var logins []PastLogin
	endTime := h.BootTime
	for index := range loginCount {
		startTime := endTime.Add(time.Duration(60+random.IntN(maxIntervalSeconds)) * time.Second)
		pid := 1000*(index+1) + random.IntN(1000)
		endTime = startTime.Add(time.Duration(60+random.IntN(maxDurationSeconds)) * time.Second)
		logins = append(logins, PastLogin{"root", source, pid, startTime, endTime})
	}
	return logins
}
