package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/sanitize"
)

// printTables prints rows in aligned columns, with an empty line between tables.
func printTables(output io.Writer, tables ...[][]any) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for index, rows := range tables {
		if index > 0 {
			fmt.Fprintln(writer)
		}
		for _, row := range rows {
			fmt.Fprintf(writer, strings.Repeat("%v\t", len(row)-1)+"%v\n", row...)
		}
	}
	return writer.Flush()
}

// formatCell escapes an attacker's text, and truncates it to width characters.
func formatCell(text string, width int) string {
	characters := []rune(cmp.Or(sanitize.Escape(text), "-"))
	if len(characters) > width {
		characters = append(characters[:width-1], '…')
	}
	return string(characters)
}

func addJSONLinesFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print one JSON object a line")
}

func printJSONLines[Row any](output io.Writer, rows []Row) error {
	for _, row := range rows {
		if err := sanitize.WriteJSON(output, row); err != nil {
			return err
		}
	}
	return nil
}
