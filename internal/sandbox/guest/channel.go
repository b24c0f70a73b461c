package guest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/sandbox/control"
)

const sftpServerPath = "/usr/lib/openssh/sftp-server"

// sftpPipeSize holds several write requests, which saves context switches.
const sftpPipeSize = 512 << 10

// clockTick is the resolution of process start times. w shows the shell instead of
// itself if both start in one tick, which only a replay is fast enough to cause.
const clockTick = 10 * time.Millisecond

// channel is one SSH session channel and its program.
type channel struct {
	session *session
	number  uint32
	setup   shell.Setup

	// ctx ends with the channel. outputMutex orders that after all output.
	ctx         context.Context
	cancel      context.CancelFunc
	outputMutex sync.Mutex

	// The remaining fields are set by start. With a terminal, stdin and stdout
	// are its master and stderr is nil.
	process               *process
	startTime             time.Time
	terminal              *terminal
	stdin, stdout, stderr *os.File
	input                 *inputQueue
	isDownload            bool
}

func newChannel(s *session, number uint32, setup shell.Setup) *channel {
	ctx, cancel := context.WithCancel(context.Background())
	return &channel{session: s, number: number, setup: setup, ctx: ctx, cancel: cancel}
}

// start runs the program that request names, unless one has been started.
func (c *channel) start(request protocol.Message) {
	if c.process != nil {
		return
	}
	c.isDownload = shell.IsDownloadCommand(request.Data)
	if err := c.startProcess(request); err != nil {
		c.end(c.newStreamMessage(shell.KindStderr, []byte(err.Error()+"\n")), c.newMessage(shell.KindEOF, ""),
			c.newMessage(shell.KindExitStatus, "1"))
		return
	}
	if request.Kind == shell.KindSubsystem {
		// This fails, harmlessly, once the user has exceeded fs.pipe-user-pages-soft.
		useDescriptor(c.stdin, func(descriptor int) { _, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETPIPE_SZ, sftpPipeSize) })
		c.send(protocol.EndMarker(c.number))
	}
	c.input = newInputQueue(c.stdin)
	c.session.running.Go(func() { c.relayOutput(request.Kind == shell.KindSubsystem) })
}

func (c *channel) startProcess(request protocol.Message) error {
	s := c.session
	p := program{account: s.account, environment: slices.Concat(c.setup.Environment, buildEnvironment(s.binding, s.account))}
	switch text := string(request.Data); {
	case request.Kind == shell.KindShell:
		p.arguments = []string{"-bash"}
	case request.Kind == shell.KindExec:
		p.arguments = []string{"bash", "-c", text}
	case text == "sftp":
		p.arguments = []string{"bash", "-c", sftpServerPath}
	default:
		return fmt.Errorf("subsystem %q not found", text)
	}
	openStdio := c.openPipes
	if c.setup.Terminal != nil && request.Kind != shell.KindSubsystem {
		openStdio = c.openPTY
	}
	defer control.CloseFiles(p.stdio[:])
	if err := openStdio(&p); err != nil {
		return err
	}
	isFirstProgram := !s.hasRunProgram
	s.hasRunProgram = true
	if request.Kind == shell.KindShell && isFirstProgram {
		message := buildLoginMessage()
		if c.terminal != nil {
			message = strings.ReplaceAll(message, "\n", "\r\n")
		}
		c.send(c.newStreamMessage(shell.KindData, []byte(message)))
	}
	child, err := s.supervisor.startProcess(p)
	if err != nil {
		return err
	}
	c.process, c.startTime = child, time.Now()
	if c.terminal != nil {
		loginRecord{c.terminal.index, child.pid, s.account.Name, s.binding.Source.Addr().Unmap().String(), s.binding.StartTime}.write()
	}
	return nil
}

func (c *channel) openPipes(p *program) error {
	var errs [3]error
	c.stdin, p.stdio[0], errs[0] = openPipe(writeEnd)
	c.stdout, p.stdio[1], errs[1] = openPipe(readEnd)
	c.stderr, p.stdio[2], errs[2] = openPipe(readEnd)
	return errors.Join(errors.Join(errs[:]...), c.grantToUser(p.stdio[:]...))
}

func (c *channel) openPTY(p *program) error {
	terminal, slave, err := openTerminal(*c.setup.Terminal)
	if err != nil {
		return err
	}
	c.terminal, c.stdin, c.stdout = terminal, terminal.master, terminal.master
	p.stdio, p.hasTerminal = [3]*os.File{slave, slave, slave}, true
	p.environment = append(p.environment, "SSH_TTY="+terminal.getPath())
	if name := c.setup.Terminal.Term; name != "" {
		p.environment = append(p.environment, "TERM="+name)
	}
	return c.grantToUser(slave)
}

// grantToUser lets the program reopen files, as it does through /dev/stdout.
func (c *channel) grantToUser(files ...*os.File) (err error) {
	if uid := c.session.account.UID; uid != 0 && !c.session.supervisor.boot.SingleID {
		for _, file := range files {
			err = errors.Join(err, file.Chown(uid, -1))
		}
	}
	return err
}

func (c *channel) handleInput(input protocol.Message) {
	switch {
	case input.Kind == shell.KindClose:
		c.end()
	case c.process == nil:
	case input.Kind == shell.KindData || input.Kind == shell.KindSFTP || input.Kind == protocol.KindRaw:
		if c.terminal != nil && input.Command == "w" {
			time.Sleep(clockTick - time.Since(c.startTime))
		}
		c.input.push(input.Data)
	case input.Kind == shell.KindEOF && c.terminal == nil: // a pty has no half-close
		c.input.closeAfterPending()
	case input.Kind == shell.KindResize && c.terminal != nil:
		var size shell.Size
		if json.Unmarshal(input.Data, &size) == nil {
			c.terminal.resize(size)
		}
	case input.Kind == shell.KindSignal:
		// sshd delivers only these.
		if name := string(input.Data); slices.Contains([]string{"HUP", "INT", "KILL", "QUIT", "TERM", "USR1", "USR2"}, name) {
			c.session.supervisor.signalGroup(c.process, unix.SignalNum("SIG"+name))
		}
	}
}

// relayOutput ends the channel when sshd would. Pipes are read to their end,
// which a background process can delay. A terminal is closed when the program
// has exited.
func (c *channel) relayOutput(isSFTP bool) {
	var readers sync.WaitGroup
	if isSFTP {
		readers.Go(c.relaySFTP)
	} else {
		readers.Go(func() { c.relayStream(c.stdout, shell.KindData) })
	}
	if c.terminal == nil {
		c.relayStream(c.stderr, shell.KindStderr)
		c.session.supervisor.reapChildren() // SIGCHLD takes two thread wakeups longer
	}
	select {
	case <-c.process.exited:
	case <-c.ctx.Done():
		return
	}
	if c.terminal != nil {
		_ = c.stdout.SetReadDeadline(time.Now()) // fails only if the channel has ended
		readers.Wait()
		if pending := c.terminal.readPending(); len(pending) > 0 {
			c.send(c.newStreamMessage(shell.KindData, pending))
		}
	}
	readers.Wait()
	c.end(c.newMessage(shell.KindEOF, ""), c.newExitMessage())
}

func (c *channel) relayStream(source *os.File, kind protocol.Kind) {
	readChunks(source, func(data []byte) { c.send(c.newStreamMessage(kind, data)) })
}

func (c *channel) relaySFTP() {
	var framer shell.SFTPFramer
	readChunks(c.stdout, func(data []byte) {
		var replies []protocol.Message
		for len(data) > 0 {
			packet, rest, err := framer.CutPacket(data)
			if err != nil {
				c.end() // a shell start-up file wrote to stdout
				return
			}
			if data = rest; packet != nil {
				replies = append(replies, shell.NewSFTPReply(c.number, packet))
			}
		}
		c.send(replies...)
	})
}

const readBufferSize = 64 << 10

var readBuffers = sync.Pool{New: func() any { return new([readBufferSize]byte) }}

// readChunks reads source to its end. consume must not retain data; the link
// has encoded a message by the time that Write returns.
func readChunks(source *os.File, consume func(data []byte)) {
	buffer := readBuffers.Get().(*[readBufferSize]byte)
	defer readBuffers.Put(buffer)
	for {
		size, err := source.Read(buffer[:])
		if err != nil {
			return
		}
		consume(buffer[:size])
	}
}

func (c *channel) newMessage(kind protocol.Kind, text string) protocol.Message {
	return protocol.Message{Channel: c.number, Kind: kind, Data: []byte(text)}
}

func (c *channel) newStreamMessage(kind protocol.Kind, data []byte) protocol.Message {
	flags := protocol.Stream
	if c.isDownload && kind == shell.KindData {
		flags |= protocol.Opaque
	}
	return protocol.Message{Channel: c.number, Kind: kind, Flags: flags, Data: data}
}

func (c *channel) newExitMessage() protocol.Message {
	status := c.process.status
	if !status.Signaled() {
		return c.newMessage(shell.KindExitStatus, strconv.Itoa(status.ExitStatus()))
	}
	name := strings.TrimPrefix(unix.SignalName(status.Signal()), "SIG")
	if !slices.Contains(strings.Fields("ABRT ALRM FPE HUP ILL INT KILL PIPE QUIT SEGV TERM USR1 USR2"), name) {
		name = "SIG@openssh.com" // sshd's name for a signal outside RFC 4254
	}
	return c.newMessage(shell.KindExitSignal, name)
}

// send drops messages once the channel has ended.
func (c *channel) send(messages ...protocol.Message) {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if c.ctx.Err() == nil && len(messages) > 0 {
		c.session.send(messages...)
	}
}

// end sends final and KindClose, and releases the program's pipes or terminal.
// Only the first call has an effect.
func (c *channel) end(final ...protocol.Message) {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	c.cancel()
	if c.terminal != nil && c.process != nil {
		loginRecord{terminalIndex: c.terminal.index, pid: c.process.pid, time: time.Now()}.write()
	}
	control.CloseFiles([]*os.File{c.stdin, c.stdout, c.stderr})
	c.session.send(append(final, protocol.Message{Channel: c.number, Kind: shell.KindClose, Flags: protocol.End})...)
}
