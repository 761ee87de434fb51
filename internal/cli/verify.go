package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/evidence"
)

func (a *app) verifyCommand() *cobra.Command {
	var options evidence.VerifyOptions
	var keptFiles, proofFiles, borders []string
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check an export, an extract or a statement with no access to the service",
		Long: `Check a file from 'regioncheck audit export' against the cluster's audit key: every
signature, each verdict's place in the log, and every outcome, which is judged again.
A file from 'regioncheck fleet statement' is checked for its signed text and the verdicts that it cites.
With --kept it also checks that the file is of one history with something signed before.
With - the export is read from standard input. The exit code is 3 if it does not pass.`,
		Example: `  regioncheck verify history.jsonl --key ed25519:6kzD…
  regioncheck verify history.jsonl --key ed25519:6kzD… --kept verdict.json
  regioncheck verify tuesday.jsonl --key ed25519:6kzD… --after 812 --kept monday.jsonl
  regioncheck verify alice.jsonl --key ed25519:6kzD… --kept monday.jsonl --proof proof.json
  regioncheck verify acme-january.txt --key ed25519:6kzD… --border DE=shared`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, file := range keptFiles {
				token, err := readKept(cmd, file)
				if err != nil {
					return err
				}
				options.Kept = append(options.Kept, token)
			}
			options.Proofs = make([]api.Consistency, len(proofFiles))
			for i, file := range proofFiles {
				if err := readJSON(cmd, file, &options.Proofs[i]); err != nil {
					return err
				}
			}
			for _, text := range borders {
				pin, err := evidence.ParseBorderPin(text)
				if err != nil {
					return usageErrorf("--border: %v", err)
				}
				options.Borders = append(options.Borders, pin)
			}
			return a.verify(cmd, args[0], options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.AuditKey, "key", "", "the cluster's audit key, got from its operator and not from the export")
	flags.StringArrayVar(&keptFiles, "kept", nil, "file with another export, a checkpoint, a verdict or a head, that this one must agree with; may be repeated")
	flags.StringArrayVar(&proofFiles, "proof", nil, "file from 'regioncheck audit prove' that links it to a kept one; may be repeated")
	flags.StringArrayVar(&borders, "border", nil, "refuse a statement that uses any border but these: REGION=shared or REGION=HASH; may be repeated")
	flags.Uint64Var(&options.After, "after", 0, "accept an export that starts after this sequence number")
	flags.BoolVar(&options.AllowIncomplete, "allow-incomplete", false, "accept an extract that may lack verdicts, such as one made by 0.5.1 or earlier")
	flags.BoolVar(&options.Complete, "complete", false, "also refuse the export of a single verdict")
	timeFlag(flags, &options.Until, "until", "refuse an export, an extract or a statement that ends before this date or time")
	command.MarkFlagsMutuallyExclusive("until", "allow-incomplete")
	command.MarkFlagsMutuallyExclusive("complete", "allow-incomplete")
	flags.BoolVar(&options.Lab, "lab", false, "accept verdicts from a lab's slowed map")
	needFlags(command, "key")
	return command
}

func (a *app) verify(cmd *cobra.Command, file string, options evidence.VerifyOptions) error {
	export, err := openInput(cmd, file)
	if err != nil {
		return err
	}
	defer func() { _ = export.Close() }()
	report := progress(cmd)
	options.Progress = func(seq uint64) { report("checked up to verdict %d", seq) }
	var summary *evidence.Summary
	var checked *evidence.CheckedStatement
	text := bufio.NewReader(export)
	if opening, _ := text.Peek(32); evidence.IsStatement(opening) {
		checked, err = verifyStatement(cmd.Context(), text, options)
	} else if len(options.Borders) > 0 {
		return usageErrorf("--border is only for a statement, and this file is not one")
	} else {
		summary, err = evidence.Verify(cmd.Context(), text, options)
	}
	flaw, flawed := errors.AsType[*evidence.FlawError](err)
	if err != nil && !flawed {
		return err
	}
	result := struct {
		Verified bool   `json:"verified"`
		Flaw     string `json:"flaw,omitzero"`
		*evidence.Summary
		*evidence.CheckedStatement
	}{Verified: !flawed, Summary: summary, CheckedStatement: checked}
	if flawed {
		result.Flaw = flaw.Error()
	}
	err = a.print(cmd, result, func(w io.Writer) {
		if flawed {
			fmt.Fprintln(w, "NOT VERIFIED:", flaw)
			if errors.Is(flaw, evidence.ErrIncomplete) {
				fmt.Fprintln(w, "Ask for a new extract, once its period has ended. To check only the verdicts that this one has, give --allow-incomplete.")
			}
			return
		}
		if checked != nil {
			writeCheckedStatement(w, checked)
		} else {
			writeSummary(w, summary)
		}
		writeKept(w, len(options.Kept))
	})
	return cmp.Or(err, noUnless(!flawed))
}

func writeSummary(w io.Writer, summary *evidence.Summary) {
	if summary.Extract == nil {
		fmt.Fprintln(w, "VERIFIED:", describeSpan(summary.Span))
	} else {
		fmt.Fprintf(w, "VERIFIED: an extract of %s's verdicts%s\n", summary.Tenant, describeSelection(*summary.Extract))
	}
	for _, outcome := range []api.Outcome{api.Confirmed, api.Inconclusive, api.Rejected} {
		fmt.Fprintf(w, "%s\t%d\n", outcome, summary.Outcomes[outcome])
		if outcome == api.Confirmed {
			writeConfirmedBy(w, summary.ConfirmedBy)
		}
	}
	if d := summary.Decisions; len(d) > 0 {
		fmt.Fprintf(w, "Decisions, which were made again: %d confirmed, %d near and %d neither. Near rests on a device's position, which is the tenant's word.\n",
			d[api.DecisionConfirmed], d[api.DecisionNear], d[api.DecisionNeither])
	}
	if summary.ConfirmedData > 0 {
		fmt.Fprintf(w, "Of the CONFIRMED, %d proved data as well as a key.\n", summary.ConfirmedData)
	}
	if summary.Redacted > 0 {
		fmt.Fprintf(w, "Redacted by erasures: %d of these. They cannot be judged again, so their outcomes are the service's signed word.\n", summary.Redacted)
	}
	if summary.Expired {
		fmt.Fprintf(w, "The service signed that the verdicts up to %d had passed the tenant's retention period.\n", summary.After)
	}
	after := "after"
	if summary.Extract != nil {
		after = "somewhere after"
	}
	for _, seq := range summary.RestoredAfter {
		fmt.Fprintf(w, "The numbers jump %s verdict %d, where the ledger was restored, forced or restarted. Only --kept shows whether any were lost.\n", after, seq)
	}
	switch {
	case summary.Complete != nil:
		writeCompleteness(w, summary.Complete, summary.Extract)
	case summary.Extract != nil:
		fmt.Fprintln(w, "Each is in the tenant's log.", incomplete)
	case !summary.CompleteAt.IsZero():
		fmt.Fprintln(w, "The service signed that the log ended there at", summary.CompleteAt.Format(time.RFC3339))
	}
	if summary.Root != "" {
		fmt.Fprintf(w, "Its checkpoint is of %d verdicts, with the root %s\n", summary.Size, summary.Root)
	}
}

func writeCompleteness(w io.Writer, c *evidence.Completeness, selected *evidence.Selection) {
	fmt.Fprintf(w, "Each is in the tenant's log. The service signed that no others match, up to verdict %d, where the log ended at %s.\n",
		c.UpTo, c.At.Format(time.RFC3339))
	fmt.Fprintln(w, "That is its operator's word, and not the tenant's. Only an export of the whole log can check it.")
	if c.Expired > selected.After {
		fmt.Fprintf(w, "EXCEPT any up to verdict %d, which had passed the tenant's retention period.\n", c.Expired)
	}
	switch {
	case c.Erased <= selected.After:
	case selected.Label != "":
		fmt.Fprintln(w, "EXCEPT those of any server that the tenant has erased, which a statement shows as "+api.ErasedServer+".")
	case selected.Subject != "":
		fmt.Fprintf(w, "EXCEPT any up to verdict %d: the tenant erased this subject.\n", c.Erased)
	default:
		fmt.Fprintf(w, "EXCEPT any up to verdict %d whose subjects the tenant erased.\n", c.Erased)
	}
}

func writeConfirmedBy(w io.Writer, counts []evidence.BasisCount) {
	for _, c := range counts {
		if c.Rule == "" {
			fmt.Fprintf(w, "  redacted, so rule and waivers are unknown\t%d\n", c.Count)
		} else {
			fmt.Fprintf(w, "  by rule %s, waived: %s\t%d\n", c.Rule, cmp.Or(c.Waived, "nothing"), c.Count)
		}
	}
}

func writeKept(w io.Writer, kept int) {
	if kept > 0 {
		fmt.Fprintln(w, "It is of one history with all that was kept.")
	} else {
		fmt.Fprintln(w, "It was compared with nothing else. To find a forked log, give an earlier export or checkpoint as --kept.")
	}
}
