package run

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"regioncheck/internal/cli/trial"
	"regioncheck/lab/run/auditor"
	"regioncheck/lab/run/scenario"
)

// compareTrial writes what `regioncheck audit compare` would give, if one of the tenant's streams has a trial.
func (l *leader) compareTrial(ctx context.Context, a auditor.Auditor) error {
	if !slices.ContainsFunc(l.Scenario.Load, func(s scenario.Stream) bool { return s.Tenant == a.Tenant && s.Trial != nil }) {
		return nil
	}
	report := trial.Report{From: time.Now().Add(-24 * time.Hour), To: time.Now()}
	if err := report.Read(ctx, a.Client, "", io.Discard, func(time.Time) {}); err != nil {
		return err
	}
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	report.Write(table)
	path := filepath.Join(l.Out, a.Tenant)
	return errors.Join(table.Flush(), os.WriteFile(path+trialText, text.Bytes(), 0o666), os.WriteFile(path+trialPicture, report.Picture(), 0o666))
}
