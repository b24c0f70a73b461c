// Package lab runs a whole cluster in network namespaces that have no route to
// the host's network.
//
// On each host, a supervisor is process 1 of a PID namespace that contains all
// nodes, and holds the only references to their network namespaces. However it
// ends, the kernel removes everything.
package lab

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/rpc"
)

const (
	callTimeout = 30 * time.Second
	downTimeout = 4 * terminationTimeout
)

// Lab refers to this host's part of a running lab. It is safe for concurrent use.
type Lab struct {
	// Directory is absolute.
	Directory string

	supervisorPID int
	client        *rpc.Client
}

// Up generates a lab, starts it and returns when it serves.
func Up(ctx context.Context, options Options) (*Lab, error) {
	if len(options.Hosts) > 1 {
		return nil, errors.New("a lab of several hosts must be generated once and then started on each host")
	}
	if err := Generate(ctx, options); err != nil {
		return nil, err
	}
	return Start(ctx, options)
}

// Open returns the lab that runs in directory, or ErrNotRunning.
func Open(directory string) (*Lab, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	conn, err := dialSocket(directory)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	pid, err := getPeerPID(conn)
	if err != nil {
		return nil, err
	}
	return &Lab{Directory: directory, supervisorPID: pid, client: rpc.NewLocalClient(func() (net.Conn, error) { return dialSocket(directory) })}, nil
}

// IsStopped reports whether directory holds a lab that is not running.
func IsStopped(directory string) bool {
	_, err := Open(directory)
	return IsGenerated(directory) && errors.Is(err, ErrNotRunning)
}

func callSupervisor[Request, Response any](l *Lab, method rpc.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	return method.Call(ctx, l.client, "supervisor", request)
}

// Status returns the lab's services and nodes.
func (l *Lab) Status() (Status, error) { return callSupervisor(l, getStatus, struct{}{}) }

// LoadDeployment reads the lab's deployment file.
func (l *Lab) LoadDeployment() (*config.Deployment, error) {
	return config.Load(filepath.Join(l.Directory, config.FileName))
}

// Down stops the lab, if it still runs, and returns when all its processes have
// exited. The directory stays.
func (l *Lab) Down() error {
	ctx, cancel := context.WithTimeout(context.Background(), downTimeout)
	defer cancel()
	if err := l.signalAndWait(ctx, unix.SIGTERM); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return l.signalAndWait(context.Background(), unix.SIGKILL)
}

// Wait returns when the lab has ended or ctx has.
func (l *Lab) Wait(ctx context.Context) error { return l.signalAndWait(ctx, 0) }

func (l *Lab) signalAndWait(ctx context.Context, signal unix.Signal) error {
	pidfd, err := unix.PidfdOpen(l.supervisorPID, 0)
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EINVAL) { // The last two mean that a thread has reused the PID.
		return nil
	}
	if err != nil {
		return fmt.Errorf("open supervisor process %d: %w", l.supervisorPID, err)
	}
	defer unix.Close(pidfd)
	// The PID is still the supervisor's only if its socket still says so.
	if current, _ := Open(l.Directory); current == nil || current.supervisorPID != l.supervisorPID {
		return nil
	}
	if err := unix.PidfdSendSignal(pidfd, signal, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("signal supervisor process %d: %w", l.supervisorPID, err)
	}
	const pollTimeoutMs = 50
	for ctx.Err() == nil {
		if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, pollTimeoutMs); readyCount > 0 {
			return nil
		}
	}
	return ctx.Err()
}
