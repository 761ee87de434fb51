package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// mayBeEmpty are the flags for which nothing is a value like any other.
var mayBeEmpty = []string{"archive", "label", "labels", "peer-udp", "websocket", "zone"}

// refuseEmptyFlags keeps a script's variable that was not set from passing for a flag that was left out. That would drop
// a part of a check, select everybody's verdicts, or share one tenant's region with all. A node's flags are left alone, so
// that a unit file can name them all.
func refuseEmptyFlags(cmd *cobra.Command, _ []string) (err error) {
	if cmd.GroupID == groupNode {
		return nil
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if isEmpty(flag.Value) && !slices.Contains(mayBeEmpty, flag.Name) {
			err = usageErrorf("--%s is empty: give it a value, or leave it out", flag.Name)
		}
	})
	return err
}

func isEmpty(value pflag.Value) bool {
	blank := func(value string) bool { return strings.TrimSpace(value) == "" }
	if list, ok := value.(pflag.SliceValue); ok {
		return len(list.GetSlice()) == 0 || slices.ContainsFunc(list.GetSlice(), blank)
	}
	return value.Type() == "string" && blank(value.String())
}
