package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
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
	stdin, stdout, stderr *endpoint
	input                 *shell.InputQueue
	isDownload            bool
	// upload is nil unless the program is the SFTP server.
	upload *uploadTracker

	// activeReadCount counts the reads of output whose data may not have been sent.
	activeReadCount atomic.Int32
	cancelBoundary  context.CancelFunc
	// forwardInput is set once a KindForward channel has connected.
	forwardInput atomic.Pointer[shell.InputQueue]
}

func newChannel(s *session, number uint32, setup shell.Setup) *channel {
	ctx, cancel := context.WithCancel(context.Background())
	return &channel{session: s, number: number, setup: setup, ctx: ctx, cancel: cancel}
}

// start runs the program that request names. An error ends the session.
func (c *channel) start(request protocol.Message, lastPID int) error {
	isReserved := getChannelBudget().reserveChannel(c.ctx, c.session.sandbox.getSource())
	switch {
	case !isReserved && request.Kind == shell.KindForward:
		c.end(c.newMessage(shell.KindForwardResult, describeErrno(unix.EMFILE)))
		return nil
	case !isReserved:
		c.endWithError(requestError(c.session.account.Shell + ": " + describeErrno(unix.EMFILE)))
		return nil
	case request.Kind == shell.KindForward:
		c.session.running.Go(func() { c.runForward(request.Data) })
		return nil
	}
	c.isDownload = shell.IsDownloadCommand(request.Data)
	if err := c.startProcess(request, lastPID); err != nil {
		if errors.As(err, new(requestError)) {
			c.endWithError(err)
			return nil
		}
		c.cancel()
		c.closeFiles()
		return err
	}
	if request.Kind == shell.KindSubsystem {
		// This fails, harmlessly, once the user has exceeded fs.pipe-user-pages-soft.
		c.stdin.useDescriptor(func(descriptor int) { _, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETPIPE_SZ, sftpPipeSize) })
		c.send(protocol.EndMarker(c.number))
		c.upload = new(uploadTracker)
	}
	c.input = c.newInputQueue(c.stdin, func() { c.stdin.close() })
	c.session.running.Go(func() {
		defer context.AfterFunc(c.session.ctx, func() { c.end() })()
		c.relayOutput(request.Kind == shell.KindSubsystem)
	})
	return nil
}

func (c *channel) startProcess(request protocol.Message, lastPID int) (err error) {
	s := c.session
	program := &control.Start{Account: s.account, Environment: slices.Concat(c.setup.Environment, s.environment), LastPID: lastPID}
	if s.account.Shell != control.DefaultLoginShell {
		program.Path = s.account.Shell
	}
	switch text, name := string(request.Data), path.Base(s.account.Shell); {
	case request.Kind == shell.KindShell:
		program.Arguments = []string{"-" + name}
	case request.Kind == shell.KindExec:
		program.Arguments = []string{name, "-c", text}
	case text == "sftp":
		program.Arguments = []string{name, "-c", sftpServerPath}
	default:
		return requestError(fmt.Sprintf("subsystem %q not found", text))
	}
	var stdio [3]int
	if c.setup.Terminal != nil && request.Kind != shell.KindSubsystem {
		stdio, err = c.openPTY(program)
		defer unix.Close(stdio[0])
	} else {
		stdio, err = c.openPipes()
		defer control.CloseDescriptors(stdio[:]...)
	}
	if err == nil && request.Kind == shell.KindShell && !s.hasRunProgram {
		err = c.sendLoginMessage()
	}
	if err != nil {
		return err
	}
	s.hasRunProgram = true
	var terminalPath string
	if c.terminal != nil {
		terminalPath = c.terminal.getPath()
	}
	program.Environment = append(program.Environment, shell.ListConnectionVariables(s.binding, terminalPath)...)
	if c.process, err = s.sandbox.startProcess(program, stdio); err == nil && c.terminal != nil {
		// The reply follows the fork, which startTime must not precede.
		_, err = s.sandbox.call(s.sandbox.ctx, &control.RaiseLastPID{PID: lastPID}, 0)
		c.startTime = time.Now()
	}
	return err
}

func (c *channel) sendLoginMessage() error {
	kernel := c.session.sandbox.interceptor.GetShownKernel()
	reply, err := c.session.sandbox.call(c.session.sandbox.ctx, &control.ReadLoginMessage{KernelRelease: kernel.Release, KernelVersion: kernel.Version}, 0)
	if err != nil {
		return err
	}
	if c.terminal != nil {
		reply.Text = strings.ReplaceAll(reply.Text, "\n", "\r\n")
	}
	c.send(c.newStreamMessage(shell.KindData, []byte(reply.Text)))
	return nil
}

// openPipes returns the program's ends, with -1 for each that it could not open.
func (c *channel) openPipes() (stdio [3]int, err error) {
	var errs [3]error
	c.stdin, stdio[0], errs[0] = openPipe(writeEnd)
	c.stdout, stdio[1], errs[1] = openPipe(readEnd)
	c.stderr, stdio[2], errs[2] = openPipe(readEnd)
	if err = errors.Join(errs[:]...); err != nil || !HasIDRanges() {
		return stdio, err
	}
	// Only its owner can reopen a pipe, as a program does through /dev/stdout.
	rootID := c.session.sandbox.hostID
	for _, descriptor := range stdio {
		err = errors.Join(err, unix.Fchown(descriptor, rootID+c.session.account.UID, rootID))
	}
	return stdio, os.NewSyscallError("fchown", err)
}

// openPTY returns the slave three times, or -1 after an error.
func (c *channel) openPTY(program *control.Start) ([3]int, error) {
	s := c.session
	terminal, slave, err := s.openTerminal(*c.setup.Terminal)
	stdio := [3]int{slave, slave, slave}
	if err != nil {
		return stdio, err
	}
	c.terminal, c.stdin, c.stdout = terminal, terminal.master, terminal.master
	program.Login = control.Login{
		TerminalIndex: terminal.index, User: s.account.Name,
		Host: s.binding.Source.Addr().Unmap().String(), Time: int(s.binding.StartTime.Unix()),
	}
	if name := c.setup.Terminal.Term; name != "" {
		program.Environment = append(program.Environment, "TERM="+name)
	}
	return stdio, nil
}

func (c *channel) handleInput(input protocol.Message) {
	switch {
	case input.Kind == shell.KindClose:
		c.handleClose()
	case c.process == nil:
		c.handleForwardInput(input)
	case input.Kind == shell.KindCloseOutput && c.terminal == nil:
		c.stdout.close()
	case input.Kind == shell.KindData || input.Kind == shell.KindSFTP || input.Kind == protocol.KindRaw:
		if c.terminal != nil && input.Command == "w" {
			time.Sleep(clockTick - time.Since(c.startTime))
		}
		if c.upload != nil {
			c.upload.addInput(input)
		}
		c.input.Push(input.Data)
		c.watchBoundary(input)
	case input.Kind == shell.KindEOF && c.terminal == nil: // a pty has no half-close
		c.input.PushEOF()
	case input.Kind == shell.KindResize && c.terminal != nil:
		var size shell.Size
		if json.Unmarshal(input.Data, &size) == nil {
			c.terminal.resize(size)
		}
	case input.Kind == shell.KindSignal:
		if name := string(input.Data); shell.IsDeliveredSignal(name) {
			c.postRequest(&control.Signal{ProcessID: c.process.id, Number: int(unix.SignalNum("SIG" + name))})
		}
	}
}

func (c *channel) postRequest(request control.Request) {
	_ = c.session.sandbox.control.post(request) // the guest's exit ends the session
}

// relayOutput ends the channel when sshd would. Pipes are read to their end,
// which a background process can delay. A terminal is closed when the program
// has exited.
func (c *channel) relayOutput(isSFTP bool) {
	var readers sync.WaitGroup
	if c.terminal == nil && !isSFTP && c.session.sandbox.isYielding.Load() {
		c.waitBrieflyForExit()
	}
	switch {
	case isSFTP:
		readers.Go(c.relaySFTP)
	case c.terminal == nil && hasNoWriter(c.stdout):
		c.relayStream(c.stdout, shell.KindData)
	default:
		readers.Go(func() { c.relayStream(c.stdout, shell.KindData) })
	}
	if c.terminal == nil {
		c.relayStream(c.stderr, shell.KindStderr)
	}
	var exit control.Exit
	select {
	case exit = <-c.process.exit:
	case <-c.ctx.Done():
		return
	}
	if c.terminal != nil {
		_ = c.stdout.getFile().SetReadDeadline(time.Now()) // fails only if the channel has ended
		readers.Wait()
		if pending := c.terminal.readPending(); len(pending) > 0 {
			c.send(c.newStreamMessage(shell.KindData, pending))
		}
	}
	readers.Wait()
	if exit.StartError != 0 {
		c.endWithError(requestError(c.session.account.Shell + ": " + describeErrno(exit.StartError)))
		return
	}
	c.end(c.newMessage(shell.KindEOF, ""), c.newExitMessage(exit.Status))
}

// waitBrieflyForExit lets one wakeup relay all output of a short replayed command.
func (c *channel) waitBrieflyForExit() {
	const timeout = 20 * time.Millisecond
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case exit := <-c.process.exit:
		c.process.exit <- exit
	case <-timer.C:
	}
}

func hasNoWriter(pipe *endpoint) (isHungUp bool) {
	pipe.useDescriptor(func(descriptor int) {
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor)}}, 0) // it always reports POLLHUP
		isHungUp = count > 0
	})
	return isHungUp
}

func (c *channel) relayStream(source *endpoint, kind protocol.Kind) {
	c.readChunks(source, func(data []byte) { c.send(c.newStreamMessage(kind, data)) })
}

func (c *channel) relaySFTP() {
	uploads := &c.session.sandbox.scans.uploads
	uploads.Store(c.process.id, c.upload)
	defer uploads.Delete(c.process.id)
	var framer shell.SFTPFramer
	c.readChunks(c.stdout, func(data []byte) {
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
		c.upload.addReplies(len(replies))
		c.send(replies...)
	})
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

func (c *channel) newExitMessage(status unix.WaitStatus) protocol.Message {
	if !status.Signaled() {
		return c.newMessage(shell.KindExitStatus, strconv.Itoa(status.ExitStatus()))
	}
	return c.newMessage(shell.KindExitSignal, strings.TrimPrefix(unix.SignalName(status.Signal()), "SIG"))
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
	c.closeFiles()
	c.session.send(append(final, protocol.Message{Channel: c.number, Kind: shell.KindClose, Flags: protocol.End})...)
}

func (c *channel) endWithError(err error) {
	c.end(c.newStreamMessage(shell.KindStderr, []byte(err.Error()+"\n")), c.newMessage(shell.KindEOF, ""), c.newMessage(shell.KindExitStatus, "1"))
}

func (c *channel) closeFiles() {
	if c.terminal != nil {
		c.postRequest(&control.LogOut{TerminalIndex: c.terminal.index}) // before the index can be reused
	}
	c.stdout.close()
	c.stderr.close()
	c.stdin.close()
}
