package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"regioncheck/internal/verifier/stamp"
)

func inspectHostCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "inspect-host",
		Short:   "As root, tell this host's verifiers whether they can trust packet stamps",
		Example: "  regioncheck inspect-host",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			found, err := stamp.InspectHost()
			if err != nil {
				return fmt.Errorf("cannot rule out IPsec, nfqueue and tcx: %w", err)
			}
			if found != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "This host has %s, so a verifier that starts now uses no stamps over UDP.\n", found)
			}
			return nil
		},
	}
}
