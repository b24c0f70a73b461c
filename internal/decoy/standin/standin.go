// Package standin turns a bundled decoy into a benchmark stand-in: it injects
// latency, giveaways and divergence into replies, and journals every exchange
// for an independent checker. Production deployments configure neither.
package standin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/hrtimer"
	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/decoy/standin/journal"
	"decoysplice/internal/protocol"
)

// Options configure a StandIn. With the zero value, Wrap returns its argument.
type Options struct {
	// InjectFile is the path of an InjectFile. It is optional.
	InjectFile string
	// JournalDirectory receives one journal per StandIn. It is optional.
	JournalDirectory string
}

// Decoy identifies the decoy that serves a connection.
type Decoy struct {
	Name string
	Tier protocol.Tier
	// Index is the decoy's position, from 0, among the Count decoys of its tier
	// in the whole deployment.
	Index int
	Count int
}

// StandIn wraps the connections of one process. It is safe for concurrent use.
type StandIn struct {
	injections []*compiledInjection
	journal    *journal.Writer    // nil without Options.JournalDirectory
	scheduler  *hrtimer.Scheduler // nil without injections
	legCount   atomic.Uint64
}

// Open loads the injections and creates the journal.
func Open(options Options) (*StandIn, error) {
	standIn := &StandIn{}
	var err error
	if options.InjectFile != "" {
		if standIn.injections, err = loadInjections(options.InjectFile); err != nil {
			return nil, err
		}
	}
	if options.JournalDirectory != "" {
		if standIn.journal, err = journal.NewWriter(options.JournalDirectory); err != nil {
			return nil, err
		}
	}
	if len(standIn.injections) > 0 {
		if standIn.scheduler, err = hrtimer.NewScheduler(); err != nil {
			return nil, errors.Join(err, standIn.Close())
		}
	}
	return standIn, nil
}

func loadInjections(path string) ([]*compiledInjection, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read inject file: %w", err)
	}
	var file InjectFile
	if err := yamlfile.Decode(path, data, &file); err != nil {
		return nil, err
	}
	if file.Version != InjectFileVersion {
		return nil, fmt.Errorf("%s: version is %d, expected %d", path, file.Version, InjectFileVersion)
	}
	injections := make([]*compiledInjection, len(file.Inject))
	for index, injection := range file.Inject {
		if injections[index], err = compileInjection(injection); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return injections, nil
}

// Wrap returns conn, a session of target, with injection and journaling. The
// result owns conn.
func (s *StandIn) Wrap(conn protocol.Conn, target Decoy, binding protocol.Binding, codec protocol.Codec) protocol.Conn {
	if s.journal == nil && len(s.injections) == 0 {
		return conn
	}
	wrapped := &leg{
		conn:         conn,
		codec:        codec,
		protocolName: binding.Protocol,
		isFullShell:  target.Tier == protocol.Full && binding.Protocol == "ssh",
		journal:      s.journal,
		scheduler:    s.scheduler,
		number:       s.legCount.Add(1),
		random:       rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		channels:     map[uint32][]*exchange{0: {{isGreeting: true}}},
		closed:       make(chan struct{}),
	}
	if binding.Protocol == "ssh" {
		wrapped.uploadChecksums = map[uint32]uint32{}
	}
	for _, injection := range s.injections {
		if injection.appliesTo(target) {
			wrapped.injections = append(wrapped.injections, injection)
		}
	}
	wrapped.appendEntry(journal.Entry{Open: &journal.Open{
		Time:        time.Now().UnixNano(),
		Decoy:       target.Name,
		Tier:        string(target.Tier),
		Protocol:    binding.Protocol,
		Source:      binding.Source,
		Target:      binding.Target,
		ConnectTime: binding.StartTime.UnixNano(),
		Number:      binding.Leg,
	}})
	return wrapped
}

// Close completes the journal. The caller closes the wrapped connections.
func (s *StandIn) Close() (err error) {
	if s.scheduler != nil {
		err = s.scheduler.Close()
	}
	if s.journal != nil {
		err = errors.Join(err, s.journal.Close())
	}
	return err
}
