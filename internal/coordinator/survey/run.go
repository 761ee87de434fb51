package survey

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/roster"
)

const (
	// batchSize is the most verifiers that a coordinator surveys at a time.
	batchSize = 16
	// A whole survey grows as verifiers times metros. So a coordinator has at most metroRate metros a second time a verifier,
	// after a burst. journal/fleet-cost.md says why it does not ask fewer.
	metroRate, metroBurst = 100, 400
	// lookEvery is how often an idle coordinator looks for a verifier that is due.
	lookEvery = 200 * time.Millisecond
	// updateTimeout gives up a change to the catalog. The work falls due again.
	updateTimeout = 5 * time.Second
)

// Config is what the survey needs of a coordinator.
type Config struct {
	Catalog *catalog.Catalog
	Roster  *roster.Roster
	// NowMs is the ledger's time, which all coordinators share.
	NowMs func() int64
	// Log defaults to slog.Default.
	Log *slog.Logger
}

// Run surveys verifiers as they fall due, and keeps their standing in the
// catalog, until ctx ends. Every coordinator runs it: they share the work by
// claiming it in the catalog.
func Run(ctx context.Context, cfg Config) {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	s := &surveyor{Config: cfg, pace: rate.NewLimiter(metroRate, metroBurst)}
	for ctx.Err() == nil {
		worked, err := s.round(ctx)
		if err != nil && ctx.Err() == nil {
			cfg.Log.Warn("cannot save the survey", "error", err)
		}
		if !worked {
			_ = sleep.For(ctx, lookEvery)
		}
	}
}

// A surveyor belongs to the goroutine of Run.
type surveyor struct {
	Config
	pace      *rate.Limiter
	fleet     *fleet
	revisions [3]uint64 // of what fleet was read from
}

func (s *surveyor) fleetAt(snapshot *catalog.Snapshot) *fleet {
	revisions := [...]uint64{
		catalog.Cluster.Revision(snapshot), catalog.Verifiers.Revision(snapshot), catalog.Listings.Revision(snapshot),
	}
	if s.fleet == nil || revisions != s.revisions {
		s.fleet, s.revisions = readFleet(snapshot, s.Roster), revisions
	}
	return s.fleet
}

// round claims some verifiers that are due, measures them and saves what follows.
func (s *surveyor) round(ctx context.Context) (worked bool, err error) {
	snapshot := s.Catalog.Snapshot()
	canMeasure := s.Roster.Ready() && s.Roster.ClockDoubt(0) == nil
	if !s.Catalog.Fresh() || !canMeasure || len(s.fleetAt(snapshot).due(snapshot, s.NowMs())) == 0 {
		return false, nil
	}
	var subjects []*member
	err = s.update(ctx, func(tx *catalog.Tx) { subjects = s.fleetAt(tx.Snapshot()).claim(tx, s.NowMs()) })
	if err != nil || len(subjects) == 0 {
		return false, err
	}
	measured := s.fleet
	sightings := measured.measure(ctx, subjects, s.pace)

	var changed map[string]Finding
	err = s.update(ctx, func(tx *catalog.Tx) {
		f := s.fleetAt(tx.Snapshot())
		changed = f.settle(tx, f.stillListed(sightings, measured), s.NowMs())
	})
	if err != nil {
		return false, err
	}
	for name, f := range changed {
		level := slog.LevelInfo
		if f.Note != "" && f.Note != noteTooFewMetros {
			level = slog.LevelWarn
		}
		s.Log.Log(ctx, level, "verifier surveyed", "verifier", name, "standing", f.Standing, "note", f.Note)
	}
	return true, nil
}

func (s *surveyor) update(ctx context.Context, change func(*catalog.Tx)) error {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		change(tx)
		return nil
	})
}
