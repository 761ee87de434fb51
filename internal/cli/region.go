package cli

import "github.com/spf13/cobra"

func (a *app) regionCommand() *cobra.Command {
	return parent("region", "Inspect, upload and list regions",
		a.regionInspectCommand(),
		a.regionUploadCommand(),
		a.regionWithdrawCommand(),
		a.regionListCommand(),
		a.regionVersionsCommand(),
		a.regionFetchCommand(),
		a.regionRecheckCommand(),
		a.regionZonesCommand(),
	)
}
