package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/pki/identity"
)

func (a *app) nodesCommand() *cobra.Command {
	return parent("nodes", "List nodes, rotate their own keys, and replace their machines",
		a.nodesListCommand(), a.nodesWaitCommand(), a.nodesRotateCommand(), a.replaceCommand("", "nodes replace den-1"), a.nodesTokensCommand(), a.nodesRevokeTokenCommand(),
		nodesCopyCommand(), a.nodesFingerprintCommand(), a.nodesVerifyCommand())
}

func (a *app) nodesListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List every node with its certificate and its release",
		Example: "  regioncheck nodes list",
		Args:    cobra.NoArgs,
		RunE: showing(a, (*operator.Client).Nodes, func(w io.Writer, nodes []api.Node) {
			fmt.Fprintln(w, "NODE\tROLE\tZONE\tADDRESS\tAUTHORITY\tCERTIFICATE EXPIRES\tROTATING\tVERSION")
			for _, n := range nodes {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
					n.Name, roleCell(n.NodeSpec), cell(n.Zone), n.Address, n.Authority, timeCell(n.CertificateExpires), yesNo(n.Rotating), cell(n.Version))
			}
		}),
	}
}

func (a *app) nodesTokensCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "tokens",
		Short:   "List the nodes' join tokens that still work",
		Example: "  regioncheck nodes tokens",
		Args:    cobra.NoArgs,
		RunE: showing(a, (*operator.Client).Invitations, func(w io.Writer, invitations []api.OpenInvitation) {
			fmt.Fprintln(w, "NODE\tROLE\tADDRESS\tREPLACES\tEXPIRES\tMADE BY")
			for _, i := range invitations {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", i.Node.Name, i.Node.Role, i.Node.Address, yesNo(i.Replace), timeCell(i.ExpiresAt), cell(i.By))
			}
		}),
	}
}

func (a *app) nodesRevokeTokenCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke-token NAME",
		Short:   "Revoke a node's join token",
		Example: "  regioncheck nodes revoke-token c3",
		Args:    cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			if err := service.RevokeInvitation(cmd.Context(), args[0]); err != nil {
				return err
			}
			return a.say(cmd, args, "The join token of %s is revoked.", args[0])
		}),
	}
}

// findNode returns the node of that name, which must have the role unless that is empty.
func findNode(cmd *cobra.Command, service *operator.Client, name string, role identity.Role) (api.Node, error) {
	nodes, err := service.Nodes(cmd.Context())
	if err != nil {
		return api.Node{}, err
	}
	i := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == name })
	switch {
	case i < 0:
		return api.Node{}, fmt.Errorf("there is no node %q", name)
	case role != "" && nodes[i].Role != string(role):
		return api.Node{}, fmt.Errorf("%s is a %s node, not a %s node", name, nodes[i].Role, role)
	}
	return nodes[i], nil
}

func (a *app) nodesRotateCommand() *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "rotate NAME...",
		Short: "Have running nodes replace their own keys, one after another",
		Long: `Have running nodes replace their own keys, one after another, and revoke their old certificates.
A verifier also replaces its report key, and takes no new challenges for 30 seconds.

Certificates are renewed without this. If a key was stolen, use "nodes replace" or "verifiers revoke"
instead: its thief could answer a rotation.`,
		Example: "  regioncheck nodes rotate den-1 c1 l1",
		Args:    cobra.MinimumNArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			var rotated []api.Node
			for i, name := range args {
				node, err := rotateNode(cmd, service, name, force)
				if err != nil && i > 0 {
					fmt.Fprintf(cmd.ErrOrStderr(), "These have new keys: %s.\n", strings.Join(args[:i], ", "))
				}
				if errors.Is(err, errUnsafe) {
					return &exitError{code: exitNo, message: "not rotated: " + strings.Join(args[i:], ", ") + "; --force overrides this"}
				} else if err != nil {
					return err
				}
				rotated = append(rotated, node)
			}
			return a.print(cmd, rotated, func(w io.Writer) {
				for _, node := range rotated {
					fmt.Fprintf(w, "%s has new keys.\n", node.Name)
				}
			})
		}),
	}
	command.Flags().BoolVar(&force, "force", false, "rotate a verifier even if a region stops being surrounded meanwhile")
	addPatienceFlag(command)
	return command
}

func rotateNode(cmd *cobra.Command, service *operator.Client, name string, force bool) (api.Node, error) {
	ctx := cmd.Context()
	node, err := findNode(cmd, service, name, "")
	if err != nil {
		return node, err
	}
	rotate := service.RotateNode
	if force {
		rotate = service.ForceRotateNode
	} else if node.Role == string(identity.Verifier) {
		if err := checkImpact(cmd, service, name); err != nil {
			return node, err
		}
	}
	if err := rotate(ctx, name); err != nil {
		return node, err
	}
	err = patiently(cmd, func() error {
		if node, err = findNode(cmd, service, name, ""); err != nil {
			return err
		}
		status, err := service.Status(ctx)
		down := slices.ContainsFunc(status.Verifiers, func(v api.VerifierStatus) bool { return v.Name == name && !v.Up })
		if err == nil && (node.Rotating || down) {
			return notYet("%s has yet to use new keys", name)
		}
		return err
	})
	if err == nil {
		_, err = service.ArchivedNodes(ctx)
	}
	return node, err
}

// inviting completes a command that prints a join token for the node that describe returns.
func (a *app) inviting(command *cobra.Command, describe func(*cobra.Command, string, *operator.Client) (api.Invitation, error)) *cobra.Command {
	var life time.Duration
	command.Args = cobra.ExactArgs(1)
	command.Long += "\n\nIt prints a token that is good for one \"regioncheck join\" on the node's machine."
	command.RunE = a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
		if life < time.Second || life > api.MaxJoinLife {
			return usageErrorf("--token-life is from 1s to %v", api.MaxJoinLife)
		}
		invitation, err := describe(cmd, args[0], service)
		if err != nil {
			return err
		}
		invitation.LifeSeconds = uint32(life.Seconds())
		token, err := service.Invite(cmd.Context(), invitation)
		if err != nil {
			return err
		}
		return a.printSecret(cmd, token, token.Token, "This token lets one machine join as %s until %s.", args[0], timeCell(token.ExpiresAt))
	})
	command.Flags().DurationVar(&life, "token-life", api.DefaultJoinLife, "how long the token is good for")
	return command
}

func roleCell(spec api.NodeSpec) string {
	if spec.Spare {
		return "spare"
	}
	return spec.Role
}

// adding completes a command that invites a new node. Its own flags fill in the rest of spec.
func (a *app) adding(role identity.Role, spec *api.NodeSpec, command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(&spec.Address, "address", "", "`HOST:PORT` at which others reach it")
	if role != identity.Verifier {
		command.Flags().StringVar(&spec.Zone, "zone", "", "its data centre")
	}
	needFlags(command, "address")
	return a.inviting(command, func(_ *cobra.Command, name string, _ *operator.Client) (api.Invitation, error) {
		spec.Name, spec.Role = name, string(role)
		return api.Invitation{Node: *spec}, nil
	})
}

// replaceCommand replaces a node of that role, or with none of any.
func (a *app) replaceCommand(role identity.Role, example string) *cobra.Command {
	var force bool
	command := a.inviting(&cobra.Command{
		Use:   "replace NAME",
		Short: "Let a new machine take a node's name and address",
		Long: `Let a new machine take a node's name and address, after the old one or its credentials were lost.
The old certificates are revoked when the new machine joins. A replica then copies the ledger.
A coordinator's replacement needs another coordinator that works.`,
		Example: "  regioncheck " + example + " > token",
	}, func(cmd *cobra.Command, name string, service *operator.Client) (api.Invitation, error) {
		node, err := findNode(cmd, service, name, role)
		return api.Invitation{Node: node.NodeSpec, Replace: true, Force: force}, err
	})
	command.Flags().BoolVar(&force, "force", false, "replace a replica even if the ledger stops until the new one runs")
	return command
}

// removing completes a command that removes a node of that role. A verifier is drained first.
func (a *app) removing(role identity.Role, command *cobra.Command) *cobra.Command {
	var force bool
	command.Args = cobra.ExactArgs(1)
	remove := func(a *app, cmd *cobra.Command, args []string, service *operator.Client) error {
		node, err := findNode(cmd, service, args[0], role)
		if err != nil && role == identity.Ledger && isLeftInLedger(cmd, service, args[0]) {
			if err := service.RemoveNode(cmd.Context(), args[0], force); err != nil {
				return err
			}
			return a.say(cmd, api.NodeSpec{Name: args[0], Role: string(role)}, "%s has left the ledger.", args[0])
		}
		if err == nil && role == identity.Verifier {
			_, err = drain(cmd, service, force, node.Name)
		} else if err == nil && !force {
			err = checkImpact(cmd, service, node.Name)
		}
		if err == nil {
			err = patiently(cmd, func() error { return service.RemoveNode(cmd.Context(), node.Name, force) })
		}
		if err != nil {
			return err
		}
		return a.say(cmd, node, "%s has left the cluster, and its certificates are revoked. Stop its process.", node.Name)
	}
	command.RunE = a.inOneCell(remove)
	if role == identity.Verifier {
		command.RunE = a.inEveryCell(remove, ownNodes, safeToStop)
	}
	command.Flags().BoolVar(&force, "force", false, "do it at once, even if the service suffers")
	addPatienceFlag(command)
	return command
}

// isLeftInLedger reports whether a name is still a member of the ledger, as after a recovery that has lost the replica's removal.
func isLeftInLedger(cmd *cobra.Command, service *operator.Client, name string) bool {
	status, err := service.Status(cmd.Context())
	return err == nil && slices.ContainsFunc(status.Replicas, func(r api.ReplicaStatus) bool { return r.Name == name })
}
