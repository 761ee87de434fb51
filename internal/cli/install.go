package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/coordinator/web"
)

func (a *app) initCommand() *cobra.Command {
	var planFile string
	var lab bool
	command := &cobra.Command{
		Use:   "init DIR --plan FILE",
		Short: "Make a new cluster's keys and its founding nodes' credentials",
		Long: `Make a new cluster's keys and its founding nodes' credentials in DIR, which must be new or empty:

  ca.pem        the authority that clients trust
  admin.key     the first admin API key
  audit.key     the key that endorses signing keys; keep it offline
  recovery.key  with a backup, makes the cluster again; keep it offline
  nodes/NAME    each founder's credentials; move each folder to its machine

The plan is JSON. It needs a replica and a coordinator at least, and other nodes can join later:

  {"nodes": [
    {"name": "l1", "role": "ledger", "address": "l1.example.com:7400"},
    {"name": "c1", "role": "coordinator", "address": "c1.example.com:8443", "node_address": "c1.example.com:7401"},
    {"name": "den-1", "role": "verifier", "address": "203.0.113.7:7402",
     "metro": "Denver", "position": {"lat": 39.74, "lon": -104.99}, "error_km": 1}]}

"speed" beside "nodes" is the fastest that a signal is taken to travel, in km/ms. The default, 205,
holds for fibre. Up to 300 also holds against microwave links, and confirms fewer.

"cells" beside "nodes" makes several clusters that share those verifiers, each in DIR/NAME. Cells that
DIR/cells.json lists already are left alone. See docs/cells.md.`,
		Example: "  regioncheck init cluster --plan plan.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, err := readPlan(cmd, planFile)
			if err != nil {
				return err
			}
			plan.Lab = lab
			if len(plan.Cells) > 0 {
				return a.initCells(cmd, args[0], plan)
			}
			in, err := install.Init(args[0], plan)
			if err != nil {
				return err
			}
			return a.print(cmd, in, func(w io.Writer) { writeInstallation(w, in) })
		},
	}
	command.Flags().StringVar(&planFile, "plan", "", "JSON file that describes the founding nodes, or - for standard input")
	command.Flags().BoolVar(&lab, "lab", false, "allow a speed below 205, for an emulated map; such verdicts prove nothing")
	needFlags(command, "plan")
	return command
}

func writeKeys(w io.Writer, in *install.Installation) {
	fmt.Fprintf(w, "Made credentials for every node. Move each of %s to its machine.\n", in.Credentials("*"))
	if in.RecoveryKeyFile != "" {
		fmt.Fprintf(w, "Keep %s offline: with a backup, it makes the whole cluster again.\n", in.RecoveryKeyFile)
	}
	fmt.Fprintf(w, "Give auditors this key to pin: %s\n", in.AuditKey)
}

func writeInstallation(w io.Writer, in *install.Installation) {
	writeKeys(w, in)
	fmt.Fprint(w, "Once the nodes run, use:\n\n")
	fmt.Fprintf(w, "  export REGIONCHECK_URL=%s\n", shellWord(strings.Join(in.URLs, ",")))
	fmt.Fprintf(w, "  export REGIONCHECK_CA=%s\n", shellWord(in.CAFile))
	fmt.Fprintf(w, "  export REGIONCHECK_API_KEY_FILE=%s\n", shellWord(in.AdminKeyFile))
}

// readPlan is as strict as the API, so that a position with no longitude is not put at Greenwich.
func readPlan(cmd *cobra.Command, file string) (plan install.Plan, err error) {
	if err := readStrictJSON(cmd, file, "the plan", &plan); err != nil {
		return plan, err
	}
	return plan, plan.CheckCells()
}

// readStrictJSON refuses unknown and missing fields, as the API does. Its messages call the content what.
func readStrictJSON(cmd *cobra.Command, file, what string, value any) error {
	text, err := readText(cmd, file)
	if err != nil {
		return err
	}
	err = web.Unmarshal(text, value)
	if problem, refused := errors.AsType[*api.Problem](err); refused {
		return fmt.Errorf("%s: %s", file, strings.Replace(problem.Detail, "the body", what, 1))
	}
	return err
}

// readOwnPlan is readPlan for a command that acts on one cell.
func (a *app) readOwnPlan(cmd *cobra.Command, file string) (install.Plan, error) {
	plan, err := readPlan(cmd, file)
	if err != nil {
		return plan, err
	}
	return a.ownPlan(plan)
}

// ownPlan returns the chosen cell's part of a plan that has cells.
func (a *app) ownPlan(plan install.Plan) (install.Plan, error) {
	if len(plan.Cells) == 0 {
		return plan, nil
	} else if a.cell == "" {
		return plan, usageErrorf("the plan has cells: name their file with --cells, and if the command is for one of them, that one with --cell")
	}
	return plan.Cell(a.cell)
}

func (a *app) joinCommand() *cobra.Command {
	var tokenFile string
	command := &cobra.Command{
		Use:   "join DIR",
		Short: "Trade a join token for a node's credentials",
		Long: `Make this machine's keys, trade a join token for their certificate, and write the node's
credentials to DIR, which must be new or empty. No API key is needed. If it is interrupted, run it
again with the same DIR and token, or once that has expired with one from "nodes replace".

The token is read from --token-file or $REGIONCHECK_JOIN_TOKEN. It comes from "verifiers add",
"coordinators add", "replica add" or "nodes replace". If the node replaces another, and the archive does not
have that one's revocation yet, it writes the credentials and exits with 3.`,
		Example: "  regioncheck join /var/lib/regioncheck-verifier --token-file token --url https://c1.example.com:8443 --ca ca.pem",
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			token, err := readSecret(cmd, tokenFile, os.Getenv("REGIONCHECK_JOIN_TOKEN"))
			if err != nil {
				return err
			}
			if token == "" {
				return usageErrorf("give a join token with --token-file or $REGIONCHECK_JOIN_TOKEN")
			}
			spec, err := install.Join(cmd.Context(), service, token, args[0])
			var unarchived error
			if errors.Is(err, install.ErrUnarchived) {
				unarchived = &exitError{code: exitNo, message: err.Error()}
			}
			if err == nil || unarchived != nil {
				err = giveToOwner(args[0])
			}
			if err != nil {
				return err
			}
			return cmp.Or(a.print(cmd, spec, func(w io.Writer) {
				fmt.Fprintf(w, "Joined as %s. Start it with: regioncheck %s --credentials %s\n", spec.Name, spec.Role, shellWord(args[0]))
			}), unarchived)
		}),
	}
	command.Flags().StringVar(&tokenFile, "token-file", "", "file that holds the join token, or - for standard input")
	return command
}
