package run

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/geo/places"
	"regioncheck/lab/check/history"
	"regioncheck/lab/run/report"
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
	metricsDir              = "metrics"
)

// clearResults removes what an earlier run left in a folder, which could pass for this one's.
func clearResults(dir string) error {
	for _, pattern := range []string{
		historyFile, auditFile, faultsFile, fleetFile, keysFile, reportFile, summaryFile, plotFile,
		"*" + trialText, "*" + trialPicture, logsDir + "/*.log", profilesDir + "/*.pprof", metricsDir + "/*.txt.gz",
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

func (l *leader) writeFile(name string, content []byte) error {
	return os.WriteFile(filepath.Join(l.Out, name), content, 0o666)
}

// hear awaits a fact from a host. One that fails to give it is lost, which fails the run, and is not waited for again.
func hear[T any](ctx context.Context, l *leader, host string, f fact[T]) (value T, ok bool) {
	if _, lost := l.lost.Load(host); lost {
		return value, false
	}
	ctx, cancel := l.within(ctx, 0)
	defer cancel()
	value, err := f.Await(ctx, l.board)
	if err != nil {
		l.lost.Store(host, true)
		l.found.Add(history.HostLost, "%s: %v", host, err)
	}
	return value, err == nil
}

// hearAll returns a fact of each of the hosts, with the zero value for those that are lost.
func hearAll[T any](ctx context.Context, l *leader, hosts []Host, f fact[T]) []T {
	values := make([]T, len(hosts))
	parallel.AtMost(len(hosts), hosts, func(i int, h *Host) { values[i], _ = hear(ctx, l, h.Name, f.Of(h.Name)) })
	return values
}

// gatherAccounts sums up the hosts' accounts.
func (l *leader) gatherAccounts(ctx context.Context) (all account) {
	for i, theirs := range hearAll(ctx, l, l.Hosts, factAccount) {
		if all.Checks += theirs.Checks; l.Hosts[i].Load && len(l.loadHosts()) > 1 {
			l.say("%s played %d checks", l.Hosts[i].Name, theirs.Checks)
		}
		all.Faults = append(all.Faults, theirs.Faults...)
		if i > 0 && theirs.Checks+len(theirs.Faults) > 0 {
			all.Doubt = max(all.Doubt, theirs.Doubt+time.Microsecond)
		}
	}
	slices.SortFunc(all.Faults, func(a, b history.Fault) int { return cmp.Compare(a.FromMs, b.FromMs) })
	return all
}

// skewMs bounds how far apart two hosts' times for one moment can be.
func (a account) skewMs() float64 { return history.Ms(2 * a.Doubt) }

// conclude adds the other hosts' results to the leader's own, and writes the report.
func (l *leader) conclude(ctx context.Context) (*report.Report, error) {
	all, others := l.result, l.Hosts[1:]
	for i, theirs := range hearAll(ctx, l, others, factResult) {
		if ip, _ := netip.ParseAddr(others[i].Name); !ip.IsLoopback() {
			all.Cores += theirs.Cores
		}
		all.Add(&theirs.Readings)
		l.found.Merge(theirs.Broken)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	r := l.inspection.tally.Finish(&all.Readings)
	r.Cores = all.Cores
	r.Broken = l.found.List()
	r.Rejudged = int(l.inspection.rejudged.Load())
	r.SkewMs = report.Ms(l.accounts.skewMs())
	text, err := json.Marshal(r, jsontext.WithIndent("  "), json.Deterministic(true))
	err = errors.Join(
		err, l.writeFile(reportFile, text), l.writeFile(summaryFile, r.Summary()), l.writeFile(plotFile, r.Plot()),
		l.writeFile(fleetFile, places.WriteVerifiers(l.Verifiers)),
	)
	l.say("the results are in %s", l.Out)
	return r, err
}
