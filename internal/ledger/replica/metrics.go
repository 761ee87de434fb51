package replica

import (
	"errors"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"regioncheck/internal/base/stages"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/wire"
)

const metricPrefix = "regioncheck_ledger_"

type metrics struct {
	first, repeated, expired     prometheus.Counter
	elections, failures, damaged prometheus.Counter
	epochs, moves                prometheus.Counter
	turns, loggedRepeatBytes     prometheus.Counter
	syncs, commits               prometheus.Histogram
	chores                       *prometheus.CounterVec
	stages                       stages.Timer
}

func newMetrics(r *Replica) *metrics {
	with := promauto.With(r.cfg.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	seconds := func(name, help string) prometheus.Histogram {
		return with.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		})
	}
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, value)
	}
	flag := func(name, help string, set func() bool) {
		gauge(name, help, func() float64 {
			if set() {
				return 1
			}
			return 0
		})
	}
	flag("leader", "1 if this replica leads.", func() bool { return r.currentStatus().Leader })
	flag("ready", "1 if this replica has caught up and has a leader.", func() bool { return r.Ready() == nil })
	gauge("quorum", "How many replicas the ledger needs, or 0 if this one has no vote.", func() float64 {
		view := r.currentStatus().View
		if self, member := view.Replica(r.cfg.Identity.Name); !member || self.Learner {
			return 0
		}
		return float64(view.Quorum())
	})
	gauge("suspended_replicas", "Replicas that fell silent, and are part of no quorum until they are heard again.", func() float64 {
		return float64(len(r.currentStatus().View.Suspended()))
	})
	gauge("term", "Elections since the founding, or the last restore or force.", func() float64 { return float64(entry.Elections(r.currentStatus().Term)) })
	gauge("applied_index", "The last applied entry of the log.", func() float64 { return float64(r.member().Applied) })
	gauge("verdicts", "Verdicts stored.", func() float64 { return float64(r.member().Verdicts) })
	gauge("disk_bytes", "Size of the log, the index and the packs on disk.", func() float64 { return float64(r.member().DiskBytes) })
	gauge("clock_offset_seconds", "This machine's wall clock less the ledger's time.", func() float64 {
		now := r.clock.Read()
		return (now.Wall - now.Ledger).Seconds()
	})
	count := func(name, help string, of func(*engine) int) {
		gauge(name, help, func() (value float64) {
			_ = r.use(func(e *engine) { value = float64(of(e)) }) // with no engine it is not known
			return value
		})
	}
	count("packs", "Packs of old verdicts.", func(e *engine) int { return len(e.store.Snapshot().Packs) })
	count("archived_packs", "Packs that have left the disk for the archive.", func(e *engine) int { return e.store.Snapshot().Archived })
	count("archive_wait_seconds", "How long the oldest pack that is not archived has waited.", func(e *engine) int { return int(e.store.Snapshots.ArchiveWait().Seconds()) })
	count("unindexed_packs", "Archived packs that the search index lacks, on the leader.", func(e *engine) int { return e.upkeep.Unindexed() })
	count("damaged_index_segments", "Parts of the search index that were found missing or altered since the start.", func(e *engine) int { return e.store.Search.Damages() })
	count("unpacked_verdicts", "Verdicts that are still in the log.", func(e *engine) int {
		packed := e.store.Snapshot().Verdicts
		return int(e.store.Applied().Verdicts - packed)
	})
	count("packing", "1 while a pack is being made.", func(e *engine) int { return e.upkeep.Packer.Busy() })
	count("lost_packs", "Packs that were found missing or altered, and are not repaired.", func(e *engine) int { return e.upkeep.Scrubber.Lost() })
	flag("archive_failing", "1 if the archive cannot be reached, written or purged, or lacks a pack.", func() bool { return r.member().ArchiveProblem != "" })
	count("pending_removals", "Erasures and expiries whose data may still be on this disk or in the archive.", func(e *engine) int {
		return e.upkeep.PendingRemovals(e.currentStatus().Leader)
	})
	count("backup_age_seconds", "Age of the oldest entry that the backup in the archive lacks, on the leader.", func(e *engine) int { return int(math.Ceil(e.upkeep.Backup.Age().Seconds())) })
	saves := with.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "saves_total", Help: "Proposals answered, by result.",
	}, []string{"result"})
	return &metrics{
		stages: stages.New(r.cfg.Metrics),
		chores: with.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "storage_failures_total", Help: "Failed tries to pack, archive, scrub, purge, or catch up from a snapshot.",
		}, []string{"work"}),
		first: saves.WithLabelValues("first"), repeated: saves.WithLabelValues("repeated"), expired: saves.WithLabelValues("expired"),
		elections:         counter("elections_won_total", "Times that this replica became the leader."),
		epochs:            counter("epochs_started_total", "Epochs that this replica started. Each expires every open challenge."),
		moves:             counter("lead_moves_total", "Times that this replica handed the lead to a quicker or a preferred one, or for a job that it could not do."),
		failures:          counter("disk_failures_total", "Times that the data folder stopped working."),
		damaged:           counter("damaged_entries_total", "Tries at repairing an entry of the log that failed its checksum."),
		turns:             counter("turn_seconds_total", "Time spent on replication's decisions, which are made one at a time."),
		loggedRepeatBytes: counter("logged_repeat_bytes_total", "About how much of the applied log was saves whose challenges already had verdicts."),
		syncs:             seconds("sync_seconds", "Time to write and sync entries."),
		commits:           seconds("commit_seconds", "Time from taking a batch of saves to applying it."),
	}
}

func (m *metrics) count(results []entry.Result) {
	var first, repeated, expired float64
	for i := range results {
		switch r := &results[i]; {
		case r.Saved.First:
			first++
		case r.Err == nil:
			repeated++
		case errors.Is(r.Err, entry.ErrExpired) && r.Saved.ID != wire.ChallengeID{}: // A dummy has no challenge.
			expired++
		}
	}
	m.first.Add(first)
	m.repeated.Add(repeated)
	m.expired.Add(expired)
}

func (m *metrics) countTurn(began time.Time) { m.turns.Add(time.Since(began).Seconds()) }

// countLogged takes the results of an applied entry of that size. It charges each of them an equal part.
func (m *metrics) countLogged(results []entry.Result, bytes int) {
	repeats := 0
	for i := range results {
		if r := &results[i]; !r.Saved.First && r.Err == nil {
			repeats++
		}
	}
	if repeats > 0 {
		m.loggedRepeatBytes.Add(float64(bytes * repeats / len(results)))
	}
}

// timeQuorums notes that this leader's saves in those entries have reached a majority. It runs in the node's turn.
func (e *engine) timeQuorums(applies []consensus.Apply) {
	for _, a := range applies {
		for _, committed := range a.Entries {
			if p := e.proposals.proposed[entry.Position{Term: committed.GetTerm(), Index: committed.GetIndex()}]; p != nil {
				e.metrics.stages.Done(stages.Quorum, p.proposedAt, p.count)
			}
		}
	}
}
