package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/evidence"
)

func (a *app) fleetStatementCommand() *cobra.Command {
	var query api.StatementQuery
	command := &cobra.Command{
		Use:   "statement --from DATE",
		Short: "Print a signed residency statement for a period, with its evidence",
		Long: `Print a signed residency statement: what was measured of each server, the incidents, the edits,
the service's outages and the borders used. It is text for a person, and 'regioncheck verify' checks it offline.
It covers whole days in UTC, or ends now. With --json it prints only the facts, unsigned.`,
		Example: `  regioncheck fleet statement --from 2027-01-01 --to 2027-02-01 --label acme > acme-january.txt`,
		Args:    cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			if query.Label == "" && cmd.Flags().Changed("label") {
				return usageErrorf("--label is empty: leave it out for a statement of all servers")
			}
			out := cmd.OutOrStdout()
			if a.json {
				out = io.Discard
			}
			statement, err := evidence.WriteStatement(cmd.Context(), service, out, query)
			if err != nil || !a.json {
				return err
			}
			return a.print(cmd, statement, nil)
		}),
	}
	timeFlag(command.Flags(), &query.From, "from", "the period's first day")
	timeFlag(command.Flags(), &query.To, "to", "the first day after it, unless it ends now")
	command.Flags().StringVar(&query.Label, "label", "", "cover only the servers with this label")
	needFlags(command, "from")
	return command
}

func readStatement(from io.Reader) ([]byte, error) {
	file, err := io.ReadAll(io.LimitReader(from, evidence.MaxStatementBytes+1))
	if len(file) > evidence.MaxStatementBytes {
		return nil, fmt.Errorf("the statement is over the limit of %d bytes", evidence.MaxStatementBytes)
	}
	return file, err
}

func verifyStatement(ctx context.Context, from io.Reader, options evidence.VerifyOptions) (*evidence.CheckedStatement, error) {
	file, err := readStatement(from)
	if err != nil {
		return nil, err
	}
	return evidence.VerifyStatement(ctx, file, options)
}

func keptOfStatement(from io.Reader) (string, error) {
	file, err := readStatement(from)
	if err != nil {
		return "", err
	}
	return evidence.KeptOfStatement(file)
}

func writeCheckedStatement(w io.Writer, checked *evidence.CheckedStatement) {
	s := checked.Statement
	group := "all"
	if s.Label != "" {
		group = "label " + s.Label
	}
	fmt.Fprintf(w, "VERIFIED: a statement of %s's servers (%s) from %s to %s\n", s.Tenant, group, timeCell(s.From), timeCell(s.To))
	fmt.Fprintf(w, "The service signed this text at %s, for its log of %d verdicts with the root %s.\n", timeCell(s.SignedAt), s.Checkpoint.Size, s.Checkpoint.Root)
	fmt.Fprintf(w, "The cited verdicts are in that log, and were judged again: %d CONFIRMED, %d INCONCLUSIVE and %d REJECTED.\n",
		checked.Cited[api.Confirmed], checked.Cited[api.Inconclusive], checked.Cited[api.Rejected])
	fmt.Fprintln(w, "The times, the counts and that no incident is missing are the service's signed word. They were not checked.")
	for _, border := range s.Borders {
		fmt.Fprintf(w, "The border %s. Its hash is %s.\n", border.Describe(), border.Hash)
	}
	if s.Rules == 0 {
		fmt.Fprintln(w, "A release before 0.8.0 signed it. Its states and incidents include alerts, which may blame a server for a fault of the service.")
	}
	if s.Version < 3 {
		fmt.Fprintln(w, "A release before 0.4.0 signed it. There an edit of a server could clear its flags, and edits were not listed.")
	}
	if s.Version == 1 {
		fmt.Fprintln(w, "Release 0.2.0 signed it. There a later change to a server could alter that day's figures, gaps were not named,")
		fmt.Fprintln(w, "and a proof of data did not show where all the sampled blocks were: a host could have moved a fifth unnoticed.")
	}
}
