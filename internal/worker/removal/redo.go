package removal

import (
	"context"
	"crypto/rand"
	"math"
	"slices"
	"time"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// erasedServers are the erasures that have also taken a watched server's enrolments, which the ledger itself knows nothing of.
const erasedServers = catalog.Redo[ledger.Removal]("erasedserver")

// erasedAgain is kept by subjectID. An entry's revision is that at which the server was last erased again.
var erasedAgain = catalog.NewBulk[struct{}]("erasedagain").Unlisted()

// ErasesAServer reports whether a listed change is one of those, and nothing else.
func ErasesAServer(l *entry.Lasting) bool {
	return len(l.Writes) == 1 && erasedServers.Wrote(l.Writes[0].Key)
}

// ErasingAgain returns a test of whether an enrolment, which a recovery has brought back, is about to be erased again.
func ErasingAgain(snapshot *catalog.Snapshot, tenant string) func(name string, key Moment) bool {
	waiting := erasedServers.Waiting(snapshot)
	return func(name string, key Moment) bool {
		return slices.ContainsFunc(waiting, func(r ledger.Removal) bool {
			return r.Tenant == tenant && r.Subject == entry.SubjectHash(tenant, name) && Takes(snapshot, &r, key)
		})
	}
}

// Takes reports whether a lost erasure covers an enrolment of its subject, whose name got its key then.
func Takes(snapshot *catalog.Snapshot, erasure *ledger.Removal, key Moment) bool {
	return Moment{In: erasure.MadeIn, AtMs: enrolledBy(snapshot, erasure)}.Covers(key, snapshot)
}

// enrolledBy returns the last date on which an enrolment that a lost erasure took can have begun. That is the erasure's own,
// unless this log had not come so far when a recovery gave the erasure's history up: its clocks may have been ahead.
func enrolledBy(snapshot *catalog.Snapshot, erasure *ledger.Removal) int64 {
	var reachedMs int64
	for _, start := range snapshot.Timeline().Starts() {
		reachedMs = max(reachedMs, start.BeforeMs-start.UnmeasuredMs)
		if erasure.MadeIn != 0 && start.Begins > erasure.MadeIn {
			return min(erasure.AtMs, reachedMs)
		}
	}
	return erasure.AtMs
}

// forget deletes what the catalog holds of an erasure's subject, in a way that outlasts a recovery.
func (s *Service) forget(ctx context.Context, tx *catalog.Tx, erasure *ledger.Removal, subject string) error {
	watched, err := s.WatchedSince(ctx, tx, erasure.Tenant, subject, time.UnixMilli(0))
	if err != nil {
		return err
	}
	head, err := s.Ledger.Head(ctx, erasure.Tenant)
	switch {
	case err != nil:
		return err
	case watched:
		erasedServers.List(tx, *erasure, "erased a watched server of %s, in the erasure %s", erasure.Tenant, erasure.ID)
	case head.Lost() > 0 && erasure.UpTo >= head.Lost(): // A later restore may bring back a server that an earlier one lost.
		erasedServers.List(tx, *erasure, "erased any watched server that %s had of the subject, in the erasure %s", erasure.Tenant, erasure.ID)
	}
	return s.Forget(ctx, tx, erasure.Tenant, subject)
}

// Redo erases the enrolments that a recovery has brought back. No hold stops it, since none stopped the erasure.
func (s *Service) Redo(ctx context.Context) error {
	return erasedServers.Run(ctx, s.Catalog, func(tx *catalog.Tx, erasure ledger.Removal) error {
		name, err := s.Erased(ctx, tx, &erasure)
		if err != nil || name == "" {
			return err
		}
		if applied, found := removals.Read(tx, erasure.Name()); found { // The ledger may have cut it down.
			erasure.UpTo = applied.UpTo
		}
		// Only a new erasure makes the replicas purge their disks.
		again := ledger.Removal{
			ID: rand.Text(), Tenant: erasure.Tenant, Subject: entry.SubjectHash(erasure.Tenant, name), UpTo: erasure.UpTo, KeptFromMs: erasure.KeptFromMs,
			LostUpTo: erasure.LostUpTo, MadeIn: erasure.MadeIn, AtMs: s.Ledger.NowMs(), By: erasure.By,
		}
		put(tx, &again)
		erasedAgain.Put(tx, hashedSubjectID(again.Tenant, again.Subject), struct{}{})
		return s.Forget(ctx, tx, erasure.Tenant, name)
	})
}

// redoneAt returns the revision at which an erasure's subject was last erased again, or 0. While that has yet to be done,
// it returns one that no purge reaches.
func (s *Service) redoneAt(ctx context.Context, erasure *ledger.Removal) (uint64, error) {
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return 0, err
	}
	if slices.ContainsFunc(erasedServers.Waiting(snapshot), func(r ledger.Removal) bool { return r.Tenant == erasure.Tenant && r.Subject == erasure.Subject }) {
		return math.MaxUint64, nil
	}
	_, rev, err := erasedAgain.GetWithRevision(ctx, s.Catalog, hashedSubjectID(erasure.Tenant, erasure.Subject))
	return rev, err
}
