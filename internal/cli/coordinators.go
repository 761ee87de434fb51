package cli

import (
	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
)

func (a *app) coordinatorsCommand() *cobra.Command {
	spec := new(api.NodeSpec)
	add := a.adding(identity.Coordinator, spec, &cobra.Command{
		Use:     "add NAME --address HOST:PORT --node-address HOST:PORT",
		Short:   "Invite a new coordinator",
		Long:    "Invite a new coordinator. Verifiers find it by themselves; give its URL to clients.",
		Example: "  regioncheck coordinators add c4 --address c4.example.com:8443 --node-address c4.example.com:7401 > token",
	})
	add.Flags().StringVar(&spec.NodeAddress, "node-address", "", "`HOST:PORT` at which verifiers reach it")
	add.Flags().StringSliceVar(&spec.Hosts, "host", nil, "further name for its certificate, such as a load balancer's")
	needFlags(add, "node-address")
	return parent("coordinators", "Add and remove coordinators", add, a.removing(identity.Coordinator, &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a coordinator",
		Long: `Remove a coordinator. --url must name another one. It has seen every shared key, so if its
machine is not trusted, rotate them afterwards.`,
		Example: "  regioncheck coordinators remove c1",
	}))
}
