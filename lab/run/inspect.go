package run

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/check/history"
	"regioncheck/lab/load"
	"regioncheck/lab/run/auditor"
	"regioncheck/lab/run/report"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

const (
	// maxFullAudit is the most checks for which audit.jsonl keeps every field.
	maxFullAudit = 100_000
	// maxLines is where history.jsonl and audit.jsonl end, at some 2 GB each. Later lines are checked all the same.
	maxLines = 2_000_000
	// mostReread is how many verdicts are read again at the end of a run that was checked as it went.
	mostReread = 1000
	// logsAtOnce is how many tenants' logs are read at once.
	logsAtOnce = 16
	// exportsAtOnce is more, since a small tenant's export mostly waits for its verifiers' listings, one after another.
	exportsAtOnce = 100
	// sayEvery is how many seconds of history are checked between two lines of progress.
	sayEvery = 60
)

// An inspection takes a run's history through the checker and into the figures, a second at a time.
//
// Three goroutines form a pipeline. The first collects the hosts' sheets. The second reads each audit log as far as the
// verdicts in those sheets. The third checks, counts and writes both. So memory holds a few seconds of the run, and
// if the pipeline is slower than the load, the rest waits on the hosts' disks.
type inspection struct {
	*leader
	geography *load.Geography
	checker   *history.Checker
	tally     *report.Tally
	// readers has one for each tenant, less those whose log has proved unreadable.
	readers   []*auditor.Reader
	keepLines bool
	rejudged  atomic.Int64
	// lines counts those of history.jsonl and audit.jsonl.
	lines map[string]int
}

// A round is what goes down the pipeline.
type round struct {
	checks []history.Check
	auditor.Log
}

// inspect begins an inspection, given the account of all hosts.
func (l *leader) inspect(ctx context.Context, all account) (*inspection, error) {
	truth, err := l.truth(all)
	if err != nil {
		return nil, err
	}
	setting := report.Setting{Scenario: l.Scenario, Scale: l.Scale, Slow: l.Slow, Hosts: len(l.Hosts), LeftOut: l.LeftOut, Program: l.install.Version}
	in := &inspection{
		leader: l, checker: history.NewChecker(truth, &l.found), tally: report.NewTally(setting, all.Faults, l.acts),
		keepLines: all.Checks <= maxFullAudit && l.Scenario.Chores == nil, lines: map[string]int{},
	}
	in.geography, err = load.NewGeography(load.Config{Fleet: l.fleet, Map: l.Scenario.Map, Slow: l.Slow, Seed: l.Scenario.Seed})
	return in, errors.Join(err, l.writeFile(keysFile, in.openLogs(ctx)))
}

func (l *leader) truth(all account) (history.Truth, error) {
	truth := history.Truth{
		Faults: all.Faults, SkewMs: all.skewMs(), Replicas: l.Layout.Of(scenario.Replica).Names(),
		Sites: map[string]history.Site{}, Centres: map[string]geo.Point{}, Regions: map[string]*region.Region{},
	}
	for _, v := range l.Verifiers {
		truth.Sites[v.ID] = history.Site{Metro: v.Metro, Position: v.Position}
	}
	for _, id := range world.RegionIDs() {
		r, err := world.Region(id)
		if err != nil {
			return truth, err
		}
		truth.Centres[id] = r.Centre()
		truth.Regions[id] = r
	}
	return truth, nil
}

// openLogs makes the readers, and returns the published keys.
func (in *inspection) openLogs(ctx context.Context) []byte {
	var tokens *history.Tokens
	keys, err := in.auditors[0].Keys(ctx)
	if err == nil {
		tokens, err = history.NewTokens(keys)
	}
	if err != nil {
		in.found.Add(history.AuditUnreadable, "the published keys: %v", err)
		return nil
	}
	for _, a := range in.auditors {
		in.readers = append(in.readers, &auditor.Reader{Auditor: a, Tokens: tokens, KeepLines: in.keepLines})
	}
	return keys
}

// drain runs the pipeline until every host has handed over its last sheet. It shows each settled part to any chores.
func (in *inspection) drain(ctx context.Context) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	collected, read := make(chan []history.Check), make(chan round)
	go func() {
		defer close(collected)
		for checks := range in.collect(ctx) {
			if !in.hostsMarkProvable() {
				in.geography.MarkProvable(checks, in.blocked.list()...)
			}
			collected <- checks
		}
	}()
	go func() {
		defer close(read)
		for checks := range collected {
			highest := highestNumbers(checks)
			read <- round{checks, in.readLogs(func(r *auditor.Reader) (auditor.Log, error) { return r.ReadTo(ctx, highest[r.Tenant]) })}
		}
	}()
	seconds := 0
	for r := range read {
		if err = cmp.Or(err, in.take(r)); err != nil {
			stop()
		}
		if seconds++; seconds%sayEvery == 0 {
			in.say("checked %d s: %s, %d rules broken", seconds, in.tally.Progress(), len(in.found.List()))
		}
	}
	return err
}

// highestNumbers returns, by tenant, the highest number that any of the checks was given.
func highestNumbers(checks []history.Check) map[string]uint64 {
	highest := map[string]uint64{}
	for i := range checks {
		if v := checks[i].Verdict(); v != nil {
			highest[checks[i].Tenant] = max(highest[checks[i].Tenant], v.Seq)
		}
	}
	return highest
}

// readLogs reads on in every log, and gives up those that fail.
func (in *inspection) readLogs(read func(*auditor.Reader) (auditor.Log, error)) (all auditor.Log) {
	logs := make([]auditor.Log, len(in.readers))
	parallel.AtMost(logsAtOnce, logs, func(i int, log *auditor.Log) {
		var err error
		if *log, err = read(in.readers[i]); err != nil {
			in.found.Add(history.AuditUnreadable, "%s: %v", in.readers[i].Tenant, err)
			in.readers[i] = nil
		}
	})
	in.readers = slices.DeleteFunc(in.readers, func(r *auditor.Reader) bool { return r == nil })
	for _, log := range logs {
		all.Verdicts = append(all.Verdicts, log.Verdicts...)
		all.Lines = append(all.Lines, log.Lines...)
	}
	return all
}

func (in *inspection) take(r round) error {
	settled := in.checker.Add(r.checks, r.Verdicts)
	in.tally.Add(settled)
	if in.chores != nil {
		in.chores.Offer(settled)
	}
	for i := range r.Verdicts {
		if f := in.feeds[r.Verdicts[i].Tenant]; f != nil {
			f.Compare(&r.Verdicts[i])
		}
	}
	if in.keepLines {
		return errors.Join(appendLines(in, historyFile, r.checks), appendLines(in, auditFile, r.Lines))
	}
	return errors.Join(appendLines(in, historyFile, r.checks), appendLines(in, auditFile, r.Verdicts))
}

func appendLines[T any](in *inspection, name string, items []T) error {
	items = items[:min(len(items), maxLines-in.lines[name])]
	in.lines[name] += len(items)
	file, err := os.OpenFile(filepath.Join(in.Out, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return err
	}
	return errors.Join(history.WriteLines(file, items), file.Close())
}

// reread looks again for a sample of what the reads showed, which by now may have been packed, purged and archived.
func (in *inspection) reread(ctx context.Context) {
	var sample []history.Read
	for some := range slices.Chunk(in.reads, len(in.reads)/mostReread+1) {
		if some[0].Seq > 0 {
			sample = append(sample, some[0])
		}
	}
	again := make([]history.Verdict, len(sample))
	err := parallel.Try(runtime.GOMAXPROCS(0), sample, func(i int, read *history.Read) error {
		challenge, err := in.auditorOf(read.Tenant).ChallengeAt(ctx, read.Seq)
		again[i] = history.Verdict{Tenant: read.Tenant, Seq: read.Seq, Challenge: challenge}
		return err
	})
	if err != nil {
		in.found.Add(history.AuditUnreadable, "reading earlier verdicts again: %v", err)
		return
	}
	in.checker.Expect(sample)
	for i := range again {
		in.checker.Reread(&again[i])
	}
}

// finish does all else that needs the cluster, once the pipeline has drained.
func (in *inspection) finish(ctx context.Context, all account) error {
	err := in.take(round{Log: in.readLogs(func(r *auditor.Reader) (auditor.Log, error) { return r.ReadRest(ctx) })})
	in.tally.Add(in.checker.Finish(in.reads, all.skewMs()))
	for _, f := range in.feeds {
		f.Finish()
	}
	in.say("judging the newest verdicts again")
	parallel.AtMost(exportsAtOnce, in.readers, func(i int, _ **auditor.Reader) {
		r := in.readers[i]
		rejudged, err := r.Rejudge(ctx, in.install.AuditKey, in.Out)
		in.rejudged.Add(int64(rejudged))
		if err == nil {
			err = in.compareTrial(ctx, r.Auditor)
		}
		if err != nil {
			in.found.Add(history.AuditUnreadable, "%s: %v", r.Tenant, err)
		}
	})
	return errors.Join(err, appendLines(in, faultsFile, all.Faults))
}
