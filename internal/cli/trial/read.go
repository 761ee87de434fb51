package trial

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/record"
)

// Read fills in a report that has its period, and perhaps NearKm. An empty region means all. It writes each disagreement
// as a row of CSV, and tells progress when the last verdict that it has counted was saved.
func (r *Report) Read(ctx context.Context, service *client.Client, region string, disagreements io.Writer, progress func(upTo time.Time)) error {
	type page struct {
		checks   []Check
		verdicts int
		lastMs   int64
	}
	decode := func(_ context.Context, records []api.Record) (p page, _ error) {
		p.checks, p.verdicts = make([]Check, 0, len(records)), len(records)
		for _, stored := range records {
			if p.lastMs = stored.SavedMs; stored.Redacted != nil {
				continue
			}
			rec, err := record.Decode(stored.Body)
			if err != nil {
				return p, fmt.Errorf("verdict %d: %w", stored.Seq, err)
			}
			if check, inTrial := CheckOf(rec, r.NearKm); inTrial {
				p.checks = append(p.checks, check)
			}
		}
		return p, nil
	}
	tally, table := NewTally(r.NearKm), csv.NewWriter(disagreements)
	_ = table.Write([]string{"challenge", "region", "reference", "decision", "doubt"}) // Error tells of any failure.
	read, err := evidence.Read(ctx, service, evidence.Selection{From: r.From, To: r.To, Region: region}, decode, func(p page) error {
		for i := range p.checks {
			c := &p.checks[i]
			if tally.Add(c); c.Disagrees() {
				_ = table.Write([]string{c.Challenge, c.Region, string(c.Reference), string(c.Decision), string(c.Doubt)})
			}
		}
		if r.Verdicts, r.LeftOut = r.Verdicts+p.verdicts, r.LeftOut+p.verdicts-len(p.checks); p.verdicts > 0 {
			progress(time.UnixMilli(p.lastMs))
		}
		table.Flush()
		return table.Error()
	})
	r.Tenant, r.Regions = read.Tenant, tally.Regions()
	return err
}
