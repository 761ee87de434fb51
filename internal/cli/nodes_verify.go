package cli

// Whoever has stolen a coordinator can leave any entry in the catalog, so the cluster cannot tell which machine is the
// operator's. These commands carry that fact from the operator's machines by a way that the thief does not write.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/cluster/credentials"
)

func (a *app) nodesFingerprintCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "fingerprint CREDENTIALS...",
		Short:   "Print the fingerprint of the keys in a node's credentials folder",
		Long:    `Print the name, the certificate's fingerprint and the public key in each credentials folder, for "nodes verify". They are not secret.`,
		Example: "  regioncheck nodes fingerprint cluster/nodes/* >> own-nodes",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			byName := map[string]string{}
			var lines []string
			for _, dir := range args {
				id, state, err := credentials.Load(dir)
				if err != nil {
					return err
				}
				public, err := state.PublicKey()
				if err != nil {
					return err
				}
				byName[id.Name] = fingerprintOf(id.Self().Fingerprint, public)
				lines = append(lines, id.Name+" "+byName[id.Name])
			}
			return a.say(cmd, byName, "%s", strings.Join(lines, "\n"))
		},
	}
}

func (a *app) nodesVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify FILE",
		Short: "Check that every node runs on a machine of yours",
		Long: `Check that every node's certificate and public key are in FILE, which holds what "nodes fingerprint" prints on your own machines.
After a theft, run both once the old authority is revoked. It exits with 3 if another machine could act as a node.`,
		Example: "  regioncheck nodes verify own-nodes",
		Args:    cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			own, err := readText(cmd, args[0])
			if err != nil {
				return err
			}
			ring, err := service.Keyring(cmd.Context())
			if err != nil {
				return err
			}
			nodes, err := service.Nodes(cmd.Context())
			if err != nil {
				return err
			}
			if err := verifyNodes(nodes, ring, string(own)); err != nil {
				return err
			}
			return a.say(cmd, nodes, "All %d nodes use keys from your machines.", len(nodes))
		}),
	}
}

// fingerprintOf joins a certificate's fingerprint and the node's public key, if it has one.
func fingerprintOf(certificate string, publicKey []byte) string {
	return strings.TrimSpace(fmt.Sprintf("%s %x", certificate, publicKey))
}

func verifyNodes(nodes []api.Node, ring api.Keyring, own string) error {
	ownLines := map[string]bool{}
	for line := range strings.Lines(own) {
		ownLines[strings.Join(strings.Fields(line), " ")] = true
	}
	var strangers []string
	for _, node := range nodes {
		if node.Fingerprint == "" {
			return fmt.Errorf("the coordinator gives no fingerprint of %s: upgrade the coordinators", node.Name)
		}
		if !ownLines[node.Name+" "+fingerprintOf(node.Fingerprint, node.PublicKey)] {
			strangers = append(strangers, node.Name)
		}
	}
	if len(strangers) > 0 {
		return &exitError{code: exitNo, message: "another machine may have the name of " + strings.Join(strangers, ", ") +
			": unless its fingerprint is missing from the file or out of date, remove that node and rotate the keys again"}
	}
	if slices.ContainsFunc(ring.Keys, func(k api.Key) bool { return k.Kind == api.KeyAuthority && k.State == api.KeyRetired }) {
		return &exitError{code: exitNo, message: "a retired authority is still trusted, and its thief could act as any node: revoke it first"}
	}
	return nil
}
