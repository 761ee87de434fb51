package cli

import (
	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
)

func (a *app) replicaCommand() *cobra.Command {
	return parent("replica", "Add, remove and replace the ledger's replicas",
		a.replicaAddCommand(),
		a.replicaRemoveCommand(),
		a.replicaStatusCommand(),
		a.replicaLeadCommand(),
		a.replicaForceCommand(),
		a.takeArchiveCommand(), a.dropArchiveCommand(), a.strayPacksCommand(),
		a.replaceCommand(identity.Ledger, "replica replace l2"),
	)
}

func (a *app) replicaAddCommand() *cobra.Command {
	spec := new(api.NodeSpec)
	command := a.adding(identity.Ledger, spec, &cobra.Command{
		Use:     "add NAME --address HOST:PORT",
		Short:   "Invite a new replica",
		Long:    "Invite a new replica. Once started it copies the ledger, and has no vote until it has caught up.",
		Example: "  regioncheck replica add l4 --address l4.example.com:7400 > token",
	})
	command.Flags().BoolVar(&spec.Spare, "spare", false, "have it wait, and replace a replica of its zone that has been dead for five minutes")
	return command
}

func (a *app) replicaRemoveCommand() *cobra.Command {
	return a.removing(identity.Ledger, &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a replica",
		Example: "  regioncheck replica remove l1",
	})
}
