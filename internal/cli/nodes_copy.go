package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"regioncheck/internal/cluster/credentials"
)

func nodesCopyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "copy-credentials FROM TO",
		Short: "Copy a node's credentials to a folder that it can write, unless that exists",
		Long: `Copy a node's credentials from a read-only folder, such as a Kubernetes Secret, to one that the node can write.
If TO exists, do nothing: the node has since renewed its keys there, and recorded what guards against a rollback.`,
		Example: "  regioncheck nodes copy-credentials /secret /credentials/node",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := credentials.CopyOnce(args[0], args[1]); err != nil {
				return fmt.Errorf("copy the credentials in %s: %w", args[0], err)
			}
			return nil
		},
	}
}
