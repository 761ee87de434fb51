package cli

import (
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/client"
	"regioncheck/internal/base/buffers"
	"regioncheck/internal/cli/trial"
	"regioncheck/internal/protocol/decision"
)

func (a *app) auditCompareCommand() *cobra.Command {
	var report trial.Report
	var region, picture, list string
	var nearKm float64
	command := &cobra.Command{
		Use:   "compare",
		Short: "Compare the decisions with those of the tenant's present location check",
		Long: `Compare a period's decisions with the reference in each ask, which is what the tenant's present
location check said. For each region it gives the shares that were confirmed, near and neither,
where the two checks disagree, and what each choice of near_km would have refused. It suggests a
near_km for each kind of network that the asks named. It counts as a gate does, so a verdict
whose life was over when it was saved is neither, with the doubt stale.`,
		Example: `  regioncheck audit compare --svg trial.svg
  regioncheck audit compare --from 2027-01-03 --to 2027-01-10 --region US-CO --json
  regioncheck audit compare --near-km 2000 --disagreements disagreements.csv`,
		Args: cobra.NoArgs,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if report.To.IsZero() {
				report.To = time.Now().UTC().Truncate(time.Second).Add(time.Second)
			}
			if report.From.IsZero() {
				report.From = report.To.Add(-24 * time.Hour)
			}
			if cmd.Flags().Changed("near-km") {
				report.NearKm = &nearKm
			}
			switch err := decision.CheckNearKm(nearKm); {
			case err != nil:
				return usageErrorf("--near-km %v", err)
			case !report.From.Before(report.To):
				return usageErrorf("--from must be before --to, which is %s", timeCell(report.To))
			case picture == "-" && a.json:
				return usageErrorf("--json and --svg - both need standard output")
			}
			return nil
		},
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			if err := checkWritable(picture); err != nil {
				return err
			}
			defer buffers.Ballast()()
			tell := progress(cmd)
			read := func(disagreements io.Writer) error {
				return report.Read(cmd.Context(), service, region, disagreements, func(upTo time.Time) {
					tell("read %d verdicts, up to %s", report.Verdicts, timeCell(upTo))
				})
			}
			var err error
			if list == "" {
				err = read(io.Discard)
			} else {
				err = intoNewFile(list, read)
			}
			if err != nil {
				return err
			}
			if picture == "" {
				return a.print(cmd, &report, report.Write)
			}
			return a.printWithPicture(cmd, picture, report.Picture(), &report, report.Write)
		}),
	}
	flags := command.Flags()
	timeFlag(flags, &report.From, "from", "the start of the period; default: 24 hours before its end. It is a date or a time")
	timeFlag(flags, &report.To, "to", "the end of the period; default: now. It is a date or a time")
	flags.StringVar(&region, "region", "", "only this region")
	flags.Float64Var(&nearKm, "near-km", 0, "decide every check again with this limit; default: each ask's own")
	flags.StringVar(&picture, "svg", "", "also draw the choices of near_km in this `FILE`, or with - on standard output")
	flags.StringVar(&list, "disagreements", "", "list every disagreement in this new CSV `FILE`")
	return command
}

// checkWritable finds out before a reading of many minutes that its picture could not be saved. It leaves no new file behind.
func checkWritable(picture string) error {
	if picture == "" || picture == "-" {
		return nil
	}
	_, missing := os.Lstat(picture)
	file, err := os.OpenFile(picture, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil || missing == nil {
		return err
	}
	return os.Remove(picture)
}
