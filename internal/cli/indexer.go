package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/netio"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/cluster/pki"
)

const cellIndexPrefix = "index-"

func newIndexerCommand() *cobra.Command {
	return newRoleCommand(pki.RoleIndexer, "Run an indexer, which answers the queries about one cell", runIndexer)
}

func runIndexer(command *cobra.Command, process roleProcess) error {
	self := process.node
	// Listening first stops a second process of the same node before it opens the index.
	listener, err := netio.Listen(self.Address)
	if err != nil {
		return err
	}
	defer listener.Close()
	if _, err := process.joinCluster(command.Context()); err != nil {
		return err
	}
	if err := removeOtherIndexes(self.Directory, cellIndexPrefix+self.Cell); err != nil {
		return err
	}
	log := reader.NewLive(process.credentials.ClientConfig(pki.RoleCapture), process.deployment.Captures).SelectCell(self.Cell)
	opened, err := index.OpenOrReplace(filepath.Join(self.Directory, cellIndexPrefix+self.Cell), log)
	if err != nil {
		return err
	}
	configureIndex(opened, process.deployment, nil)
	process.monitor.SetReadinessCheck(opened.CheckFreshness)
	return errors.Join(opened.Serve(command.Context(), listener, process.credentials), opened.Close())
}

// removeOtherIndexes removes those of the cells in which the node has been before.
func removeOtherIndexes(directory, keptName string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), cellIndexPrefix) && entry.Name() != keptName {
			err = errors.Join(err, index.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
