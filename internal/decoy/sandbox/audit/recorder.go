package audit

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// settleDelay merges the versions of a file that is written in many steps.
const settleDelay = time.Second

// tmpfsPaths are the writable mounts besides the root.
var tmpfsPaths = []string{"dev", "run", "dev/shm"}

// Options describes a sandbox and the destination of its events. All functions are called concurrently.
type Options struct {
	// PID is that of the sandbox's process 1 on the host.
	PID int
	// Source is a result of fairshare.GetSourceKey.
	Source netip.Addr
	// Files that are older than BootTime are the image's.
	BootTime time.Time
	// Files that are older than BindTime, or have the content in InitialFiles, are not the visit's.
	BindTime     time.Time
	InitialFiles map[string]string
	// IsReplacement tells that another machine has reported the files of a replay.
	IsReplacement bool
	// GetRestoreTime returns the Unix time in nanoseconds at which replayed files last got their original times.
	GetRestoreTime func() int64
	// IsDeltaTime reports whether process 1 was applying deltas at the change time of a file.
	IsDeltaTime func(changeTime time.Time) bool
	// OpenUpperLayer returns the directory that holds the changes to the root.
	OpenUpperLayer func() (*os.File, error)
	// IsRunningScript reports whether the programs in the session of process 1 are the machine's own.
	IsRunningScript func() bool
	ProcDirectory   ProcDirectory
	// PreparePrivilegedProgram, unless it is nil, runs before a set-user-ID program gives its caller another user.
	PreparePrivilegedProgram func(path string)
	// Causes must have a session.
	Causes *CauseTracker
	Destination
}

// Destination takes the events of one slot.
type Destination struct {
	Decoy string
	// Report may block for a bounded time.
	Report func(event.Activity) (isAccepted bool)
	// Group, unless it is nil, has the recorder from Publish until Close.
	Group *Group
}

type writtenFile struct {
	*os.File
	origin event.Origin
	// urls holds those in the arguments of the writer.
	urls []string
	// hasWriter is set if origin is that of a process that has written or moved the file.
	hasWriter bool
	// modTime is the file's when the recorder got its close.
	modTime unix.StatxTimestamp
}

// startedProgram is what the files of a process need after it has exited.
type startedProgram struct {
	cause *cause
	urls  []string
}

// Recorder records one sandbox. It is safe for concurrent use.
type Recorder struct {
	options        Options
	watcher        *watcher
	startTime      time.Time
	mounts         map[string]*os.File
	mountPoints    sync.Map // mount id to path
	readVersions   versionCache
	executedHashes hashCache
	// startOrigin is that of the files which a replay has written before watchTime.
	startOrigin    event.Origin
	openUpperLayer func() (*os.File, error)
	programLimiter *rate.Limiter
	contentSize    atomic.Uint64
	// replayedTime is the Unix time in nanoseconds of a replacement's latest replayed write.
	replayedTime atomic.Int64
	wakeups      chan struct{}
	// The worker closes each channel of flushRequests when it has reported everything, and workerFinished at its end.
	flushRequests  chan chan struct{}
	workerFinished chan struct{}
	// ctx ends when the sandbox has.
	ctx         context.Context
	cancel      context.CancelFunc
	publishOnce sync.Once
	worker      sync.WaitGroup

	// The worker owns these fields.
	history   map[string]pathHistory
	fileCount int
	// inheritedPaths has the birth time of each inherited file at the first scan.
	inheritedPaths map[string]unix.StatxTimestamp
	// watchTime follows the start of the watch, and is zero after the first scan. That scan
	// leaves a later write to its close, since the file may be incomplete.
	watchTime time.Time

	mutex          sync.Mutex
	recentCalls    map[int]systemCall     // by thread id
	recentPrograms map[int]startedProgram // by thread id
	programs       []event.Program
	written        map[fileID]writtenFile // nil after Close
	moved          []movedFile
	preserved      []fileVersion
	preservedSize  int
	unread         map[string]fileVersion // by path, without content
	needsScan      bool
	loss           event.ActivityLoss
}

// Start records from now on, but reports nothing before Publish.
func Start(options Options) (*Recorder, error) {
	shared, err := getWatcher()
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(fmt.Sprintf("/proc/%d/root", options.PID))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	r := &Recorder{
		options: options, watcher: shared, startTime: GetFileClock(), mounts: map[string]*os.File{}, openUpperLayer: sync.OnceValues(options.OpenUpperLayer),
		programLimiter: rate.NewLimiter(programRate, programBurst), wakeups: make(chan struct{}, 1),
		flushRequests: make(chan chan struct{}), workerFinished: make(chan struct{}), unread: map[string]fileVersion{},
		history: map[string]pathHistory{}, recentCalls: map[int]systemCall{}, recentPrograms: map[int]startedProgram{}, written: map[fileID]writtenFile{},
		executedHashes: hashCache{hashes: map[hashedVersion]string{}}, inheritedPaths: map[string]unix.StatxTimestamp{},
	}
	r.startOrigin = r.getUnknownOrigin()
	options.Causes.startLabeling(newProcessTree(options.ProcDirectory, options.PID))
	r.ctx, r.cancel = context.WithCancel(context.Background())
	for _, name := range append([]string{"."}, tmpfsPaths...) {
		if err := r.addMount(root, name); err != nil {
			r.Close()
			return nil, fmt.Errorf("watch the mount %q: %w", name, err)
		}
	}
	options.Causes.labelRunningRequests()
	r.watchTime = GetFileClock()
	return r, nil
}

// GetFileClock returns the time that a file gets now, which lags by up to a timer tick.
func GetFileClock() time.Time {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // the clock always exists
	return time.Unix(now.Unix())
}

func (r *Recorder) addMount(root *os.Root, name string) error {
	directory, err := root.Open(name)
	if err != nil {
		return err
	}
	r.mounts[name] = directory
	r.mountPoints.Store(getStatus(directory).Mnt_id, path.Join("/", name))
	if name == control.DeviceMount {
		r.watcher.ignoreDevices(directory)
	}
	return r.watcher.watchMount(directory, r)
}

// getPath adds the mount point, which the kernel omits once the sandbox has ended.
func (r *Recorder) getPath(file *os.File) string {
	value, _ := r.mountPoints.Load(getStatus(file).Mnt_id)
	mountPoint, _ := value.(string)
	reported := getPath(file)
	if len(mountPoint) <= 1 || !strings.HasPrefix(reported, "/") || strings.HasPrefix(reported, mountPoint+"/") {
		return reported
	}
	return mountPoint + reported
}

func (r *Recorder) buildOrigin(c *cause) event.Origin {
	origin := event.Origin{SessionID: c.sessionID, Decoy: r.options.Decoy, Cause: c.Cause}
	if c.flags&protocol.Emulated != 0 {
		origin.Cause.Input = 0 // The emulator has reported its files.
	}
	return origin
}

// getUnknownOrigin returns the leg of the latest input, for an event whose process is unknown.
func (r *Recorder) getUnknownOrigin() event.Origin {
	origin := r.buildOrigin(r.options.Causes.getLatest())
	origin.Cause.Input = 0
	return origin
}

// attributeWrite takes a process that has closed file, and may have exited since.
func (r *Recorder) attributeWrite(file *os.File, processID int) writtenFile {
	r.mutex.Lock()
	started := r.recentPrograms[processID]
	r.mutex.Unlock()
	mayPrecedeWatch := started.cause == nil && time.Since(r.startTime) < settleDelay
	if mayPrecedeWatch {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", processID)) // empty if it has exited
		r.options.Causes.labelRequest(processID, splitCommandLine(string(commandLine)))
	}
	origin := r.buildOrigin(r.options.Causes.findCause(processID, started.cause))
	if mayPrecedeWatch && r.options.Causes.processes.convertThreadID(processID) == 0 {
		origin.Cause.Input = 0 // It may be a replay's program, which has started before the recording.
	}
	return writtenFile{File: file, origin: origin, urls: started.urls, hasWriter: true}
}

// Publish reports what has been recorded and all that follows.
func (r *Recorder) Publish() {
	r.publishOnce.Do(func() {
		group := cmp.Or(r.options.Group, new(Group))
		group.recorders.Store(r, nil)
		r.worker.Go(func() {
			defer close(r.workerFinished)
			defer group.recorders.Delete(r)
			r.reportUntilClosed()
		})
	})
}

func (r *Recorder) wakeWorker() {
	select {
	case r.wakeups <- struct{}{}:
	default:
	}
}

func (r *Recorder) reportUntilClosed() {
	if upper, err := r.openUpperLayer(); err == nil {
		defer upper.Close()
	}
	for path, content := range r.options.InitialFiles {
		r.history[path] = pathHistory{hash: computeHash([]byte(content))}
	}
	for settled := time.After(settleDelay); r.ctx.Err() == nil; r.reportPrograms() {
		select {
		case <-r.ctx.Done():
		case <-r.wakeups:
			if settled == nil {
				settled = time.After(settleDelay)
			}
		case <-settled:
			settled = nil
			r.reportFiles(false)
		case finished := <-r.flushRequests:
			r.reportEverything()
			close(finished)
		}
	}
	r.reportEverything()
}

func (r *Recorder) reportEverything() {
	r.watcher.handleQueuedWrites()
	r.reportPrograms()
	r.reportFiles(true)
}

func (r *Recorder) reportPrograms() {
	r.mutex.Lock()
	programs, lostCount := r.programs, 0
	r.programs = nil
	r.mutex.Unlock()
	for _, program := range programs {
		isAccepted := r.options.Report(program)
		if !isAccepted {
			lostCount++
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.loss.ProgramCount += lostCount
}

func (r *Recorder) reportFiles(isFinal bool) {
	r.mutex.Lock()
	preserved, written, unread, needsScan := r.preserved, r.written, r.unread, r.needsScan || isFinal
	r.preserved, r.preservedSize, r.written, r.unread, r.needsScan = nil, 0, map[fileID]writtenFile{}, map[string]fileVersion{}, false
	moved := r.moved
	r.moved = nil
	r.mutex.Unlock()
	for _, version := range preserved {
		if !r.isRedundant(version, written) {
			r.reportVersion(version)
		}
	}
	for _, file := range written {
		r.recordFile(file, r.getPath(file.File), isFinal)
		file.Close()
	}
	r.reportMovedFiles(moved, isFinal)
	if !r.watchTime.IsZero() {
		r.scanMounts(isFinal)
		r.watchTime = time.Time{}
	}
	if needsScan {
		r.scanMounts(isFinal)
	}
	r.reportUnreadVersions(unread)
	r.reportLoss()
}

// scanMounts finds the files from before Start, and those that are still open or were renamed.
func (r *Recorder) scanMounts(isFinal bool) {
	if upper, err := r.openUpperLayer(); err == nil {
		r.scanTree(upper, "/", isFinal)
	}
	for _, name := range tmpfsPaths {
		r.scanTree(r.mounts[name], "/"+name, isFinal)
	}
}

func (r *Recorder) reportLoss() {
	r.mutex.Lock()
	loss := r.loss
	r.loss = event.ActivityLoss{}
	r.mutex.Unlock()
	if loss != (event.ActivityLoss{}) {
		loss.Origin = r.getUnknownOrigin()
		r.options.Report(loss)
	}
}

// Close follows the exit of the sandbox. It returns when a published recording is complete.
func (r *Recorder) Close() {
	r.publishOnce.Do(func() {})
	r.cancel()
	r.worker.Wait()
	for _, directory := range r.mounts {
		r.watcher.recorders.CompareAndDelete(getStatus(directory).Mnt_id, r)
		directory.Close()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range r.written {
		file.Close()
	}
	for _, file := range r.moved {
		file.Close()
	}
	r.written, r.moved = nil, nil
}
