package cli

import (
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// collecting are the flags that keep every value, though their types do not say so.
var collecting = []string{"waive", "weight"}

// refuseRepeatedFlags refuses a command line that gives different values to a flag that holds one, of which only the last
// would count. A node's flags are left alone, since the options of a unit file override its defaults in that way. So is a
// shell's request to complete a line, whose flags are another command's.
func refuseRepeatedFlags(cmd *cobra.Command, line []string) error {
	if cmd.GroupID == groupNode || cmd.DisableFlagParsing {
		return nil
	}
	flags := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(cmd.Flags())
	given := map[string]string{}
	return flags.ParseAll(line, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if earlier, repeated := given[flag.Name]; repeated && value != earlier && !isList && !slices.Contains(collecting, flag.Name) {
			return usageErrorf("--%s is given twice, and takes only one value", flag.Name)
		}
		given[flag.Name] = value
		return nil
	})
}
