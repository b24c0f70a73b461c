package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/bench/attacker"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/observer"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
)

// ChildCommandName is the hidden subcommand of decoybench that calls RunChild.
const ChildCommandName = "child"

// childTask is the argument of a child process, which runs in a namespace of the lab.
type childTask struct {
	Directory string `json:"directory"`
	Namespace string `json:"namespace"`
	HostIndex int    `json:"host_index"`
	// Shard is nil unless the child runs attackers.
	Shard *workload.Shard `json:"shard,omitempty"`
}

// childMessage is one line of a child's output. The first one is empty, and
// reports that the child is ready.
type childMessage struct {
	Escalation *history.Flow           `json:"escalation,omitempty"`
	IsPending  bool                    `json:"is_pending,omitempty"`
	Findings   *history.PacketFindings `json:"findings,omitempty"`
	Echoes     *history.Echoes         `json:"echoes,omitempty"`
}

// child is a running child process. It stops when its input is closed, and so
// also when its parent dies. A worker reads the start time from there once it is ready.
type child struct {
	pid    int
	input  io.WriteCloser
	exited chan struct{}
	err    error // valid once exited is closed
}

// startChild returns once the child is ready, and passes its later messages to handle.
func startChild(cluster *lab.Lab, task childTask, handle func(childMessage)) (*child, error) {
	executable, executableErr := os.Executable()
	argument, argumentErr := json.Marshal(task)
	command := cluster.Command(task.Namespace, executable, ChildCommandName, string(argument))
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(executableErr, argumentErr, inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start a process in namespace %s: %w", task.Namespace, err)
	}
	decoder := json.NewDecoder(output)
	if err := decoder.Decode(&childMessage{}); err != nil {
		return nil, fmt.Errorf("a process in namespace %s did not start: %w", task.Namespace, errors.Join(input.Close(), command.Wait()))
	}
	started := &child{pid: command.Process.Pid, input: input, exited: make(chan struct{})}
	go func() {
		defer close(started.exited)
		for message := (childMessage{}); decoder.Decode(&message) == nil; message = (childMessage{}) {
			handle(message)
		}
		if err := command.Wait(); err != nil {
			started.err = fmt.Errorf("a process in namespace %s failed: %w", task.Namespace, err)
		}
	}()
	return started, nil
}

// stopChildren returns when all children have exited. It may be called again.
func stopChildren(children []*child) (err error) {
	for _, running := range children {
		running.input.Close()
	}
	for _, running := range children {
		<-running.exited
		err = errors.Join(err, running.err)
	}
	return err
}

// RunChild is the body of a process that RunHost starts with argument.
func RunChild(ctx context.Context, argument string, input io.Reader, output io.Writer) error {
	var task childTask
	if err := json.Unmarshal([]byte(argument), &task); err != nil {
		return fmt.Errorf("decode task: %w", err)
	}
	cluster, err := lab.Open(filepath.Join(task.Directory, LabDirectoryName))
	if err != nil {
		return err
	}
	// Outside the lab, its public addresses could belong to real hosts.
	if !cluster.IsInside(task.Namespace) {
		return fmt.Errorf("this process is not in the lab's %s namespace", task.Namespace)
	}
	var manifest history.Manifest
	if err := history.ReadJSON(filepath.Join(task.Directory, manifestFileName), &manifest); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTimes := make(chan time.Time, 1)
	go func() {
		defer cancel() // Any end of the input means stop.
		for decoder, startTime := json.NewDecoder(input), (time.Time{}); decoder.Decode(&startTime) == nil; {
			startTimes <- startTime
		}
	}()
	var mutex sync.Mutex
	send := func(message childMessage) {
		mutex.Lock()
		defer mutex.Unlock()
		if json.NewEncoder(output).Encode(message) != nil {
			cancel()
		}
	}
	if task.Namespace == lab.OperatorNamespace {
		return exchangeEchoes(ctx, task, &manifest, send)
	}
	if task.Shard == nil {
		return observePackets(ctx, task.Namespace, &manifest, send)
	}
	return generateSessions(ctx, task, &manifest, startTimes, send)
}

func generateSessions(ctx context.Context, task childTask, manifest *history.Manifest, startTimes <-chan time.Time, send func(childMessage)) error {
	w, err := loadWorkload(task.Directory, manifest.Settings)
	if err != nil {
		return err
	}
	if err := partitionPorts(task.Shard.Index%manifest.GeneratorCount, manifest.GeneratorCount); err != nil {
		return err
	}
	sessions, err := history.NewWriter[history.Session](filepath.Join(task.Directory, historyDirectoryName, fmt.Sprintf("%d-%s", task.Shard.Index, history.SessionsFileName)))
	if err != nil {
		return err
	}
	generator := attacker.Generator{
		Workload:         w,
		Shard:            *task.Shard,
		Manifest:         manifest,
		RecordSession:    sessions.Append,
		ReportEscalation: func(flow history.Flow, isPending bool) { send(childMessage{Escalation: &flow, IsPending: isPending}) },
	}
	send(childMessage{})
	select {
	case manifest.StartTime = <-startTimes:
		generator.Run(ctx)
	case <-ctx.Done():
	}
	err = sessions.Close()
	<-ctx.Done() // The parent takes a last sample of this process's CPU time.
	return err
}

// partitionPorts gives the attacker's namespace of each generator its own source
// ports. All generators use the same source addresses, and two connections with
// equal addresses and ports would collide on a proxy.
func partitionPorts(generatorIndex, generatorCount int) error {
	const firstPort, portCount = 1024, 1<<16 - 1024
	if generatorCount == 1 {
		return nil
	}
	share := portCount / generatorCount
	lowest := firstPort + generatorIndex*share
	return namespace.WriteSysctls(map[string]string{"ipv4/ip_local_port_range": fmt.Sprint(lowest, lowest+share-1)})
}

func observePackets(ctx context.Context, namespaceName string, manifest *history.Manifest, send func(childMessage)) error {
	inspector := observer.NewHeaderInspector()
	if namespaceName == lab.InternetNamespace {
		attackerLink, err := net.InterfaceByName(lab.AttackerNamespace)
		if err != nil {
			return fmt.Errorf("find the link to the attackers: %w", err)
		}
		var public []netip.Addr
		for _, services := range manifest.Services {
			for _, service := range services {
				public = append(public, service.Address.Addr())
			}
		}
		inspector = observer.NewEscapeInspector(attackerLink.Index, observer.Replies{
			FirstPublic: slices.MinFunc(public, netip.Addr.Compare),
			LastPublic:  slices.MaxFunc(public, netip.Addr.Compare),
			Attackers:   lab.SourcePrefix,
		})
	}
	opened, err := observer.Open(inspector)
	if err != nil {
		return err
	}
	send(childMessage{})
	findings, err := opened.Run(ctx)
	send(childMessage{Findings: &findings})
	return err
}
