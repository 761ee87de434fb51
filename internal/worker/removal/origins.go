package removal

import (
	"context"
	"crypto/rand"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/record"
)

// A verdict holds the place of the subject's previous one, as its origin of travel. Three rules keep an erased place from
// returning that way:
//
//   - A coordinator that knows of the erasure gives no challenge that origin, and saves no open check that has it.
//   - The ledger refuses a save of the subject that was judged without knowing of the erasure.
//   - A verdict that is saved while the erasure is being made, and so is above its last number, is erased here.

// eraseOvertaking erases the verdicts that brought an erased place into the log before their subject's erasure was saved.
// No hold stops it, since none stopped the erasure.
func (s *Service) eraseOvertaking(ctx context.Context, tenant, subject, by string) error {
	for found := true; found; {
		err := s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
			again := ledger.Removal{ID: rand.Text(), Tenant: tenant, Subject: entry.SubjectHash(tenant, subject), By: by, Counted: true}
			err := s.coverOvertaking(ctx, &again, subject, tx.Snapshot().RecentlyErased(tenant, subject, s.Ledger.NowMs()))
			found = again.Verdicts > 0
			if err != nil || !found {
				return err
			}
			head, err := s.Ledger.Head(ctx, tenant)
			again.MadeIn = head.History()
			again.AtMs = s.Ledger.NowMs()
			putErasure(tx, &again)
			erasedAgain.Put(tx, subjectID(tenant, subject), struct{}{})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// coverOvertaking extends an erasure to the subject's last verdict whose origin is erased, if there is one.
func (s *Service) coverOvertaking(ctx context.Context, again *ledger.Removal, subject string, erased catalog.Erased) error {
	query := ledger.Query{Tenant: again.Tenant, Subject: subject, After: erased.UpTo}
	var count uint64
	for more := erased.AskedByMs != 0; more; {
		page, err := s.Ledger.Read(ctx, query)
		if err != nil {
			return err
		}
		for _, v := range page.Saved {
			count++
			// One that has been redacted meanwhile is no record, and has no origin.
			if rec, err := record.Decode(v.Body); err == nil && erased.Covers(rec.Challenge.Origin) {
				again.UpTo, again.Verdicts = v.Seq, count
			}
		}
		query.After, more = page.Next, page.More
	}
	return nil
}

// putErasure makes an erasure that reaches to the present, but for any least age. That is at least a day, so under one no
// open check has an erased origin.
func putErasure(tx *catalog.Tx, erasure *ledger.Removal) {
	erasure.VoidsSaves = erasure.KeptFromMs == 0 && entry.VoidingErasures.On(tx.Version())
	put(tx, erasure)
	catalog.NoteErasure(tx, erasure)
}
