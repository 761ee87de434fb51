package watch

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// Forget takes a subject that is being erased out of past enrolments and changes.
// The change names the subject only if it was a server, whose name is in the log already.
func (s *Service) Forget(ctx context.Context, tx *catalog.Tx, tenant, subject string) error {
	if err := s.checkRemoved(tx, tenant, subject); err != nil {
		return err
	}
	if err := s.index(ctx, tenant); err != nil {
		return err
	}
	counted, last, erasedAs := true, sealOf(tx.Snapshot(), tenant), rand.Text()
	found, err := formerByName.Erase(tx, tenant, subject, func(former *server) server {
		counted = counted && former.Ended.Number <= last.Edit && cmp.Or(former.Ended.AtMs, former.UntilMs) <= last.SettledMs
		return former.erased(erasedAs)
	})
	if err != nil || !found {
		return err
	}
	// The erasure takes away the server's verdicts, so from then on only the stored progress has all of its time.
	if !counted {
		if err := s.storeNow(ctx, tenant); err != nil {
			return err
		}
	}
	watchers.Put(tx, tenant, struct{}{})        // So the day is ended, which drops the server's memory, even if no other is left.
	servers.Delete(tx, scoped(tenant, subject)) // With an erasure, this makes the ledger forget that there was such a key.
	return errors.Join(tx.ForgetChanges(tenant, subject), web.ForgetAnswers(ctx, s.Catalog, tx, tenant, "fleet"), s.forgetTold(ctx, tx, tenant, subject))
}

// checkRemoved refuses to erase a subject that is still enrolled, and would only be checked again.
func (s *Service) checkRemoved(tx *catalog.Tx, tenant, subject string) error {
	if err := s.checkTurn(tx, tenant, ""); err != nil {
		return err
	}
	if _, enrolled := servers.Get(tx.Snapshot(), scoped(tenant, subject)); enrolled {
		return api.Refuse(api.CodeConflict, "that subject is a watched server: remove it with 'regioncheck fleet remove' first")
	}
	return nil
}

// WatchedSince reports whether a subject that is being erased has been enrolled at any time since then. It refuses what Forget would.
func (s *Service) WatchedSince(ctx context.Context, tx *catalog.Tx, tenant, subject string, since time.Time) (bool, error) {
	if err := s.checkRemoved(tx, tenant, subject); err != nil {
		return false, err
	}
	if err := s.index(ctx, tenant); err != nil {
		return false, err
	}
	watched := false
	err := formerByName.Each(ctx, s.Catalog, tenant, entry.SubjectHash(tenant, subject), func(_ string, former *server) {
		watched = watched || former.UntilMs >= since.UnixMilli()
	})
	return watched, err
}

// erased keeps of a version only what a statement needs for its figures to stay the same.
func (s *server) erased(as string) server {
	left := server{Stamp: s.Stamp, SinceMs: s.SinceMs, UntilMs: s.UntilMs, Began: s.Began, Ended: s.Ended, ErasedAs: as}
	if left.Region, left.IntervalSeconds = s.Region, s.IntervalSeconds; s.Data != "" {
		left.Data, left.DataSinceMs = api.ErasedServer, s.DataSinceMs
	}
	return left
}

func (s *Service) storeNow(ctx context.Context, tenant string) error {
	return s.follow(ctx, tenant, func(f *fold, _ ledger.Head) error {
		if f.Today.FromMs == 0 {
			return nil
		}
		return s.storeUntilNow(ctx, f)
	})
}
