package checker

import (
	"slices"
	"time"

	"decoysplice/internal/bench/history"
)

// serviceLimitFactor times a step's median service time is the most that counts
// as service. The rest is queueing on the decoy's host, and so added delay.
const serviceLimitFactor = 2

// serviceClass identifies the exchanges that share a median service time.
type serviceClass struct {
	script    string
	stepIndex int
	// kind separates the two exchanges of an SMTP data step.
	kind history.ExchangeKind
	tier string
}

// service is the time that the answering decoy spent on one exchange. It is
// zero if no journal proves one, as for connects, logins and keystrokes.
type service struct {
	class serviceClass
	// ownTime excludes injectedDelay.
	ownTime, injectedDelay time.Duration
}

func (t *trace) newService(exchange *history.Exchange, tier string, serviceTime, injectedDelay time.Duration) service {
	return service{
		class:   serviceClass{script: t.session.Script, stepIndex: exchange.StepIndex, kind: exchange.Kind, tier: tier},
		ownTime: max(serviceTime-injectedDelay, 0), injectedDelay: min(injectedDelay, serviceTime),
	}
}

func (t *trace) getCommandService(command *command) service {
	if command.owner == nil {
		return service{}
	}
	received := command.owner.Commands[command.index]
	return t.newService(command.Exchange, command.owner.Tier, received.ServiceTime, received.InjectedDelay)
}

// findUploadService returns the shortest service of an upload on any leg, which
// cannot understate the added delay.
func (t *trace) findUploadService(exchange *history.Exchange, uploadIndex int) (shortest service) {
	for _, l := range t.legs {
		if uploadIndex < len(l.Uploads) && (shortest.ownTime == 0 || l.Uploads[uploadIndex].ServiceTime < shortest.ownTime) {
			shortest = t.newService(exchange, l.Tier, l.Uploads[uploadIndex].ServiceTime, 0)
		}
	}
	return shortest
}

// iterateServices yields each exchange of t with its service.
func (t *trace) iterateServices(yield func(*history.Exchange, service) bool) {
	commandCount, uploadCount := 0, 0
	for index := range t.Exchanges {
		exchange := &t.Exchanges[index]
		var served service
		if exchange.Command != "" {
			served = t.getCommandService(t.commands[commandCount])
			commandCount++
		} else if exchange.Kind == history.KindTransfer {
			served = t.findUploadService(exchange, uploadCount)
			uploadCount++
		}
		if !yield(exchange, served) {
			return
		}
	}
}

// computeServiceLimits needs the owners that checkOwnership finds.
func computeServiceLimits(sessions []*session) map[serviceClass]time.Duration {
	samples := map[serviceClass][]time.Duration{}
	for _, s := range sessions {
		for _, t := range s.traces {
			for _, served := range t.iterateServices {
				if served != (service{}) {
					samples[served.class] = append(samples[served.class], served.ownTime)
				}
			}
		}
	}
	limits := map[serviceClass]time.Duration{}
	for class, times := range samples {
		slices.Sort(times)
		limits[class] = serviceLimitFactor * times[(len(times)-1)/2]
	}
	return limits
}

// getExcessService returns the part of served that counts as added delay.
func (c *checker) getExcessService(served service) time.Duration {
	return max(served.ownTime-c.serviceLimits[served.class], 0)
}

func (c *checker) getAddedDelay(t *trace, exchange *history.Exchange, served service) time.Duration {
	creditedTime := served.injectedDelay + served.ownTime - c.getExcessService(served)
	return max(exchange.Latency-creditedTime-c.idleRoundTrips[t.session.host], 0)
}
