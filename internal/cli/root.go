// Package cli is the regioncheck command line. Each group of commands has its own file.
package cli

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/version"
)

// The headings under which help lists the commands.
const (
	groupTenant   = "tenant"
	groupOperator = "operator"
	groupNode     = "node"
)

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "regioncheck",
		Short: "Prove by network timing that a key is inside a region",
		Long: `Prove by network timing that a key is inside a region.

Exit codes:
  0  done, or the answer is yes
  1  failed or refused
  2  the command line is wrong
  3  the answer is no: not confirmed, not verified, not safe to stop
  4  the service is busy or out of reach: try again later`,
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,

		PersistentPreRunE: func(cmd *cobra.Command, args []string) error {
			if err := cmp.Or(refuseRepeatedFlags(cmd, a.line), refuseEmptyFlags(cmd, args)); err != nil {
				return err
			}
			return a.chooseCell(cmd)
		},
	}
	a.addFlags(root.PersistentFlags())
	root.AddGroup(
		&cobra.Group{ID: groupTenant, Title: "For tenants and auditors:"},
		&cobra.Group{ID: groupOperator, Title: "For operators:"},
		&cobra.Group{ID: groupNode, Title: "Nodes:"},
	)
	addTo(root, groupTenant,
		a.checkCommand(),
		a.proveCommand(),
		a.keygenCommand(),
		a.auditCommand(),
		a.verifyCommand(),
		a.explainCommand(),
		a.regionCommand(),
		a.coverageCommand(),
		a.fleetCommand(),
		a.agentCommand(),
		a.dataCommand(),
	)
	addTo(root, groupOperator,
		a.initCommand(),
		a.applyCommand(),
		a.joinCommand(),
		a.statusCommand(),
		a.probeCommand(),
		a.tenantsCommand(),
		a.apiKeysCommand(),
		a.verifiersCommand(),
		a.planCommand(),
		a.coordinatorsCommand(),
		a.replicaCommand(),
		a.backupCommand(),
		a.restoreCommand(),
		a.recoverCommand(),
		a.nodesCommand(),
		a.keysCommand(),
		a.upgradeCommand(),
	)
	addTo(root, groupNode,
		verifierCommand(),
		coordinatorCommand(),
		ledgerCommand(),
		workerCommand(),
		inspectHostCommand(),
		parseUploadCommand(),
	)
	readDecimal(root)
	return root
}

func addTo(root *cobra.Command, group string, commands ...*cobra.Command) {
	for _, command := range commands {
		command.GroupID = group
		root.AddCommand(command)
	}
}

// parent returns a command that only holds others. Left to itself, cobra would
// answer a mistyped subcommand with help and exit code 0.
func parent(use, short string, commands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	command.AddCommand(commands...)
	return command
}

// Run carries out one command line and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := (&app{line: args}).root()
	root.SetArgs(append([]string{}, args...)) // given nil, cobra reads os.Args
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	var began bool
	noteBeginning(root, &began)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	code := exitUsage
	if began {
		code = exitCode(err)
	}
	if message := strings.TrimSpace(err.Error()); message != "" {
		fmt.Fprintln(stderr, "regioncheck:", message)
	}
	if code == exitUsage {
		if command.Runnable() && !command.HasSubCommands() {
			fmt.Fprintln(stderr, "Usage:", command.UseLine())
		}
		fmt.Fprintf(stderr, "See '%s --help'.\n", command.CommandPath())
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		fmt.Fprintln(stderr, "Name the cluster's ca.pem with --ca or $REGIONCHECK_CA.")
	}
	return code
}

// noteBeginning sets began once any command's own code runs. Cobra does not
// mark its errors, and those that come earlier are about the command line.
func noteBeginning(command *cobra.Command, began *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(cmd *cobra.Command, args []string) error {
			*began = true
			return run(cmd, args)
		}
	}
	for _, child := range command.Commands() {
		noteBeginning(child, began)
	}
}
