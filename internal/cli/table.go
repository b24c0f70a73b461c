package cli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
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
