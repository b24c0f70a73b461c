package cli

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
)

func newCertificatesCommand() *cobra.Command {
	command := &cobra.Command{Use: "certificates", Short: "List or revoke certificates"}
	command.AddCommand(newCertificatesListCommand(), newCertificatesRevokeCommand())
	return command
}

func (f *deploymentFlags) listCertificates() ([]*x509.Certificate, error) {
	deployment, err := f.loadDeployment()
	if err != nil {
		return nil, err
	}
	return pki.ListCertificates(deployment.PKIDirectory)
}

func newCertificatesListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the certificates on this machine; fail if one expires within 30 days", Args: cobra.NoArgs}
	flags := addDeploymentFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		certificates, err := flags.listCertificates()
		rows := [][]any{{"NAME", "ROLE", "EXPIRES"}}
		for _, certificate := range certificates {
			role := cmp.Or(strings.Join(certificate.Subject.OrganizationalUnit, ","), "authority")
			rows = append(rows, []any{certificate.Subject.CommonName, role, certificate.NotAfter.Format(time.DateOnly)})
			err = errors.Join(err, pki.CheckExpiry(certificate))
		}
		return errors.Join(printTables(command.OutOrStdout(), rows), err)
	}
	return command
}

// warnAboutExpiry covers the certificates on this machine, and those that nodes have presented.
func warnAboutExpiry(command *cobra.Command, flags *deploymentFlags, presented []*x509.Certificate) {
	certificates, err := flags.listCertificates()
	for _, certificate := range presented {
		if certificate != nil && !slices.ContainsFunc(certificates, certificate.Equal) {
			certificates = append(certificates, certificate)
		}
	}
	for _, certificate := range certificates {
		err = errors.Join(err, pki.CheckExpiry(certificate))
	}
	if err != nil {
		command.PrintErrln("Warning:", err)
	}
}

// checkRemainingControllers requires a majority without name, or all others where there can be none.
func checkRemainingControllers(name string, available []string, totalCount int) error {
	others := slices.DeleteFunc(available, func(other string) bool { return other == name })
	if neededCount := min(totalCount/2+1, totalCount-1); len(others) < neededCount {
		return fmt.Errorf("without %s, %d controllers are available, expected %d: first restart the others with their current certificates", name, len(others), neededCount)
	}
	return nil
}

// checkRevocationCopies requires the majority of nodes from which controllers recover a lost revocation.
func checkRevocationCopies(nodes []nodeStatus) error {
	nodes = slices.DeleteFunc(nodes, func(node nodeStatus) bool { return node.Role == pki.RoleController })
	nodeCount := len(nodes)
	if downCount := len(slices.DeleteFunc(nodes, func(node nodeStatus) bool { return node.State != "down" })); 2*downCount >= nodeCount {
		return fmt.Errorf("it is in force, but %d of the %d nodes besides the controllers are down, so it may not survive a loss of the controllers' disks until they return", downCount, nodeCount)
	}
	return nil
}

func newCertificatesRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "Revoke all certificates of a user or a node, and issue a new one (needs ca.key)", Args: cobra.ExactArgs(1)}
	flags := addDeploymentFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := flags.connectToCluster()
		if err != nil {
			return err
		}
		name := arguments[0]
		role, files := cluster.deployment.ListCertificateRoles()[name], pki.GetFiles(cluster.deployment.PKIDirectory, name)
		_, statErr := os.Stat(files.Certificate)
		switch {
		case name == pki.AuthorityName:
			return fmt.Errorf("the key of %q controls the revocations themselves; replace the whole directory %s", name, cluster.deployment.PKIDirectory)
		case role == pki.RoleController:
			available := control.ListAvailableControllers(command.Context(), cluster.deployment.Controllers, cluster.credentials)
			if err := checkRemainingControllers(name, available, len(cluster.deployment.Controllers)); err != nil {
				return err
			}
		case role == "" && statErr != nil:
			return fmt.Errorf("%q is no user or node of %s, and has no certificate: %w", name, cluster.deployment.Path, statErr)
		}
		revocations, err := pki.Revoke(cluster.deployment.PKIDirectory, name, role)
		if err != nil {
			return err
		}
		if role != "" {
			fmt.Fprintf(command.OutOrStdout(), "Issued %s and its key. Copy them to where %s runs, and restart it.\n", files.Certificate, name)
		}
		// The operator's own certificate may just have been replaced.
		cluster, err = flags.connectToCluster()
		if err == nil {
			err = cluster.applyChange(command, control.Change{Revocations: revocations})
		}
		var status clusterStatus
		if err == nil {
			status, err = cluster.collectStatus(command.Context())
		}
		if err == nil {
			err = checkRevocationCopies(status.Nodes)
		}
		if err != nil {
			return fmt.Errorf("the revocation is saved here, and `decoysplice config apply` sends it again: %w", err)
		}
		return nil
	}
	return command
}
