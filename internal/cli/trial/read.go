package trial

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
)

// Read fills in a report that has its period, and perhaps NearKm. An empty region means all. It writes each disagreement
// as a row of CSV, and tells progress when the last verdict that it has counted was saved.
func (r *Report) Read(ctx context.Context, service *client.Client, region string, disagreements io.Writer, progress func(upTo time.Time)) error {
	type page struct {
		checks   []Check
		verdicts int
		lastMs   int64
	}
	decode := func(records []api.Record) (p page, _ error) {
		p.checks = make([]Check, 0, len(records))
		for _, stored := range records {
			if p.lastMs = stored.SavedMs; stored.Redacted != nil {
				if region == "" || region == redaction.Of(stored.Body).Region {
					p.verdicts++
				}
				continue
			}
			rec, err := record.Decode(stored.Body)
			if err != nil {
				return p, fmt.Errorf("verdict %d: %w", stored.Seq, err)
			}
			if region != "" && region != rec.Challenge.Region {
				continue
			}
			p.verdicts++
			if check, inTrial := CheckOf(rec, stored.SavedMs, r.NearKm); inTrial {
				p.checks = append(p.checks, check)
			}
		}
		return p, nil
	}
	tally, table := NewTally(r.NearKm), csv.NewWriter(disagreements)
	_ = table.Write([]string{"challenge", "region", "reference", "decision", "doubt"}) // Error tells of any failure.
	tenant, err := evidence.ReadPeriod(ctx, service, r.From, r.To, decode, func(p page) error {
		for i := range p.checks {
			c := &p.checks[i]
			if tally.Add(c); c.Disagrees() {
				_ = table.Write([]string{c.Challenge, c.Region, string(c.Reference), string(c.Decision), string(c.Doubt)})
			}
		}
		if r.Verdicts, r.LeftOut = r.Verdicts+p.verdicts, r.LeftOut+p.verdicts-len(p.checks); p.lastMs > 0 {
			progress(time.UnixMilli(p.lastMs))
		}
		return table.Error()
	})
	r.Tenant, r.Regions = tenant, tally.Regions()
	table.Flush()
	return cmp.Or(err, table.Error())
}
