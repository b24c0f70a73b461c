package cli

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"decoysplice/internal/cli/doctor"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/decoy/sandbox/image"
)

func newDoctorCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "doctor",
		Short: "Check this machine's kernel features and prove containment",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !image.NeedsBuild() {
				if err := full.PrepareDefaultImage(command.Context()); err != nil {
					fmt.Fprintln(command.ErrOrStderr(), err) // only the check of a slot fails
				}
			}
			if os.Geteuid() != 0 {
				return runDoctorInUserNamespace(command)
			}
			return doctor.Run(command.Context(), command.OutOrStdout())
		},
	}
}

func runDoctorInUserNamespace(command *cobra.Command) error {
	child := exec.CommandContext(command.Context(), "/proc/self/exe", command.Name())
	child.Stdout, child.Stderr = command.OutOrStdout(), command.ErrOrStderr()
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	if err := child.Start(); err != nil {
		return fmt.Errorf("user namespaces are not available to this user, so run as root: %w", err)
	}
	if err := child.Wait(); err != nil {
		return fmt.Errorf("the checks failed in a user namespace: %w", err)
	}
	return nil
}
