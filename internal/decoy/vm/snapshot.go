package vm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/digitalocean/go-qemu/qmp"

	"decoysplice/internal/base/sleep"
)

const migrationPollInterval = 20 * time.Millisecond

// addMonitor connects to a socket that the process will accept from. Only the
// process that no attacker reaches has a monitor.
func (c *qemuCommand) addMonitor() {
	listener, err := c.dialMonitor()
	c.ownedFiles, c.err = append(c.ownedFiles, listener), errors.Join(c.err, err)
	c.addArguments("-chardev", fmt.Sprint("socket,id=monitor,server=on,wait=off,fd=", c.passFile(listener)), "-mon", "chardev=monitor,mode=control")
	// Otherwise a snapshot records that its guest is stopped, and only a monitor could resume it.
	c.addArguments("-global", "migration.store-global-state=off")
}

func (c *qemuCommand) dialMonitor() (*os.File, error) {
	directory, err := os.MkdirTemp("", "qmp")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(directory, "socket")})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	c.monitor, err = qmp.NewSocketMonitor("unix", listener.Addr().String(), time.Minute)
	if err != nil {
		return nil, err
	}
	return listener.File()
}

// addSnapshot makes the process resume the guest that saveSnapshot wrote to snapshot.
func (c *qemuCommand) addSnapshot(snapshot *os.File) {
	c.addArguments("-incoming", fmt.Sprint("fd:", c.passPath(getDescriptorPath(snapshot.Fd()))))
}

// saveSnapshot stops the guest and migrates it into output.
func (p *qemuProcess) saveSnapshot(ctx context.Context, output *os.File) error {
	defer context.AfterFunc(ctx, p.kill)()
	err := p.monitor.Connect()
	if err == nil {
		err = errors.Join(p.migrateGuest(ctx, output), p.monitor.Disconnect())
	}
	if err != nil {
		return fmt.Errorf("save the guest's memory: %w", err)
	}
	return nil
}

func (p *qemuProcess) migrateGuest(ctx context.Context, output *os.File) error {
	if _, err := p.monitor.RunWithFile([]byte(`{"execute": "getfd", "arguments": {"fdname": "snapshot"}}`), output); err != nil {
		return err
	}
	for _, command := range []string{
		// With software emulation, QEMU before 9.0 misses writes of a guest that runs during a migration.
		`{"execute": "stop"}`,
		`{"execute": "migrate-set-parameters", "arguments": {"max-bandwidth": 1099511627776}}`,
		`{"execute": "migrate", "arguments": {"uri": "fd:snapshot"}}`,
	} {
		if _, err := p.monitor.Run([]byte(command)); err != nil {
			return err
		}
	}
	for sleep.For(ctx, migrationPollInterval) {
		var reply struct {
			Return struct{ Status string }
		}
		encoded, err := p.monitor.Run([]byte(`{"execute": "query-migrate"}`))
		if err == nil {
			err = json.Unmarshal(encoded, &reply)
		}
		switch {
		case err != nil || reply.Return.Status == "completed":
			return err
		case reply.Return.Status == "failed":
			return fmt.Errorf("the migration failed: %s", encoded)
		}
	}
	return context.Cause(ctx)
}
