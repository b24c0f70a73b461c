package gate

import (
	"sync"
	"testing"

	"decoysplice/internal/base/testenv"
)

func TestEveryReadIsAdmittedBeforeAndAfterClose(t *testing.T) {
	limiter, err := openRoundLimiter()
	testenv.RequireNoError(t, err)
	var readers sync.WaitGroup
	startReaders := func() {
		for range 5 * roundSize {
			readers.Go(func() {
				for range 100 {
					limiter.admitRead()
				}
			})
		}
	}
	startReaders()
	readers.Wait()
	startReaders()
	testenv.RequireNoError(t, limiter.Close())
	readers.Wait()
}
