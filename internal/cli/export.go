package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/evidence"
)

func (a *app) auditExportCommand() *cobra.Command {
	var query api.AuditQuery
	var challenge string
	var table bool
	var upTo uint64
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write a tenant's history, or an extract of it, to a file that can be verified offline",
		Long: `Write a tenant's verdicts to FILE, with their evidence, the keys, verifier positions and
regions that they need, and a signed checkpoint. Run it again to finish an interrupted
export, or to add the verdicts saved since.

With --subject, --region, --context, --label, --from or --to it writes an extract, to a new file: only
those verdicts, each with the proof that it is in the log, and the service's signed word
that no others match.`,
		Example: `  regioncheck audit export history.jsonl
  regioncheck audit export 2027.jsonl --after 12800000000 --up-to 25600000000
  regioncheck audit export wager.jsonl --challenge 01a2b3c4d5e6f708192a3b4c5d6e7f8091a2b3c4d5e6f708
  regioncheck audit export alice.jsonl --subject alice --from 2027-01-03 --to 2027-01-04
  regioncheck audit export acme.jsonl --label acme --from 2027-01-01
  regioncheck audit export colorado.csv --region US-CO --from 2027-01-03`,
		Args: cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			table = table || strings.EqualFold(filepath.Ext(args[0]), ".csv")
			selects := table || slices.ContainsFunc(selectors, cmd.Flags().Changed)
			switch ends := cmd.Flags().Changed("up-to"); {
			case ends && selects:
				return usageErrorf("--up-to is not for an extract or a table: use --to")
			case ends && upTo <= query.After:
				return usageErrorf("--up-to must be more than --after, which is %d", query.After)
			case selects:
				return a.extract(cmd, service, args[0], selection(query, challenge), table)
			}
			report := progress(cmd)
			options := evidence.ExportOptions{After: query.After, UpTo: upTo, Challenge: challenge}
			options.Progress = func(seq, last uint64) { report("exported up to verdict %d of %d", seq, last) }
			span, err := evidence.Export(cmd.Context(), service, args[0], options)
			if err != nil {
				return err
			}
			return a.print(cmd, span, func(w io.Writer) { fmt.Fprintf(w, "%s holds %s\n", args[0], describeSpan(span)) })
		}),
	}
	flags := command.Flags()
	auditFlags(flags, &query)
	searchFlags(flags, &query)
	labelFlag(flags, &query.Label, "only those of watched servers, while they had this label")
	flags.StringVar(&challenge, "challenge", "", "export only this challenge's verdict")
	flags.Uint64Var(&upTo, "up-to", 0, "end with the verdict of this sequence number; default: the latest")
	flags.BoolVar(&table, "csv", false, "write a table, which has no evidence; default: if FILE ends in .csv")
	for _, name := range append([]string{"after", "up-to"}, selectors...) {
		command.MarkFlagsMutuallyExclusive("challenge", name)
	}
	return command
}

func describeSpan(span evidence.Span) string {
	switch span.Last - span.After {
	case 0:
		return "no verdicts of " + span.Tenant
	case 1:
		return fmt.Sprintf("verdict %d of %s", span.Last, span.Tenant)
	}
	return fmt.Sprintf("verdicts %d to %d of %s", span.After+1, span.Last, span.Tenant)
}
