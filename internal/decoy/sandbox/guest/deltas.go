package guest

import (
	"errors"
	"fmt"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/filestate"
	"decoysplice/internal/decoy/statedelta"
)

// deltaState is empty until a session has a delta, a baseline or a late input.
type deltaState struct {
	tree filestate.Tree
	// checkers is keyed by the session number of the requests.
	checkers map[int]*filestate.Checker
}

// ensureTree can trust the paths, since no program can replace a mount point.
func (g *guest) ensureTree() error {
	if g.deltas.tree.Mounts != nil {
		return nil
	}
	tree := filestate.Tree{HasSingleID: g.singleID}
	for _, mountPoint := range []string{"/dev/shm", "/dev", "/run", "/"} {
		root, err := openPath(mountPoint)
		if err != nil {
			return err
		}
		tree.Mounts = append(tree.Mounts, filestate.Mount{Path: mountPoint, Root: root, Changes: root, IsTmpfs: true})
	}
	tree.Mounts[len(tree.Mounts)-1].Changes = g.root.upper
	g.deltas = deltaState{tree, map[int]*filestate.Checker{}}
	return nil
}

func (g *guest) ensureChecker(sessionNumber int) (*filestate.Checker, error) {
	if err := g.ensureTree(); err != nil {
		return nil, err
	}
	if g.deltas.checkers[sessionNumber] == nil {
		g.deltas.checkers[sessionNumber] = filestate.NewChecker(g.deltas.tree)
	}
	return g.deltas.checkers[sessionNumber], nil
}

// takeDeltas answers control.TakeDeltas.
func (g *guest) takeDeltas(request *control.TakeDeltas, descriptors []int) error {
	checker, err := g.ensureChecker(request.SessionNumber)
	if err != nil {
		return err
	}
	batch := []byte(request.Batch)
	if len(batch) == 0 {
		if batch, err = unix.Mmap(descriptors[0], 0, request.FileSize, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE); err != nil {
			return os.NewSyscallError("mmap", err)
		}
		defer func() { _ = unix.Munmap(batch) }() // the mapping exists
	}
	err = control.ReadDeltas(batch, func(encoded, payload []byte) error {
		operations, err := statedelta.Decode(encoded)
		if err == nil && !request.IsExpected {
			err = statedelta.AttachPayload(operations, payload)
			for index := 0; index < len(operations) && err == nil; index++ {
				err = g.applyOperation(operations[index], request.Host, checker)
			}
		}
		for _, o := range operations {
			if request.IsExpected && o.Kind == statedelta.AddAccount && checker.HasBaseline() { // by another session's login
				account, _ := control.FindAccount(readUntrusted("/etc/passwd"), o.User)
				checker.AcceptPaths(append(listAccountFiles(), account.Home, path.Dir(account.Home))...)
			}
		}
		if err == nil && (request.IsExpected || checker.HasBaseline()) {
			checker.Expect(operations)
		}
		return err
	})
	checker.Synchronize()
	return err
}

// applyOperation logs a login as one from host.
func (g *guest) applyOperation(o statedelta.Operation, host string, checker *filestate.Checker) error {
	switch o.Kind {
	case statedelta.AddAccount:
		paths, err := g.addAccount(o.User, o.StartTime)
		if checker.HasBaseline() {
			checker.AcceptPaths(paths...)
		}
		return err
	case statedelta.AddLogin:
		const firstPID, pidCount = 4000, 28000
		login := control.LoginRecord{Type: control.RecordLogin, PID: firstPID + int(uint64(o.StartTime.Unix())%pidCount), Line: "pts/0", User: o.User, Host: host, Time: int(o.StartTime.Unix())}
		logout := control.LoginRecord{Type: control.RecordLogout, PID: login.PID, Line: login.Line, Time: int(o.EndTime.Unix())}
		_ = appendUntrusted("/var/log/wtmp", append(login.Encode(), logout.Encode()...)) // sshd ignores a failure too
		return nil
	case statedelta.AddJob:
		_ = g.resumeJob(o) // The visit may have removed the program, and its files matter more.
		return nil
	default:
		return g.deltas.tree.ApplyOperation(o)
	}
}

func listAccountFiles() []string { return []string{"/etc/passwd", "/etc/group", "/etc/shadow"} }

// addAccount returns the paths that it has changed.
func (g *guest) addAccount(name string, creationTime time.Time) (paths []string, err error) {
	account, exists := control.FindAccount(readUntrusted("/etc/passwd"), name)
	if exists {
		return nil, nil
	}
	paths = listAccountFiles()
	if _, err := os.Lstat(account.Home); errors.Is(err, os.ErrNotExist) {
		paths = append(paths, account.Home, path.Dir(account.Home))
	}
	if _, err := g.ensureAccount(name); err != nil {
		return nil, fmt.Errorf("add an account: %w", err)
	}
	for _, changed := range paths {
		_ = g.deltas.tree.SetModTime(changed, creationTime) // a visit may have replaced it with a link
	}
	return paths, nil
}

// checkFiles answers control.CheckFiles.
func (g *guest) checkFiles(request *control.CheckFiles) (difference string, err error) {
	if request.Step == control.ForgetExpectation {
		delete(g.deltas.checkers, request.SessionNumber)
		return "", nil
	}
	checker, err := g.ensureChecker(request.SessionNumber)
	switch {
	case err != nil:
	case request.Step == control.RecordBaseline:
		checker.RecordBaseline()
	default:
		difference = checker.DescribeDifference()
	}
	return difference, err
}
