package kernel

import (
	"slices"
	"strconv"
	"strings"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// Indexes of Process.Files.
const (
	Stdin = iota
	Stdout
	Stderr
)

// ValueSizeLimit is the limit on a line, a word or a command's arguments.
const ValueSizeLimit = 1 << 20

// File is a standard stream. Its methods may block p.
type File interface {
	// Read returns an empty text at the end of the stream.
	Read(p *Process) (text.Text, error)
	Write(p *Process, data text.Text) error
}

// DiskFile is a File in the file system.
type DiskFile struct {
	*vfs.File
	*readPosition
}

func (f DiskFile) Read(p *Process) (text.Text, error) {
	data, err := f.File.Read()
	if !p.SpendBudget(data.EstimateMemory()) {
		return text.Text{}, nil
	}
	return data, err
}

func (f DiskFile) Write(p *Process, data text.Text) error {
	if f.Node.HasType(vfs.TypeRegular) {
		p.ReportStoredValue(data)
		isRestorable := !p.Binding.HasExternalMachines // Such a machine keeps the content that its replay writes.
		p.RequireSupport(isRestorable || !data.DependsOnTime())
		if p.FileSystem.GetPendingSize() > reservedChangeSize && !p.HasMemory(data.Len()) {
			p.Abort()
		}
	}
	return f.File.Write(data)
}

// Open opens path relative to the working directory.
func (p *Process) Open(path text.Text, flags int, mode uint32) (DiskFile, error) {
	file, err := p.FileSystem.Open(p.Directory, path, flags, mode)
	return DiskFile{file, new(readPosition)}, err
}

// Stat resolves path relative to the working directory.
func (p *Process) Stat(path string) (*vfs.Node, error) { return p.FileSystem.Stat(p.Directory, path) }

// WriteStream writes data to one of the standard streams. Each program words a
// write error differently, so one is unsupported.
func (p *Process) WriteStream(descriptor int, data text.Text) {
	if data.Data != "" && p.SpendBudget(data.EstimateMemory()) && p.Files[descriptor].Write(p, data) != nil {
		p.MarkUnsupported()
	}
}

// Print writes data to stdout.
func (p *Process) Print(data text.Text) { p.WriteStream(Stdout, data) }

// PrintFormat writes the result of text.Format to stdout.
func (p *Process) PrintFormat(format string, arguments ...any) {
	p.Print(text.Format(format, arguments...))
}

// IsOpen reports whether a live process holds file.
func (s *System) IsOpen(file File) bool {
	return slices.ContainsFunc(s.processes, func(p *Process) bool { return slices.Contains(p.heldFiles[:], file) })
}

// Queue is the read end of a pipe, or a channel's stdin.
type Queue struct {
	// IsFinished reports whether no more data will be pushed.
	IsFinished func() bool

	chunks            []text.Text
	size, readerCount int
	isPipe            bool
	readPosition
}

// Push appends data. An empty text makes one Read report the end of the stream.
func (q *Queue) Push(data text.Text) {
	q.chunks = append(q.chunks, data)
	q.size += data.EstimateMemory()
}

// Pop removes the oldest text.
func (q *Queue) Pop() (data text.Text, ok bool) {
	if len(q.chunks) == 0 {
		return data, false
	}
	data, q.chunks[0] = q.chunks[0], text.Text{}
	q.chunks = q.chunks[1:]
	q.size -= data.EstimateMemory()
	return data, true
}

// IsFull reports whether a writer must wait.
func (q *Queue) IsFull() bool { return q.size >= ValueSizeLimit }

// GetSize returns the memory of the unread data.
func (q *Queue) GetSize() int { return q.size }

// GetChunkCount returns the number of pushed texts that are unread.
func (q *Queue) GetChunkCount() int { return len(q.chunks) }

// IsAwaited reports whether a process is blocked on the empty queue.
func (q *Queue) IsAwaited() bool { return q.readerCount > 0 && len(q.chunks) == 0 }

func (q *Queue) Read(p *Process) (data text.Text, err error) {
	q.readerCount++
	defer func() { q.readerCount-- }()
	if p.WaitUntil(func() bool { return len(q.chunks) > 0 || q.IsFinished() }) {
		data, _ = q.Pop()
	}
	return data, nil
}

func (q *Queue) Write(*Process, text.Text) error { return syscall.EBADF }

// pipeWriter is the write end of a pipe.
type pipeWriter struct {
	queue     *Queue
	hasReader func() bool
}

// NewPipe returns the ends of a pipe. Each is open while a process has it as a
// standard stream; the read end also while owner, which may be nil, is alive.
func (s *System) NewPipe(owner *Process) (reader, writer File) {
	queue := &Queue{IsFinished: func() bool { return !s.IsOpen(writer) }, isPipe: true}
	return queue, &pipeWriter{queue, func() bool { return owner != nil && !owner.HasExited || s.IsOpen(queue) }}
}

func (w *pipeWriter) Read(*Process) (text.Text, error) { return text.Text{}, syscall.EBADF }

func (w *pipeWriter) Write(p *Process, data text.Text) error {
	switch isAlive := p.WaitUntil(func() bool { return !w.queue.IsFull() || !w.hasReader() }); {
	case !isAlive || !w.hasReader():
		p.Kill("PIPE")
	case p.HasMemory(data.EstimateMemory()):
		w.queue.Push(data.Clone())
	default:
		p.Abort()
	}
	return nil
}

// Terminal is what processes know about a pty.
type Terminal struct {
	// File is the slave side.
	File        File
	Index       int
	ColumnCount int
	// ForegroundID is the foreground process group.
	ForegroundID int
	IsClosed     bool
}

// GetName returns the path below /dev, or "?" if t is nil or closed.
func (t *Terminal) GetName() string {
	if t == nil || t.IsClosed {
		return "?"
	}
	return "pts/" + strconv.Itoa(t.Index)
}

// IsTerminal is isatty(3).
func (p *Process) IsTerminal(descriptor int) bool {
	return p.Terminal != nil && p.Files[descriptor] == p.Terminal.File
}

// GetOutputWidth returns the number of columns, or 0 if stdout is not a terminal.
func (p *Process) GetOutputWidth() int {
	if !p.IsTerminal(Stdout) {
		return 0
	}
	return p.Terminal.ColumnCount
}

// readPosition is part of a File that several programs may read in turn.
type readPosition struct{ lastReader *Reader }

// changeReader refuses to continue after a Reader that took more than it used. A
// real program may have left those bytes to the next one, or sought back.
func (position *readPosition) changeReader(next *Reader) {
	last := position.lastReader
	next.Process.RequireSupport(last == nil || last == next || !last.HasReadAhead && last.offset == last.buffer.Len())
	position.lastReader = next
}

// Reader buffers a File.
type Reader struct {
	Process *Process
	File    File
	// Err is the error that ended the stream, if any.
	Err error
	// HasReadAhead is set by a program that did not use all that it was given.
	HasReadAhead bool

	buffer text.Text
	offset int
	// capacity is the memory that is reserved for a line or a chunk, and its copy.
	capacity int
}

// Peek returns the unread part of the buffer, after filling an empty one.
func (r *Reader) Peek() string {
	if r.offset == r.buffer.Len() {
		if shared, ok := r.File.(interface{ changeReader(*Reader) }); ok {
			shared.changeReader(r)
		}
		r.buffer, r.Err = r.File.Read(r.Process)
		r.offset = 0
		r.Process.GrowBuffer(&r.capacity, 2*r.buffer.EstimateMemory())
	}
	return r.buffer.Data[r.offset:]
}

// ReadSome returns up to limit bytes, and nothing at the end of the stream.
func (r *Reader) ReadSome(limit int) text.Text {
	size := min(len(r.Peek()), limit)
	r.offset += size
	return r.buffer.Slice(r.offset-size, r.offset)
}

// ReadLine returns the next line with its newline, and nothing at the end of the stream.
func (r *Reader) ReadLine() text.Text {
	const lineCost = 64
	var line text.Builder
	for r.Process.SpendBudget(lineCost) && r.Peek() != "" {
		if index := strings.IndexByte(r.Peek(), '\n'); index >= 0 {
			line.Append(r.ReadSome(index + 1))
			break
		}
		if line.Append(r.ReadSome(ValueSizeLimit)); line.Len() > ValueSizeLimit {
			r.Process.Abort()
		}
		r.Process.GrowBuffer(&r.capacity, 2*line.Len())
	}
	return line.Build()
}

// Lines yields the remaining results of ReadLine.
func (r *Reader) Lines(yield func(text.Text) bool) {
	for {
		if line := r.ReadLine(); line.Data == "" || !yield(line) || !strings.HasSuffix(line.Data, "\n") {
			return
		}
	}
}

// Chunks yields the rest of the stream.
func (r *Reader) Chunks(yield func(text.Text) bool) {
	for {
		if size := len(r.Peek()); size == 0 || !yield(r.ReadSome(size)) {
			return
		}
	}
}
