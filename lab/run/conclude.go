package run

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/places"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/check/history"
	"regioncheck/lab/run/auditor"
	"regioncheck/lab/run/report"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// What a run writes.
const (
	historyFile = "history.jsonl"
	auditFile   = "audit.jsonl"
	faultsFile  = "faults.jsonl"
	fleetFile   = "verifiers.csv"
	keysFile    = "keys.json"
	reportFile  = "report.json"
	summaryFile = "summary.txt"
	plotFile    = "inflation.svg"
	// A stream with a trial adds these, after its tenant's name.
	trialText, trialPicture = "-trial.txt", "-trial.svg"
	logsDir                 = "logs"
	profilesDir             = "profiles"
)

// maxFullAudit is the most checks for which audit.jsonl keeps every field.
const maxFullAudit = 100_000

// clearResults removes what an earlier run left in a folder, which could pass for this one's.
func clearResults(dir string) error {
	for _, pattern := range []string{
		historyFile, auditFile, faultsFile, fleetFile, keysFile, reportFile, summaryFile, plotFile,
		"*" + trialText, "*" + trialPicture, logsDir + "/*.log", profilesDir + "/*.pprof",
	} {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // The patterns are well formed.
		for _, name := range names {
			if err := os.Remove(filepath.Join(dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// audit is every tenant's log, as read after the last fault healed.
type audit struct {
	auditor.Log
	keys     []byte
	rejudged int
}

func (l *leader) readAudit(ctx context.Context) {
	var tokens *history.Tokens
	keys, err := l.auditors[0].Keys(ctx)
	if err == nil {
		tokens, err = history.NewTokens(keys)
	}
	if err != nil {
		l.found.Add(history.AuditUnreadable, "the published keys: %v", err)
		return
	}
	l.audit.keys = keys
	keepLines := len(l.result.Checks) <= maxFullAudit // The other hosts' checks are not known yet.
	for _, a := range l.auditors {
		log, err := a.ReadAll(ctx, tokens, keepLines)
		l.audit.Verdicts, l.audit.Lines = append(l.audit.Verdicts, log.Verdicts...), append(l.audit.Lines, log.Lines...)
		if err == nil {
			var rejudged int
			rejudged, err = a.Rejudge(ctx, log.Verdicts, l.install.AuditKey, l.Out)
			l.audit.rejudged += rejudged
		}
		if err == nil {
			err = l.compareTrial(ctx, a)
		}
		if err != nil {
			l.found.Add(history.AuditUnreadable, "%s: %v", a.Tenant, err)
		}
	}
}

// conclude merges the hosts' histories, checks them as one, and writes the results.
func (l *leader) conclude(ctx context.Context) (*report.Report, error) {
	all := l.gather(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	l.say("checking %d checks against %d saved verdicts", len(all.Checks), len(l.audit.Verdicts))
	record := &history.Record{
		Checks: all.Checks, Audit: l.audit.Verdicts, Reads: l.reads, Faults: all.Faults, SkewMs: history.Ms(2 * all.Doubt),
		Replicas: l.Layout.Of(scenario.Replica).Names(),
		Sites:    map[string]history.Site{}, Centres: map[string]geo.Point{}, Regions: map[string]*region.Region{},
	}
	for _, v := range l.Verifiers {
		record.Sites[v.ID] = history.Site{Metro: v.Metro, Position: v.Position}
	}
	for _, id := range world.RegionIDs() {
		r, err := world.Region(id)
		if err != nil {
			return nil, err
		}
		record.Centres[id], record.Regions[id] = r.Centre(), r
	}

	var writers errgroup.Group
	write := func(name string, content func(io.Writer) error) {
		writers.Go(func() error {
			file, err := os.Create(filepath.Join(l.Out, name))
			if err != nil {
				return err
			}
			return errors.Join(content(file), file.Close())
		})
	}
	text := func(data []byte) func(io.Writer) error {
		return func(w io.Writer) error { _, err := w.Write(data); return err }
	}
	write(historyFile, func(w io.Writer) error { return history.WriteLines(w, record.Checks) })
	write(faultsFile, func(w io.Writer) error { return history.WriteLines(w, record.Faults) })
	write(keysFile, text(l.audit.keys))
	write(fleetFile, text(places.WriteVerifiers(l.Verifiers)))
	write(auditFile, func(w io.Writer) error {
		if len(record.Checks) <= maxFullAudit {
			return history.WriteLines(w, l.audit.Lines)
		}
		return history.WriteLines(w, record.Audit)
	})

	record.Verify(&l.found)
	setting := report.Setting{Scenario: l.Scenario, Scale: l.Scale, Slow: l.Slow, Hosts: len(l.Hosts), Cores: all.Cores, Program: l.install.Version}
	r := report.Build(setting, record, all.Usage, l.found.List())
	r.Rejudged, r.Stages = l.audit.rejudged, all.Stages.Times()
	r.MeasureProxies(all.ProxiesLate)
	r.MeasureActs(record, l.acts)
	r.MeasurePacking(record, all.Packing)
	write(reportFile, func(w io.Writer) error {
		return json.MarshalWrite(w, r, jsontext.WithIndent("  "), json.Deterministic(true))
	})
	write(summaryFile, text(r.Summary()))
	write(plotFile, text(r.Plot()))
	err := writers.Wait()
	l.say("the results are in %s", l.Out)
	return r, err
}

// gather adds the other hosts' results to the leader's own.
func (l *leader) gather(ctx context.Context) result {
	ctx, cancel := l.within(ctx, 0)
	defer cancel()
	all := l.result
	for _, h := range l.Hosts[1:] {
		theirs, err := factResult.of(h.Name).await(ctx, l.board)
		if err != nil {
			l.found.Add(history.HostLost, "%s: %v", h.Name, err)
			continue
		}
		all.Checks, all.Faults = append(all.Checks, theirs.Checks...), append(all.Faults, theirs.Faults...)
		if ip, _ := netip.ParseAddr(h.Name); !ip.IsLoopback() {
			all.Cores += theirs.Cores
		}
		if len(theirs.Checks)+len(theirs.Faults) > 0 {
			all.Doubt = max(all.Doubt, theirs.Doubt+time.Microsecond)
		}
		for role, samples := range theirs.Usage {
			for second, sample := range samples {
				all.Usage.Add(role, second, sample)
			}
		}
		for second, sample := range theirs.Packing {
			all.Packing.Add(second, sample)
		}
		all.Stages.Add(theirs.Stages, 1)
		all.ProxiesLate = append(all.ProxiesLate, theirs.ProxiesLate...)
		l.found.Merge(theirs.Broken)
	}
	slices.SortFunc(all.Checks, func(a, b history.Check) int { return cmp.Compare(a.StartMs, b.StartMs) })
	slices.SortFunc(all.Faults, func(a, b history.Fault) int { return cmp.Compare(a.FromMs, b.FromMs) })
	return all
}
