package learn

import (
	"slices"
	"sync"
	"time"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/session/pace"
)

// exchange is a recorded exchange of a protocol that has one channel.
type exchange struct {
	inputs, outputs []protocol.Message
	// command is the input that has the Submit flag, if any.
	command           protocol.Message
	sendTime, endTime time.Time
}

// recordingConn records a session whose inputs are sent in lockstep.
type recordingConn struct {
	protocol.Conn
	binding protocol.Binding

	mutex     sync.Mutex
	exchanges []exchange
	current   exchange
}

func (c *recordingConn) Write(inputs ...protocol.Message) error {
	c.mutex.Lock()
	c.current.inputs, c.current.sendTime = append(c.current.inputs, inputs...), time.Now()
	if index := slices.IndexFunc(inputs, func(input protocol.Message) bool { return input.Has(protocol.Submit) }); index >= 0 {
		c.current.command = inputs[index]
	}
	c.mutex.Unlock()
	return c.Conn.Write(inputs...)
}

func (c *recordingConn) Read() (protocol.Message, error) {
	output, err := c.Conn.Read()
	if err != nil {
		return output, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.outputs = append(c.current.outputs, output); output.Has(protocol.End) {
		c.current.endTime = time.Now()
		c.exchanges, c.current = append(c.exchanges, c.current), exchange{}
	}
	return output, nil
}

// latencyTable holds the samples of one protocol by class.
type latencyTable map[string]persona.Samples

func (t latencyTable) addSample(class string, latency time.Duration) {
	t[class] = append(t[class], latency.Microseconds())
}

func (t latencyTable) addRecording(recording *recordingConn) {
	for _, recorded := range recording.exchanges {
		if latency := recorded.endTime.Sub(recorded.sendTime); recorded.command.Has(protocol.Submit) && latency <= pace.LatencyLimit {
			t.addSample(pace.Classify(recording.binding.Protocol, recorded.command), latency)
		} else if len(recorded.inputs) == 0 && len(recorded.outputs[0].Data) > 0 {
			t.addSample(string(persona.PhaseBanner), latency)
		}
	}
}
