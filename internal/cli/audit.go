package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regioncheck/api"
	"regioncheck/client"
)

const (
	followWait = 10 * time.Second
	// followPatience is how long --follow rides out an outage.
	followPatience = time.Hour
)

func (a *app) auditCommand() *cobra.Command {
	var query api.AuditQuery
	var limit uint
	var follow bool
	command := &cobra.Command{
		Use:   "audit",
		Short: "List a tenant's verdicts, in the order that they were saved",
		Long: `List a tenant's verdicts, in the order that they were saved.
With --json each is one line, with its token and evidence.`,
		Example: `  regioncheck audit --limit 20
  regioncheck audit --subject alice --from 2027-01-03 --to 2027-01-04
  regioncheck audit --context wager-17 --from 2027-01-03
  regioncheck audit --after 812 --follow --json`,
		Args: cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			err := a.listVerdicts(cmd, service.Audit, query, cmp.Or(limit, math.MaxUint), follow)
			if follow && cmd.Context().Err() != nil {
				return nil //nolint:nilerr // Ctrl-C is how following ends
			}
			return err
		}),
	}
	flags := command.Flags()
	auditFlags(flags, &query)
	searchFlags(flags, &query)
	flags.UintVar(&limit, "limit", 0, "stop after this many; default: all")
	flags.BoolVarP(&follow, "follow", "f", false, "wait for new verdicts")
	command.MarkFlagsMutuallyExclusive("follow", "to")
	command.AddCommand(a.auditShowCommand(), a.auditExportCommand(), a.auditCheckpointCommand(), a.auditProveCommand(), a.auditChangesCommand(), a.auditEraseCommand())
	command.AddCommand(a.auditErasureCommand(), a.auditHoldsCommand())
	command.AddCommand(a.auditSetAsideCommand(), a.auditCompareCommand(), a.auditFeedCommand())
	return command
}

func auditFlags(flags *pflag.FlagSet, query *api.AuditQuery) {
	flags.Uint64Var(&query.After, "after", 0, "start after this sequence number")
	flags.StringVar(&query.Subject, "subject", "", "only this subject's")
	timeFlag(flags, &query.From, "from", "only those saved from this date or time")
	timeFlag(flags, &query.To, "to", "only those saved before this date or time")
}

// searchFlags select verdicts by what their records hold.
func searchFlags(flags *pflag.FlagSet, query *api.AuditQuery) {
	const narrow = "; with a long log, give --subject or --from too"
	flags.StringVar(&query.Region, "region", "", "only those about this region"+narrow)
	flags.StringVar(&query.Context, "context", "", "only those with exactly this context"+narrow)
}

type auditReader func(context.Context, api.AuditQuery) (*api.AuditPage, error)

func (a *app) listVerdicts(cmd *cobra.Command, read auditReader, query api.AuditQuery, limit uint, follow bool) error {
	var patience time.Duration
	if follow {
		query.Wait, patience = followWait, followPatience
	}
	for first := true; limit > 0; first = false {
		query.Limit = int(min(limit, api.MaxAuditLimit))
		page, err := client.Retry(cmd.Context(), patience, func(ctx context.Context) (*api.AuditPage, error) {
			return read(ctx, query)
		})
		if err != nil {
			return err
		}
		if first && !a.json {
			fmt.Fprintf(cmd.OutOrStdout(), auditRow+"\n", "SEQ", "SAVED", "REGION", "OUTCOME", "RULE", "WAIVED", "REASON", "DECISION", "CHALLENGE", "SUBJECT")
		}
		for i := range page.Verdicts {
			v := &page.Verdicts[i]
			subject := strconv.Quote(v.Subject)
			if v.Redacted != nil {
				subject = fmt.Sprintf("erased at %s by %s", timeCell(v.Redacted.At), v.Redacted.By)
			}
			rule, waivers := v.RuleAndWaivers()
			err := a.printLine(cmd, v, auditRow, v.Seq, timeCell(v.SavedAt), v.Region, v.Outcome, cell(rule), cell(waivers),
				cell(string(v.Reason)), decisionCell(v), v.Challenge, subject)
			if err != nil {
				return err
			}
		}
		if !page.More && !follow {
			break
		}
		query.After, limit = page.Next, limit-uint(len(page.Verdicts))
	}
	return nil
}

// auditRow has fixed columns, since rows are printed as they come.
const auditRow = "%8v  %-20s  %-8s  %-12s  %-4s  %-19s  %-21s  %-29s  %-48s  %s"

// decisionCell is one word, such as "near" or "neither:too_far".
func decisionCell(v *api.Verdict) string {
	if v.Doubt != "" {
		return fmt.Sprintf("%s:%s", v.Decision, v.Doubt)
	}
	return cell(string(v.Decision))
}

func (a *app) auditShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show CHALLENGE",
		Short:   "Show one challenge's verdict with its evidence",
		Example: `  regioncheck audit show 01a2b3c4d5e6f708192a3b4c5d6e7f8091a2b3c4d5e6f708`,
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			verdict, err := service.Verdict(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return a.printVerdict(cmd, service, verdict)
		}),
	}
}
