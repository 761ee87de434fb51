package report

import (
	"slices"

	"regioncheck/lab/run/scenario"
)

// packingRows is how many spans the summary divides the run into.
const packingRows = 21

// PackingSample is the replicas' packing at the end of a second. Each count is the highest of any replica.
type PackingSample struct {
	// Busy says that one of them was packing or archiving.
	Busy bool `json:"busy"`
	// Unpacked counts the verdicts in the log, and Archived the packs in the archive.
	Unpacked int `json:"unpacked"`
	Packs    int `json:"packs"`
	Archived int `json:"archived"`
	// Unindexed counts the archived packs that the search index lacks.
	Unindexed int `json:"unindexed"`
	// ArchiveWait is how many seconds a pack has waited for the archive.
	ArchiveWait int `json:"archive_wait_seconds"`
	// BackupAgeMs is how far the backup in the archive is behind the log.
	BackupAgeMs int `json:"backup_age_ms"`
}

// ReadPacking takes a sample from a replica's metrics.
func ReadPacking(metrics []byte, archives bool) PackingSample {
	families, _ := parseMetrics(metrics) // What cannot be read counts as nothing.
	exact := func(name string) (value float64) {
		for _, m := range families["regioncheck_ledger_"+name].GetMetric() {
			value = m.GetGauge().GetValue()
		}
		return value
	}
	gauge := func(name string) int { return int(exact(name)) }
	s := PackingSample{Unpacked: gauge("unpacked_verdicts"), Packs: gauge("packs"), Archived: gauge("archived_packs"), ArchiveWait: gauge("archive_wait_seconds")}
	s.Unindexed = gauge("unindexed_packs")
	s.BackupAgeMs = int(1000 * exact("backup_age_seconds"))
	s.Busy = gauge("packing") > 0 || archives && s.Archived < s.Packs
	return s
}

// PackingLog has a sample for each second of the load.
type PackingLog []PackingSample

// Add counts some replicas' sample in with the rest.
func (l *PackingLog) Add(second int, s PackingSample) { grown(l, second).raise(s) }

func (s *PackingSample) raise(to PackingSample) {
	s.Busy = s.Busy || to.Busy
	s.Unindexed = max(s.Unindexed, to.Unindexed)
	s.Unpacked = max(s.Unpacked, to.Unpacked)
	s.Packs = max(s.Packs, to.Packs)
	s.Archived = max(s.Archived, to.Archived)
	s.ArchiveWait = max(s.ArchiveWait, to.ArchiveWait)
	s.BackupAgeMs = max(s.BackupAgeMs, to.BackupAgeMs)
}

// during reports whether there was packing at either end of a second.
func (l PackingLog) during(second int) bool {
	return slices.ContainsFunc(l[min(max(second-1, 0), len(l)):min(second+1, len(l))], func(s PackingSample) bool { return s.Busy })
}

// Packing is what packing did to honest checks' waits at the peak.
type Packing struct {
	With    Spread     `json:"wait_with"`
	Without Spread     `json:"wait_without"`
	Seconds PackingLog `json:"seconds"`

	spans []times
}

// measurePacking adds the figures of a run whose packing was watched.
func (t *Tally) measurePacking(log PackingLog) {
	if len(log) == 0 {
		return
	}
	p := &Packing{Seconds: log, spans: make([]times, packingRows)}
	var with, without times
	for second := range log {
		waits := &grown(&t.timeline.seconds, second).waits
		p.spans[second/p.span()].merge(waits)
		switch {
		case second >= len(t.isPeak) || !t.isPeak[second]:
		case log.during(second):
			with.merge(waits)
		default:
			without.merge(waits)
		}
	}
	p.With = with.spread()
	p.Without = without.spread()
	t.report.Packing = p
}

func (p *Packing) span() int { return (len(p.Seconds) + packingRows - 1) / packingRows }

func (r *Report) printPacking(row printer) {
	p := r.Packing
	if p == nil {
		return
	}
	row("\nPacking, until second\tseconds of it\tp99 ms\tpacks\tarchived\tverdicts in the log\treplica's MB")
	for from := 0; from < len(p.Seconds); from += p.span() {
		to, busy, memory := min(from+p.span(), len(p.Seconds)), 0, 0.0
		for second := from; second < to; second++ {
			if p.Seconds.during(second) {
				busy++
			}
			memory = max(memory, r.Timeline[second].Roles[string(scenario.Replica)].MemoryMB)
		}
		last := p.Seconds[to-1]
		row("%d\t%d\t%v\t%d\t%d\t%d\t%.0f", to, busy, p.spans[from/p.span()].spread().P99, last.Packs, last.Archived, last.Unpacked, memory)
	}
	row("\nAt the peak\tchecks\tp50 ms\tp99 ms")
	row("with packing\t%d\t%v\t%v", p.With.Count, p.With.P50, p.With.P99)
	row("without\t%d\t%v\t%v", p.Without.Count, p.Without.P50, p.Without.P99)
}
