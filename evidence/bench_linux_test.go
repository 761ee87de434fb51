package evidence_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
	"regioncheck/lab/run/scenario"
)

// BenchmarkExport fills a real cluster with a minute of checks. It then exports them over and
// over while checks go on, and verifies the export.
func BenchmarkExport(b *testing.B) {
	lab := labtest.Start(b, sandbox.Config{Coordinators: 3, Replicas: 3, Slow: 1})
	service, path := lab.As(lab.APIKeys[sandbox.Tenant]), filepath.Join(b.TempDir(), "export.jsonl")
	b.ReportMetric(checkFor(b, lab, 60), "p99-ms-alone")

	beside := make(chan float64, 1)
	go func() { beside <- checkFor(b, lab, 15) }()
	var exported uint64
	began := time.Now()
	for len(beside) == 0 {
		require.NoError(b, os.RemoveAll(path))
		span, err := evidence.Export(b.Context(), service, path, evidence.ExportOptions{})
		require.NoError(b, err)
		exported += span.Last
	}
	b.ReportMetric(float64(exported)/time.Since(began).Seconds(), "exported/s")
	b.ReportMetric(<-beside, "p99-ms-beside")

	file, err := os.Open(path)
	require.NoError(b, err)
	defer func() { _ = file.Close() }()
	began = time.Now()
	summary, err := evidence.Verify(b.Context(), file, evidence.VerifyOptions{AuditKey: lab.AuditKey})
	require.NoError(b, err)
	b.ReportMetric(float64(summary.Last)/time.Since(began).Seconds(), "verified/s")
}

// BenchmarkFeed fills a real cluster with half a minute of checks. One reader then takes them by the audit route and by the feed in turn.
func BenchmarkFeed(b *testing.B) {
	lab := labtest.Start(b, sandbox.Config{Slow: 1})
	checkFor(b, lab, 30)
	key, err := lab.Admin().CreateAPIKey(b.Context(), api.NewAPIKey{Tenant: sandbox.Tenant, Scopes: []api.Scope{api.ScopeFeed}, Regions: []string{"US-CO"}})
	require.NoError(b, err)
	auditor, regulator := lab.As(lab.APIKeys[sandbox.Tenant]), lab.As(key.Secret)
	head, err := auditor.Head(b.Context())
	require.NoError(b, err)
	timeReader := func(name string, readAll func() int) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.EqualValues(b, head.Seq, readAll())
			}
			b.ReportMetric(float64(head.Seq)*float64(b.N)/b.Elapsed().Seconds(), "verdicts/s")
		})
	}
	for range 3 {
		timeReader("audit", func() (read int) {
			for page := (&api.AuditPage{More: true}); page.More; read += len(page.Verdicts) {
				page, err = auditor.Audit(b.Context(), api.AuditQuery{After: page.Next, Limit: api.MaxAuditLimit})
				require.NoError(b, err)
			}
			return read
		})
		timeReader("feed", func() (read int) {
			for page := (&api.FeedPage{More: true}); page.More; read += len(page.Verdicts) {
				page, err = regulator.Feed(b.Context(), api.FeedQuery{Cursor: page.Cursor})
				require.NoError(b, err)
			}
			return read
		})
	}
}

// checkFor plays 1,400 checks a second, and returns the 99th percentile of their waits.
func checkFor(b *testing.B, lab *labtest.Lab, seconds int) float64 {
	b.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil,
		`{"seconds":%d,"load":[{"tenant":%q,"rate":[[0,1400],[%[1]d,1400]],"regions":{"US-CO":1}}]}`, seconds, sandbox.Tenant))
	if !assert.NoError(b, err) {
		return math.NaN()
	}
	checks, err := lab.Provers.Run(b.Context(), load.Plan{Scenario: s})
	if !assert.NoError(b, err) {
		return math.NaN()
	}
	waits := make([]float64, len(checks))
	for i := range checks {
		waits[i] = math.Inf(1)
		if verdict := checks[i].Verdict(); verdict != nil {
			waits[i] = verdict.GotMs - checks[i].StartMs
		}
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}
