package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/verifier/stamp"
)

func inspectHostCommand() *cobra.Command {
	var watch bool
	cmd := &cobra.Command{
		Use:   "inspect-host",
		Short: "As root, tell this host's verifiers whether they can trust packet stamps",
		Long: `Look for IPsec, nfqueue and eBPF programs on tcx, which can make a packet's stamp too early. Only root can see them.
A verifier uses stamps over UDP only for three seconds after a look that found none, so keep this running with --watch.`,
		Example: "  regioncheck inspect-host --watch",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			said := ""
			for {
				found, err := stamp.InspectHost()
				if err != nil {
					return fmt.Errorf("cannot rule out IPsec, nfqueue and tcx: %w", err)
				}
				if found != "" && said == "" {
					fmt.Fprintf(cmd.OutOrStdout(), "This host has %s, so its verifiers use no stamps over UDP.\n", found)
				}
				said = found
				if !watch || sleep.For(cmd.Context(), stamp.InspectEvery) != nil {
					return nil //nolint:nilerr // A signal is how a watch ends.
				}
			}
		},
	}
	cmd.Flags().BoolVar(&watch, "watch", false, "look again every second, until stopped")
	return cmd
}
