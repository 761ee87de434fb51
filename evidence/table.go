package evidence

import (
	"context"
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sheet"
	"regioncheck/internal/protocol/record"
)

const millisecondTime = "2006-01-02T15:04:05.000Z"

const columns = "seq,saved_at,challenge,subject,region,outcome,reason,context,erased_at,erased_by," +
	"rule,waived,within_lat,within_lon,within_km,max_km_outside,min_km_inside,addresses," +
	"decision,doubt,near_km,stated_device_lat,stated_device_lon,stated_device_accuracy_km,device_km_inside,reference," +
	"trigger,life_seconds,zones,zone_name,travel_km,travel_seconds,device_age_seconds,stated_device_flags,doubts,network,tcp_gap_ms"

// WriteCSV writes the selected verdicts as a table for a spreadsheet. It has no evidence, so Verify cannot check it.
func WriteCSV(ctx context.Context, service *client.Client, to io.Writer, options ExtractOptions) (Extracted, error) {
	options.Challenges = distinct(options.Challenges)
	head, err := patiently(ctx, service.Head)
	if err != nil {
		return Extracted{}, err
	}
	pages := options.pages(ctx, service, head.Seq)
	if options.Label != "" { // Only a signed search takes one, and that notices a restore by itself.
		search, err := beginSignedSearch(ctx, service, &options.Selection, head.Seq)
		if err != nil {
			return Extracted{}, err
		}
		pages = pagesOf(ctx, search.next)
	}
	// Without a byte order mark, Excel does not read UTF-8.
	if _, err := io.WriteString(to, "\uFEFF"+columns+"\n"); err != nil {
		return Extracted{}, err
	}
	done, err := each(ctx, head.Tenant, pages, options.Progress, rowsOf, csv.NewWriter(to).WriteAll)
	if err != nil || options.Label != "" {
		return done, err
	}
	return done, stillInLog(ctx, service, head)
}

func rowsOf(_ context.Context, records []api.Record) ([][]string, error) {
	rows := make([][]string, len(records))
	for i, stored := range records {
		e, _, err := entryOf(stored)
		if err != nil {
			return nil, err
		}
		var v api.Verdict
		var erasedAt, erasedBy string
		if r := e.Redacted; r != nil {
			erasedAt, erasedBy = r.At.UTC().Format(millisecondTime), "key "+r.By // Alone, some ids would be read as numbers.
			v.Redacted = r
		} else if rec, err := record.Decode(stored.Body); err == nil { // entryOf has read it too.
			v.Finding = rec.Finding()
		}
		rows[i] = []string{
			strconv.FormatUint(e.Seq, 10), time.UnixMilli(e.SavedMs).UTC().Format(millisecondTime), e.Challenge,
			sheet.Text(e.Subject), e.Region, string(e.Outcome), string(e.Reason), sheet.Text(e.Context), erasedAt, erasedBy,
		}
		rows[i] = slices.Concat(rows[i], proofCells(&v), extraCells(&v))
	}
	return rows, nil
}

// proofCells has the figures just as they are signed, since rounding could make one false.
func proofCells(v *api.Verdict) []string {
	number := func(x *float64) string {
		if x == nil {
			return ""
		}
		return strconv.FormatFloat(*x, 'f', -1, 64)
	}
	var lat, lon, km *float64
	if c := v.Within; c != nil {
		lat, lon, km = &c.Centre.Lat, &c.Centre.Lon, &c.RadiusKm
	}
	rule, waivers := v.RuleAndWaivers()
	device := make([]string, 4)
	if d := v.Device; d != nil {
		device = []string{number(&d.Position.Lat), number(&d.Position.Lon), number(&d.AccuracyKm), number(&d.KmInside)}
	}
	return slices.Concat(
		[]string{rule, waivers, number(lat), number(lon), number(km), number(v.MaxKmOutside), number(v.MinKmInside), strings.Join(v.Addresses, " ")},
		[]string{string(v.Decision), string(v.Doubt), number(v.NearKm)}, device, []string{string(v.Reference)},
	)
}

func extraCells(v *api.Verdict) []string {
	var life, status, zone, km, seconds, age, gap string
	var flags, doubts []string
	if v.LifeSeconds != nil {
		life = strconv.FormatInt(*v.LifeSeconds, 10)
	}
	if v.Zones != nil {
		status, zone = string(v.Zones.Status), sheet.Text(v.Zones.Name)
	}
	if v.Travel != nil {
		km, seconds = strconv.FormatFloat(v.Travel.Km, 'f', -1, 64), strconv.FormatInt(v.Travel.Seconds, 10)
	}
	if d := v.Device; d != nil {
		if !d.MeasuredAt.IsZero() {
			age = strconv.FormatInt(d.AgeSeconds, 10)
		}
		for _, flag := range d.Flags {
			flags = append(flags, string(flag))
		}
	}
	if v.TCPGapMs != nil {
		gap = strconv.FormatFloat(*v.TCPGapMs, 'f', -1, 64)
	}
	for _, doubt := range v.Doubts {
		doubts = append(doubts, string(doubt))
	}
	return []string{string(v.Trigger), life, status, zone, km, seconds, age, strings.Join(flags, " "), strings.Join(doubts, " "), string(v.Network), gap}
}
