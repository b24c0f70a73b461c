package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/decoy/personacheck"
	"decoysplice/internal/protocol/generic"
	"decoysplice/internal/protocol/verify"
)

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{Use: "config", Short: "Check the deployment file or apply it to the cluster"}
	command.AddCommand(newConfigCheckCommand(), newConfigApplyCommand(), newConfigPrometheusCommand())
	return command
}

func newConfigCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check", Short: "Validate the deployment file and the files that it names, and print its capacity", Args: cobra.NoArgs}
	flags := addDeploymentFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		deployment, err := flags.loadDeployment()
		if err != nil {
			return err
		}
		if err := printCapacities(command, deployment); err != nil {
			return err
		}
		missing, certificateErr := checkCertificates(deployment)
		if err := errors.Join(checkReferencedFiles(deployment), certificateErr); err != nil {
			return err
		}
		if len(missing) > 0 {
			command.PrintErrf("This machine has no certificate for %s. `decoysplice init` issues missing ones.\n", strings.Join(missing, ", "))
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s is valid: %d nodes, %d decoys.\n",
			flags.getConfigPath(), len(deployment.ListNodes()), len(slices.Collect(deployment.AllDecoys())))
		return err
	}
	return command
}

// printCapacities also warns of each service that lacks a tier.
func printCapacities(command *cobra.Command, deployment *config.Deployment) error {
	rows := [][]any{{"PERSONA", "PROTOCOL", "ADDRESSES", "CHEAP DECOYS", "CHEAP SESSIONS", "FULL MACHINES", "SLOTS"}}
	var warnings []string
	for _, c := range deployment.ListCapacities() {
		rows = append(rows, []any{c.Persona, c.Protocol, c.AddressCount, c.Cheap.DecoyCount, c.Cheap.SessionCount, c.Full.DecoyCount, c.Full.SessionCount})
		switch {
		case c.Protocol == generic.RawName:
		case c.Cheap.DecoyCount == 0:
			warnings = append(warnings, fmt.Sprintf("Warning: persona %q has no cheap decoy for %s, so no such session can start.\n", c.Persona, c.Protocol))
		case c.Full.DecoyCount == 0:
			warnings = append(warnings, fmt.Sprintf("Warning: persona %q has no full machine for %s, so no such session can be handed off.\n", c.Persona, c.Protocol))
		}
	}
	err := printTables(command.OutOrStdout(), rows)
	fmt.Fprintf(command.OutOrStdout(), "\nThe protocols of a decoy share its sessions. The proxies take %d connections in all.\n", len(deployment.Proxies)*deployment.Sessions.ConnectionLimit)
	command.PrintErr(strings.Join(warnings, ""))
	return err
}

func checkReferencedFiles(deployment *config.Deployment) error {
	_, rulesErr := control.ReadSettings(deployment)
	_, fieldsErr := verify.LoadCatalog(deployment.Fields...)
	failures := []error{rulesErr, fieldsErr}
	for _, name := range slices.Sorted(maps.Keys(deployment.Personas)) {
		err := personacheck.ValidateFile(deployment, name)
		if errors.Is(err, fs.ErrNotExist) {
			err = yamlfile.Locate(deployment.Path, deployment.Source).At("personas", name).
				Errorf("%s does not exist: record it with `decoysplice persona learn`", deployment.Personas[name])
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// checkCertificates also returns the names that have no certificate here, which
// is normal on a node: it holds only its own.
func checkCertificates(deployment *config.Deployment) (missing []string, err error) {
	roles := deployment.ListCertificateRoles()
	for _, name := range slices.Sorted(maps.Keys(roles)) {
		_, loadErr := loadRoleCredentials(deployment, name, roles[name])
		if errors.Is(loadErr, fs.ErrNotExist) {
			missing = append(missing, name)
		} else {
			err = errors.Join(err, loadErr)
		}
	}
	return missing, err
}

func newConfigApplyCommand() *cobra.Command {
	command := &cobra.Command{Use: "apply", Short: "Make the deployment file the running cluster's inventory", Args: cobra.NoArgs}
	flags := addDeploymentFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := flags.connectToCluster()
		if err != nil {
			return err
		}
		if err := checkReferencedFiles(cluster.deployment); err != nil {
			return err
		}
		files, err := control.PackFiles(cluster.deployment)
		if err != nil {
			return err
		}
		status, err := control.Call(command.Context(), cluster.controllers, control.GetStatus, struct{}{})
		if err != nil {
			return err
		}
		change := control.Change{Inventory: cluster.deployment.Source, Files: files, Revocations: cluster.credentials.ListRevocations()}
		previous, parseErr := status.Settings.ParseInventory(cluster.deployment.Path)
		if parseErr == nil {
			if err := errors.Join(cluster.checkRemovedCaptures(command.Context(), previous), cluster.checkRemovedProxies(command.Context(), previous)); err != nil {
				return err
			}
			release, err := cluster.fenceRemovedMachines(command.Context(), previous)
			defer release()
			if err == nil {
				err = cluster.checkRemovedDecoys(command.Context(), previous)
			}
			if err != nil {
				return err
			}
			change.UnusedOwners = cluster.listUnusedOwners(command.Context(), previous)
		}
		if err = cluster.applyChange(command, change); err == nil && parseErr == nil {
			cluster.waitForAddedOwners(command, previous)
			for _, restart := range cluster.deployment.ListPendingRestarts(previous) {
				fmt.Fprintf(command.OutOrStdout(), "The key %s is read at start: copy the file to %s, and restart them.\n", restart.Key, strings.Join(restart.Names, ", "))
			}
		}
		return err
	}
	return command
}
