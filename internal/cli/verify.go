package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/evidence"
)

func (a *app) verifyCommand() *cobra.Command {
	var options evidence.VerifyOptions
	var keptFiles []string
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check an export with no access to the service",
		Long: `Check a file from 'regioncheck audit export' against the cluster's audit key: every
signature, the sequence and the chain, and every outcome, which is judged again.
With - the export is read from standard input. The exit code is 3 if it does not pass.`,
		Example: `  regioncheck verify history.jsonl --key ed25519:6kzD…
  regioncheck verify history.jsonl --key ed25519:6kzD… --kept verdict.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, file := range keptFiles {
				token, err := readToken(cmd, file)
				if err != nil {
					return err
				}
				options.Kept = append(options.Kept, token)
			}
			return a.verify(cmd, args[0], options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.AuditKey, "key", "", "the cluster's audit key, got from its operator and not from the export")
	flags.StringArrayVar(&keptFiles, "kept", nil, "file with a verdict or a head, or its token, that the export must agree with; may be repeated")
	flags.Uint64Var(&options.After, "after", 0, "accept an export that starts after this sequence number")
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
	summary, err := evidence.Verify(cmd.Context(), export, options)
	flaw, flawed := errors.AsType[*evidence.FlawError](err)
	if err != nil && !flawed {
		return err
	}
	result := struct {
		Verified bool   `json:"verified"`
		Flaw     string `json:"flaw,omitzero"`
		*evidence.Summary
	}{Verified: !flawed, Summary: summary}
	if flawed {
		result.Flaw = flaw.Error()
	}
	err = a.print(cmd, result, func(w io.Writer) {
		if flawed {
			fmt.Fprintln(w, "NOT VERIFIED:", flaw)
			return
		}
		fmt.Fprintln(w, "VERIFIED:", describeSpan(summary.Span))
		for _, outcome := range []api.Outcome{api.Confirmed, api.Inconclusive, api.Rejected} {
			fmt.Fprintf(w, "%s\t%d\n", outcome, summary.Outcomes[outcome])
		}
		for _, seq := range summary.RestoredAfter {
			fmt.Fprintf(w, "The ledger was restored from a backup, or forced, after verdict %d: any returned just after it may be lost.\n", seq)
		}
		if !summary.CompleteAt.IsZero() {
			fmt.Fprintln(w, "The service signed that the log ended there at", summary.CompleteAt.Format(time.RFC3339))
		}
	})
	return cmp.Or(err, noUnless(!flawed))
}

// readToken reads a verdict's token from a file that holds the verdict as JSON, or only the token.
func readToken(cmd *cobra.Command, file string) (string, error) {
	text, err := readText(cmd, file)
	if err != nil {
		return "", err
	}
	var verdict api.Verdict
	if verdict.Token = strings.TrimSpace(string(text)); strings.HasPrefix(verdict.Token, "{") {
		if err := json.Unmarshal(text, &verdict); err != nil {
			return "", fmt.Errorf("%s: %w", file, err)
		}
	}
	return verdict.Token, nil
}
