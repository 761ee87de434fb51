package evidence

import (
	"context"
	"encoding/csv"
	"io"
	"strconv"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sheet"
)

const millisecondTime = "2006-01-02T15:04:05.000Z"

// WriteCSV writes the selected verdicts as a table for a spreadsheet. It has no evidence, so Verify cannot check it.
func WriteCSV(ctx context.Context, service *client.Client, to io.Writer, options ExtractOptions) (Extracted, error) {
	head, err := patiently(ctx, service.Head)
	if err != nil {
		return Extracted{}, err
	}
	// Without a byte order mark, Excel does not read UTF-8.
	if _, err := io.WriteString(to, "\uFEFFseq,saved_at,challenge,subject,region,outcome,reason,context,erased_at,erased_by\n"); err != nil {
		return Extracted{}, err
	}
	return each(ctx, service, options, head, rowsOf, csv.NewWriter(to).WriteAll)
}

func rowsOf(_ context.Context, records []api.Record) ([][]string, error) {
	rows := make([][]string, len(records))
	for i, stored := range records {
		e, _, err := entryOf(stored)
		if err != nil {
			return nil, err
		}
		var erasedAt, erasedBy string
		if r := e.Redacted; r != nil {
			erasedAt, erasedBy = r.At.UTC().Format(millisecondTime), "key "+r.By // Alone, some ids would be read as numbers.
		}
		rows[i] = []string{
			strconv.FormatUint(e.Seq, 10), time.UnixMilli(e.SavedMs).UTC().Format(millisecondTime), e.Challenge,
			sheet.Text(e.Subject), e.Region, string(e.Outcome), string(e.Reason), sheet.Text(e.Context), erasedAt, erasedBy,
		}
	}
	return rows, nil
}
