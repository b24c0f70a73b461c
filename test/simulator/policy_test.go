package simulator

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session"
	"decoysplice/internal/session/forecast"
)

// A command is a program name, a serial number and an optional file name.
const (
	programOrdinary    = "id"
	programProbe       = "uname"  // changes nothing, and reads the state a moment after its start
	programWrite       = "touch"  // its output is Persistent
	programLateWrite   = "nohup"  // writes after its reply
	programCreate      = "mktemp" // prints a file name that differs between decoys
	programInspect     = "stat"   // takes such a name
	programRisky       = "lscpu"
	programTrigger     = "wget"
	programUnsupported = "gcc"
	programJob         = "at" // leaves state on a full machine that no reply shows
	programSleep       = "sleep"
	programUpload      = "tee"
	programFileAccess  = "access"
	programDownload    = "cat"
	programCrash       = "crash" // fails the connection to any decoy
	programExit        = "exit"
)

const (
	voteTimeout        = 120 * time.Millisecond
	unsupportedTimeout = 5 * time.Second
	emulatedText       = "emulated download\n" // no full machine prints it
	jobText            = "job started\n"
	giveawayText       = "cowrie "
	missingText        = "no such file\n"
)

var trigger = &rules.Trigger{Rule: "simulated", HoldTimeout: rules.DefaultHoldTimeout}

// policy implements session.Policy with the real verifier.
type policy struct{ *world }

func (policy) ClassifyCommand(command string) *rules.Trigger {
	if strings.HasPrefix(command, programTrigger) {
		return trigger
	}
	return nil
}

func (p policy) GetTypeAheadTrigger() *rules.Trigger { return drawElement(p.scheduler, nil, trigger) }

func (policy) IsRisky(command string) bool { return strings.HasPrefix(command, programRisky) }

func (policy) InspectOutput(output protocol.Message) *rules.Trigger {
	if output.Has(protocol.Unsupported) {
		return trigger
	}
	return nil
}

func (policy) JudgeReply(reply []protocol.Message) ([]byte, string) {
	text := verify.ExtractText(shell.Codec{}, reply)
	if bytes.Contains(text, []byte(giveawayText)) {
		return text, "simulated"
	}
	return text, ""
}

func (p policy) DrawLatency(protocol.Message) time.Duration {
	return p.drawDuration(15 * time.Millisecond)
}

func (p policy) DrawVoteTimeout() (timeout, fallbackDelay time.Duration) {
	return voteTimeout, p.drawDuration(voteTimeout)
}

func (p policy) DrawLead(protocol.Message) time.Duration { return p.drawDuration(time.Millisecond) }

// IsOverloaded changes its answer at any step, which the machine must tolerate.
func (p policy) IsOverloaded() bool { return p.drawDuration(10) == 0 }

func (p policy) NeedsReservation() bool { return p.drawBool(0.5) }

func (p policy) ObserveInput(protocol.Message, forecast.Step) forecast.Allowance {
	return forecast.Allowance{
		Debt:        drawElement(p.scheduler, 0, 5*time.Millisecond, 125*time.Millisecond, 125*time.Millisecond),
		IdleTimeout: drawElement(p.scheduler, 0, 5*time.Millisecond, forecast.NoTimeout, forecast.NoTimeout),
	}
}

func (policy) ObserveClose(forecast.Step) {}

func (policy) IsIndependent(input protocol.Message) bool {
	return strings.HasPrefix(input.Command, programProbe)
}

func (policy) ObserveEscalation() {}

func (policy) IsDeterministic(input protocol.Message) bool {
	return !strings.HasPrefix(input.Command, programJob)
}

func (policy) MayHideWrite(protocol.Message, bool) bool { return false }

func (policy) IsRaw() bool { return false }

func (policy) IsReadOnly(input protocol.Message) bool {
	return !strings.HasPrefix(input.Command, programWrite)
}

// BuildSubstitutes sets the Unsupported flag, at which a full machine refuses too.
func (policy) BuildSubstitutes(refused []protocol.Message, _ protocol.Message) []protocol.Message {
	if !strings.HasPrefix(refused[0].Command, programUnsupported) {
		return nil
	}
	refused[0].Flags |= protocol.Unsupported
	return refused
}

func (policy) ListPaths(protocol.Message) []string { return nil }

func (policy) IsSubstituteError(protocol.Message) bool { return false }

func (p policy) GetChannelKinds() session.ChannelKinds {
	if p.isSurvey {
		return session.ChannelKinds{Open: shell.KindSetup, EOF: shell.KindEOF, Close: shell.KindClose}
	}
	return session.ChannelKinds{}
}

func (policy) GetJobDuration(protocol.Message) time.Duration { return 0 }

func (policy) GetHoldExtension(string) time.Duration { return 0 }

func (p policy) GetRoundTrip() time.Duration { return p.drawDuration(3 * time.Millisecond) }

func (p policy) IsSuspect(decoyName string) bool {
	return slices.ContainsFunc(p.decoys, func(d *modelDecoy) bool { return d.name == decoyName && d.suspicionCount > 0 })
}

func (p policy) IsUnresponsive(decoyName string) bool {
	return slices.ContainsFunc(p.decoys, func(d *modelDecoy) bool { return d.name == decoyName && d.unresponsiveCount > 0 })
}

func (p policy) NewVerifier() session.Verifier { return p.catalog.NewVerifier("ssh", shell.Codec{}) }
