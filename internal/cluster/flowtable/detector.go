package flowtable

import (
	"time"

	"decoysplice/internal/cluster/config"
)

const (
	// ProbeInterval is the period of Detector.Tick.
	ProbeInterval = 100 * time.Millisecond
	// hintTimeout is the silence after which the other switches start to probe too.
	hintTimeout = 200 * time.Millisecond
	// silenceTimeout is the silence after which a proxy gets no new flows.
	silenceTimeout = 400 * time.Millisecond
	// The eviction timeout of a proxy with Status.HasStandbys is divided by handshakeDivisor, down to minHandshakeTimeout.
	// By then only flows that no standby can continue are left, and their clients wait for a reply or a reset.
	handshakeDivisor, minHandshakeTimeout = 6, 5 * time.Second
	// standbyLossTicks exceeds the time for which a proxy still reports HasStandbys after it has lost one.
	standbyLossTicks = int(3 * time.Second / ProbeInterval)
	// standbySilenceTicks lets the proxies that were silent together all answer again.
	standbySilenceTicks = int(time.Second / ProbeInterval)
	// monitorCount is the number of switches that probe a proxy in every tick.
	monitorCount = 3
)

// Status is a proxy's reply to a probe.
type Status struct {
	// Incarnation is nonzero, and differs between the processes of a proxy.
	Incarnation uint64
	IsReady     bool
	// LoadPercent is the use of the proxy's scarcest resource. Stolen CPU time
	// raises it past 100.
	LoadPercent uint8
	// LogLatency is the root mean square of the recent times to make an input
	// durable, or 0 if the proxy has had too few inputs to measure it.
	LogLatency time.Duration
	// HomesDigest is that of the Homes by which all its flows belong to its cell, or else 0.
	HomesDigest uint32
	// HasStandbys is set if other proxies can continue all its sessions that have logged in.
	HasStandbys bool
}

// IsAnswering reports whether the proxy's process replies to probes.
func (h Health) IsAnswering() bool { return h == Ready || h == Unready }

// Detector is one switch's failure detector. It has no socket or clock. Time
// passes in ticks, so a switch that was itself paused does not blame its proxies.
//
// In each tick it probes the proxies that it monitors, one more in rotation, and
// those that owe a reply. When it sees a change, it sends the other switches a
// hint, which makes them probe that proxy. Each switch believes only its own
// probes, so a false hint costs one probe, and the rotation repairs a lost one.
type Detector struct {
	proxies   map[string]*proxyState
	tickCount int
	// hasContact is set if any proxy has answered in this tick.
	hasContact bool
}

type proxyState struct {
	status Status
	health Health
	// hintedHealth is what the other switches are assumed to know.
	hintedHealth Health
	hintedDigest uint32
	// awaitsReply is set from a probe until the next status, and isHinted from a hint.
	awaitsReply, isHinted bool
	// isProbeDue is set from a hint until the next tick.
	isProbeDue bool
	// isLost is set until the next tick after the end of an incarnation.
	isLost bool
	// These are positive for standbyLossTicks after isLost, and for standbySilenceTicks after the health was Silent.
	lossTickCount, silentTickCount int
	isOtherSilent                  bool
	// hasExited is set with isLost if the process is certain to have ended.
	hasExited bool
	// silence counts while awaitsReply is set. kernelSilence is its last part, in
	// which other proxies answered and not even this one's kernel did.
	silence, kernelSilence time.Duration
}

// Actions is the result of one tick.
type Actions struct {
	// Probes ask a proxy's process for its Status, and Echoes ask its kernel.
	Probes, Echoes []Proxy
	// Hints go to all other switches.
	Hints []Proxy
	// Suspects have missed probes, and are not dead yet.
	Suspects []Proxy
	// Losses lists the proxies that lose their flows. Exits lists those among them
	// whose process has ended. The others may still serve through another switch.
	Losses, Exits []Proxy
}

// isMonitor reports whether a switch probes a proxy in every tick.
func isMonitor(proxyIndex, proxyCount, switchIndex, switchCount int) bool {
	firstIndex := proxyIndex * switchCount / proxyCount
	return (switchIndex-firstIndex+switchCount)%switchCount < monitorCount
}

// Tick advances the time by ProbeInterval.
func (d *Detector) Tick(proxies []Proxy, switchIndex, switchCount int, steering config.Steering) (actions Actions) {
	previous := d.proxies
	d.proxies = make(map[string]*proxyState, len(proxies))
	d.tickCount++
	reviewStandbys(proxies, previous)
	for index, proxy := range proxies {
		state := previous[proxy.Name]
		if state == nil {
			state = &proxyState{health: Unknown, hintedHealth: Unknown, isHinted: true, isProbeDue: true}
		}
		d.proxies[proxy.Name] = state
		if state.awaitsReply {
			state.addSilence(d.hasContact, steering)
		}
		if state.awaitsReply {
			actions.Echoes = append(actions.Echoes, proxy)
		}
		isMonitored := isMonitor(index, len(proxies), switchIndex, switchCount)
		hasChanged := state.health != state.hintedHealth || state.status.HomesDigest != state.hintedDigest
		if (isMonitored || !state.isHinted) && (state.isLost || hasChanged || state.awaitsReply && state.silence == hintTimeout) {
			actions.Hints = append(actions.Hints, proxy)
		}
		if state.awaitsReply && state.silence >= hintTimeout {
			actions.Suspects = append(actions.Suspects, proxy)
		}
		if state.silentTickCount = max(state.silentTickCount-1, 0); state.health == Silent {
			state.silentTickCount = standbySilenceTicks
		}
		if state.lossTickCount = max(state.lossTickCount-1, 0); state.isLost {
			state.lossTickCount = standbyLossTicks
			actions.Losses = append(actions.Losses, proxy)
		}
		if state.isLost && state.hasExited {
			actions.Exits = append(actions.Exits, proxy)
		}
		state.isHinted = state.isHinted && (state.isProbeDue || state.awaitsReply || state.health == Dead)
		isInRotation := index == (d.tickCount+switchIndex*len(proxies)/switchCount)%len(proxies)
		if state.awaitsReply || state.isProbeDue || isInRotation || isMonitored {
			actions.Probes = append(actions.Probes, proxy)
			state.awaitsReply = state.health != Dead
		}
		state.hintedDigest = state.status.HomesDigest
		state.hintedHealth, state.isLost, state.hasExited, state.isProbeDue = state.health, false, false, false
	}
	d.hasContact = false
	return actions
}

// reviewStandbys takes each proxy for a standby of the others in its cell. Its silence
// suspends their Status.HasStandbys, and its loss clears that until their next replies.
func reviewStandbys(proxies []Proxy, states map[string]*proxyState) {
	silentCounts, lossCounts := map[string]int{}, map[string]int{}
	for _, proxy := range proxies {
		if state := states[proxy.Name]; state != nil {
			silentCounts[proxy.Cell] += min(state.silentTickCount, 1)
			lossCounts[proxy.Cell] += min(state.lossTickCount, 1)
		}
	}
	for _, proxy := range proxies {
		if state := states[proxy.Name]; state != nil {
			state.isOtherSilent = silentCounts[proxy.Cell] > min(state.silentTickCount, 1)
			state.status.HasStandbys = state.status.HasStandbys && lossCounts[proxy.Cell] == min(state.lossTickCount, 1)
		}
	}
}

func (s *proxyState) addSilence(hasContact bool, steering config.Steering) {
	if s.status.HasStandbys && !s.isOtherSilent {
		steering.EvictionTimeout = min(steering.EvictionTimeout, max(steering.EvictionTimeout/handshakeDivisor, minHandshakeTimeout))
	}
	s.silence += ProbeInterval
	if hasContact {
		s.kernelSilence += ProbeInterval
	}
	switch {
	case s.silence >= steering.EvictionTimeout || s.kernelSilence >= steering.LossTimeout:
		s.becomeDead()
	case s.silence >= silenceTimeout:
		s.health = Silent
	}
}

func (s *proxyState) becomeDead() {
	s.isLost = s.isLost || s.health != Dead
	s.health, s.awaitsReply, s.status = Dead, false, Status{}
}

// HandleStatus reports the reply of a proxy's process.
func (d *Detector) HandleStatus(name string, status Status) {
	state := d.proxies[name]
	if state == nil {
		return
	}
	d.hasContact = true
	hasRestarted := state.status.Incarnation != 0 && state.status.Incarnation != status.Incarnation
	state.status, state.health, state.isLost = status, Unready, state.isLost || hasRestarted
	state.awaitsReply, state.silence, state.kernelSilence, state.hasExited = false, 0, 0, state.hasExited || hasRestarted
	if status.IsReady {
		state.health = Ready
	}
}

// HandleEcho reports a reply of a proxy's kernel.
func (d *Detector) HandleEcho(name string) {
	if state := d.proxies[name]; state != nil {
		d.hasContact, state.kernelSilence = true, 0
	}
}

// HandleRefusal reports that a proxy's kernel has no process for probes.
func (d *Detector) HandleRefusal(name string) {
	if state := d.proxies[name]; state != nil {
		d.hasContact, state.hasExited = true, true
		state.becomeDead()
	}
}

// HandleHint reports that another switch has seen a proxy change.
func (d *Detector) HandleHint(name string) {
	if state := d.proxies[name]; state != nil {
		state.isHinted, state.isProbeDue = true, true
	}
}

// GetHealth returns the health and the latest status of each proxy, by name.
func (d *Detector) GetHealth() (health map[string]Health, statuses map[string]Status) {
	health, statuses = make(map[string]Health, len(d.proxies)), make(map[string]Status, len(d.proxies))
	for name, state := range d.proxies {
		health[name], statuses[name] = state.health, state.status
	}
	return health, statuses
}
