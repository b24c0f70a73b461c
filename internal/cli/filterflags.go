package cli

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"decoysplice/internal/analysis/index"
)

// filterFlags selects sessions, with one flag for each of index.Criteria.
type filterFlags struct{ set *pflag.FlagSet }

func addFilterFlags(command *cobra.Command) filterFlags {
	command.Flags().SortFlags = false
	for _, criterion := range index.Criteria {
		command.Flags().String(criterion.Name, "", criterion.Usage)
	}
	return filterFlags{set: command.Flags()}
}

func (f filterFlags) getValues() url.Values {
	values := url.Values{}
	for _, criterion := range index.Criteria {
		if flag := f.set.Lookup(criterion.Name); flag.Changed {
			values.Set(flag.Name, flag.Value.String())
		}
	}
	return values
}

func (f filterFlags) parseFilter() (index.Filter, error) {
	filter, err := index.ParseFilter(f.getValues())
	if err != nil {
		return filter, fmt.Errorf("--%w", err)
	}
	return filter, nil
}

func (f filterFlags) getFileHash() string {
	return strings.TrimSpace(f.set.Lookup("file-hash").Value.String())
}
