package micro

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// table collects one sample per round for each cell.
type table struct {
	rows, columns []string
	samples       map[[2]string][]float64
}

func (t *table) addSample(row, column string, value float64) {
	if t.samples == nil {
		t.samples = map[[2]string][]float64{}
	}
	if !slices.Contains(t.rows, row) {
		t.rows = append(t.rows, row)
	}
	if !slices.Contains(t.columns, column) {
		t.columns = append(t.columns, column)
	}
	t.samples[[2]string{row, column}] = append(t.samples[[2]string{row, column}], value)
}

// writeText prints each cell's median and range.
func (t *table) writeText(output io.Writer) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, column := range t.columns {
		fmt.Fprint(writer, "\t", column)
	}
	for _, row := range t.rows {
		fmt.Fprint(writer, "\n", row)
		for _, column := range t.columns {
			fmt.Fprint(writer, "\t")
			if sorted := slices.Sorted(slices.Values(t.samples[[2]string{row, column}])); len(sorted) > 0 {
				fmt.Fprintf(writer, "%s (%s-%s)", formatValue(getQuantile(sorted, 0.5)), formatValue(sorted[0]), formatValue(sorted[len(sorted)-1]))
			}
		}
	}
	fmt.Fprint(writer, "\n\n")
	return writer.Flush()
}

func formatValue(value float64) string {
	if value >= 100 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.3g", value)
}

func getQuantile[T any](sorted []T, share float64) T { return sorted[int(share*float64(len(sorted)))] }
