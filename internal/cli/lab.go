package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/lab"
)

func newLabCommand() *cobra.Command {
	command := &cobra.Command{Use: "lab", Short: "Run a whole cluster in isolated network namespaces"}
	directory := command.PersistentFlags().String("dir", "lab", "the lab's `directory`")
	command.AddCommand(
		newLabUpCommand(directory), newLabGenerateCommand(directory), newLabStartCommand(directory),
		newLabDownCommand(directory), newLabStatusCommand(directory), newLabExecCommand(directory), newLabFaultCommand(directory),
		&cobra.Command{Use: "supervise", Hidden: true, RunE: func(command *cobra.Command, _ []string) error {
			return lab.Supervise(command.Context(), *directory)
		}},
		&cobra.Command{Use: "learn HOST", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
			return lab.LearnPersona(command.Context(), *directory, arguments[0])
		}})
	return command
}

func newLabDownCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop the lab and keep its directory",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			running, err := lab.Open(*directory)
			if errors.Is(err, lab.ErrNotRunning) {
				command.PrintErrln(err)
				return nil
			}
			if err != nil {
				return err
			}
			return running.Down()
		},
	}
}

func newLabStatusCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "List the lab's services, accounts and processes", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	command.RunE = func(command *cobra.Command, _ []string) error {
		running, err := lab.Open(*directory)
		if err != nil {
			return err
		}
		status, err := running.Status()
		if err != nil {
			return err
		}
		output := command.OutOrStdout()
		if *asJSON {
			return json.NewEncoder(output).Encode(status)
		}
		rows := [][]any{{"NODE", "ROLE", "ADDRESS", "MACHINE", "PID", "CELL"}}
		for _, node := range status.Nodes {
			var pid any = "-"
			if node.PID != 0 {
				pid = node.PID
			}
			rows = append(rows, []any{node.Name, node.Role, node.Address, node.Machine, pid, cmp.Or(node.Cell, "-")})
		}
		return printTables(output, tabulateServices(status.Services), rows)
	}
	return command
}

// tabulateServices returns one row per protocol, whose addresses are consecutive.
func tabulateServices(services []lab.Service) [][]any {
	rows := [][]any{{"PROTOCOL", "ADDRESSES", "PORT", "USER", "PASSWORD", "DATABASE"}}
	firstIndex := 0
	for index, service := range services {
		if index+1 == len(services) || services[index+1].Protocol != service.Protocol {
			addresses := config.AddressRange{First: services[firstIndex].Address, Last: service.Address}
			rows = append(rows, []any{service.Protocol, addresses, service.Port, service.User, service.Password, service.Database})
			firstIndex = index + 1
		}
	}
	return rows
}

func newLabExecCommand(directory *string) *cobra.Command {
	var asRoot bool
	command := &cobra.Command{
		Use:   "exec NAMESPACE -- COMMAND...",
		Short: "Run a command in one of the lab's network namespaces",
		Long: "Run a command in one of the lab's network namespaces: attacker, internet, operator, or a node's name.\n" +
			"The command keeps your terminal, files and working directory, and its exit status is returned.",
		Example: "  decoysplice lab exec --dir lab attacker -- bash",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			running, err := lab.Open(*directory)
			if err != nil {
				return err
			}
			// As root of a rootless lab, ssh would read /root and not the user's home directory.
			return running.Exec(arguments[0], arguments[1:], arguments[0] == lab.AttackerNamespace && !asRoot)
		},
	}
	command.Flags().BoolVar(&asRoot, "as-root", false, "in a rootless lab, be the lab's root in the attacker namespace too, as raw sockets require")
	return command
}

func newLabFaultCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:     "fault ACTION NODE",
		Short:   "Kill, pause, partition or restart a node",
		Long:    fmt.Sprintf("Apply a fault to a node, or end one. ACTION is one of %q.", lab.Actions),
		Example: "  decoysplice lab fault --dir lab kill proxy-1",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			running, err := lab.Open(*directory)
			if err != nil {
				return err
			}
			return running.InjectFault(lab.Action(arguments[0]), arguments[1])
		},
	}
}
