package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sheet"
)

func (a *app) fleetReportCommand() *cobra.Command {
	var from, to time.Time
	command := &cobra.Command{
		Use:   "report --from TIME",
		Short: "Print each server's checks, outcomes and longest gap in a period, as CSV or JSON",
		Long: `Print each server's checks, outcomes and longest gap in a period, as CSV or with --json as JSON.
A server whose key, country, position or kind of proof changed has a row for each part. Removed servers are included.`,
		Example: `  regioncheck fleet report --from 2027-01-01 --to 2027-02-01 > january.csv`,
		Args:    cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			report, err := service.FleetReport(cmd.Context(), from, to, func(until time.Time) {
				fmt.Fprintf(cmd.ErrOrStderr(), "Read up to %s.\n", timeCell(until))
			})
			if err != nil {
				return err
			}
			if a.json {
				return a.print(cmd, report, nil)
			}
			return writeReportCSV(cmd.OutOrStdout(), report.Servers)
		}),
	}
	timeFlag(command.Flags(), &from, "from", "the period's start")
	timeFlag(command.Flags(), &to, "to", "the first moment after it, if not now")
	needFlags(command, "from")
	return command
}

func writeReportCSV(w io.Writer, servers []api.ServerReport) error {
	rows := [][]string{{
		"name", "country", "site", "from", "to", "interval_seconds",
		"checks", "confirmed", "rejected", "inconclusive", "longest_gap_seconds", "service_outage_seconds", "proof",
	}}
	for _, s := range servers {
		row := []string{sheet.Text(s.Name), sheet.Text(s.Region), sheet.Text(s.Site), timeCell(s.From), timeCell(s.To)}
		seconds := func(ms int64) int { return wholeSeconds(time.Duration(ms) * time.Millisecond) }
		for _, n := range []int{s.IntervalSeconds, s.Checks, s.Confirmed, s.Rejected, s.Inconclusive, seconds(s.LongestGapMs), seconds(s.OutageMs)} {
			row = append(row, strconv.Itoa(n))
		}
		rows = append(rows, append(row, string(s.Proof())))
	}
	return csv.NewWriter(w).WriteAll(rows)
}
