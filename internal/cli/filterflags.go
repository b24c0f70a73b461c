package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"decoysplice/internal/analysis/index"
)

// filterFlags selects sessions, with one flag for each of index.Criteria.
type filterFlags struct{ set *pflag.FlagSet }

func addFilterFlags(command *cobra.Command) filterFlags {
	command.Flags().SortFlags = false
	for _, criterion := range index.Criteria {
		if criterion.Name == index.ExclusionName {
			command.Flags().StringArray(criterion.Name, nil, criterion.Usage)
			continue
		}
		if command.Flags().String(criterion.Name, "", criterion.Usage); slices.Contains(index.SwitchNames, criterion.Name) {
			command.Flags().Lookup(criterion.Name).NoOptDefVal = "yes"
		}
	}
	return filterFlags{set: command.Flags()}
}

func (f filterFlags) getValues() url.Values {
	values := url.Values{}
	for _, criterion := range index.Criteria {
		flag := f.set.Lookup(criterion.Name)
		if repeated, isRepeatable := flag.Value.(pflag.SliceValue); isRepeatable && flag.Changed {
			values[flag.Name] = repeated.GetSlice()
		} else if flag.Changed {
			values.Set(flag.Name, flag.Value.String())
		}
	}
	return values
}

// encodeCheckpointFilter replaces an age in --until by its time. The same age selects
// further sessions in a later run, which a checkpoint's position has already passed.
func (f filterFlags) encodeCheckpointFilter() string {
	values := f.getValues()
	if bound, isAge := index.ParseAge(strings.TrimSpace(values.Get("until"))); isAge {
		values.Set("until", bound.UTC().Format(time.RFC3339Nano))
	}
	return values.Encode()
}

func (f filterFlags) parseFilter(ctx context.Context, catalog *index.Catalog) (index.Filter, error) {
	filter, err := index.ParseFilter(f.getValues())
	if err == nil {
		err = catalog.CheckProtocols(ctx, filter)
	}
	if err != nil {
		return filter, fmt.Errorf("--%w", err)
	}
	return filter, nil
}

func (f filterFlags) getFileHash() string {
	return strings.TrimSpace(cmp.Or(f.set.Lookup("file-hash").Value.String(), f.set.Lookup("upload-hash").Value.String()))
}
