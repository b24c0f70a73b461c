package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/cli/processors"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/containment/sinkhole"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/node/agent"
	"decoysplice/internal/node/proxy/privilege"
	"decoysplice/internal/protocol/adapters"
)

// sinkholeConnectionLimit is shared by all decoy hosts of an agent.
const sinkholeConnectionLimit = 512

func newAgentCommand() *cobra.Command {
	var namespacePath string
	command := newRoleCommand(pki.RoleAgent, "Run an agent, which contains decoy hosts and leases their slots", func(command *cobra.Command, process roleProcess) error {
		file, err := namespace.OpenPersistent(cmp.Or(namespacePath, contain.GetNamespacePath(process.node.Name)))
		if err != nil {
			return err
		}
		defer file.Close()
		thread, err := namespace.StartThread(file)
		if err != nil {
			return fmt.Errorf("the agent needs CAP_SYS_ADMIN at its start, for %s: %w", file.Name(), err)
		}
		defer thread.Close()
		if os.Geteuid() != 0 { // Root needs it to start QEMU, and would regain it at each execve.
			if err := privilege.DropCapability(unix.CAP_SYS_ADMIN); err != nil {
				return fmt.Errorf("drop CAP_SYS_ADMIN: %w", err)
			}
		}
		return runAgent(command, process, thread)
	})
	command.Flags().StringVar(&namespacePath, "decoy-namespace", "", "`path` of the network namespace for the decoy links (default: "+contain.GetNamespacePath("NAME")+")")
	command.AddCommand(&cobra.Command{
		Use: "create-namespace NAME", Short: "Create the decoy namespace for an agent that does not run as root", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			file, err := namespace.OpenPersistent(contain.GetNamespacePath(arguments[0]))
			if err != nil {
				return err
			}
			return file.Close()
		},
	})
	return command
}

func runAgent(command *cobra.Command, process roleProcess, decoyThread *namespace.Thread) error {
	defer reserveHeapHeadroom()()
	relaxTimers()
	go processors.AdaptCount(command.Context())
	self, err := config.Find(process.deployment.Agents, process.node.Name)
	if err != nil {
		return err
	}
	listener, err := netio.Listen(self.Address)
	if err != nil {
		return err
	}
	defer listener.Close()
	localListener, err := netio.ListenUnix(self.Socket, 0o666) // Certificates restrict access, as on TCP.
	if err != nil {
		return err
	}
	defer localListener.Close()
	firewall, err := contain.InstallFirewall(decoyThread)
	if err != nil {
		return err
	}
	defer firewall.Close()
	if err := firewall.ProtectRules(); err != nil {
		return err
	}
	member, err := process.joinCluster(command.Context())
	if err != nil {
		return err
	}
	log := openEgressLog(member, process)
	defer log.close()
	server, err := agent.New(agent.Options{
		Hosts:          self.Hosts,
		Directory:      process.node.Directory,
		ReturnTTL:      process.deployment.ReturnTTL,
		GracePeriod:    process.deployment.Sessions.LeaseGracePeriod,
		Adapters:       adapters.New(process.deployment.Protocols),
		Firewall:       firewall,
		DialHost:       decoyThread.DialTCP,
		RecordActivity: newActivityLog(log.spool, spoolSizeLimit).appendActivity,
		Spool:          log.spool,
		RecordEgress:   log.appendEvent,
	})
	if err != nil {
		return err
	}
	initial := new(*process.deployment)
	member.Watch(func(state control.State) {
		server.SetOwnersEpoch(state.GetOwnersEpoch())
		if err := applyAgentSettings(server, self.Name, initial, state.Deployment); err != nil {
			member.RejectState(state, err)
		}
	})
	var watcher io.Closer
	err = decoyThread.Run(func() (err error) {
		watcher, err = contain.WatchBlocked(server.ReportBlocked)
		return err
	})
	if err != nil {
		return err
	}
	defer watcher.Close()
	var sink *sinkhole.Server
	err = decoyThread.Run(func() (err error) {
		sink, err = sinkhole.Listen(sinkhole.Options{
			Directory:       process.deployment.SinkholeDirectory,
			PortOffset:      contain.SinkholePortOffset,
			ConnectionLimit: sinkholeConnectionLimit,
			Report:          server.ReportSinkholed,
		})
		return err
	})
	if err != nil {
		return err
	}
	defer sink.Close()
	process.monitor.AddReadinessCheck(server.CheckHostDisks)
	server.RegisterMetrics(process.monitor, func() bool {
		return slices.Contains(member.GetState().Deployment.ListVisitOwners().ListNames(), self.Name)
	})
	server.Serve(command.Context(), netio.WrapListener(listener), localListener, process.credentials.ServerConfig(pki.RoleProxy, pki.RoleOperator))
	return nil
}

// applyAgentSettings keeps the hosts of an agent that next does not list. It applies
// all that it can, so that an agent that needs a restart can still be drained.
// It adds the new protocols of next to initial.
func applyAgentSettings(server *agent.Agent, name string, initial, next *config.Deployment) error {
	server.SetReturnTTL(next.ReturnTTL)
	server.SetVisitStorage(next.VisitStorage)
	framings := maps.Collect(maps.All(next.Protocols))
	maps.Copy(framings, initial.Protocols)
	initial.Protocols = framings
	server.SetAdapters(adapters.New(framings))
	if settings, err := config.Find(next.Agents, name); err == nil {
		if err := server.SetHosts(settings.Hosts); err != nil {
			return err
		}
	}
	if err := checkAgentSettings(initial, next); err != nil {
		return fmt.Errorf("%w: update its deployment file and restart it", err)
	}
	return nil
}

// checkAgentSettings returns an error if next changes what an agent read from
// initial when it started.
func checkAgentSettings(initial, next *config.Deployment) error {
	for name, framing := range initial.Protocols {
		if current, ok := next.Protocols[name]; ok && current != framing {
			return fmt.Errorf("the agent's protocol %q changed", name)
		}
	}
	return nil
}
