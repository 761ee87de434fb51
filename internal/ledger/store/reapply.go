package store

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/steady"
)

// Missing returns what a list has and the ledger lacks, with each removal as it applies to this ledger.
func (s *Store) Missing(list *Note) (missing entry.List, err error) {
	if founding, err := s.Term(1); err != nil {
		return missing, err
	} else if founding != list.Founding {
		return missing, ErrOtherLedger
	}
	lacking, err := s.Lacks(list.List)
	if err != nil {
		return missing, err
	}
	missing.Lasting = slices.DeleteFunc(lacking.Lasting, func(l entry.Lasting) bool { return !l.Applicable() })
	beginnings, err := s.beginnings()
	if err != nil {
		return missing, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), lateReadTimeout)
	defer cancel()
	for _, r := range lacking.Removals {
		if len(entry.RemovalKind+"/"+r.Name())+len(r.By) > entry.MaxName {
			continue // No ledger made it, and it could not be applied.
		}
		r = r.Whole()
		late := &lateReads{Store: s, reads: s.ReadsUntil(ctx)}
		if cut, reaches := beforeLaterHistories(r, beginnings); reaches {
			r = cut
		} else if r.Expiry() {
			switch head, err := s.Head(r.Tenant); {
			case err != nil:
				return missing, err
			case late.coversLaterVerdicts(&r):
				earlier, _ := late.latest(entry.Query{Tenant: r.Tenant, After: r.UpTo + 1, ToMs: r.AtMs, Limit: 1})
				if len(earlier.Saved) == 0 {
					continue
				}
				r = r.CutTo(earlier.Saved[0].Seq, earlier.Saved[0].Chain)
			case r.UpTo > head.Seq: // The chain goes on from what was kept.
				r = r.CutTo(head.Seq, head.Chain)
			case r.UpTo < head.Seq && entry.NumberedAfter(head.Seq, r.AtMs): // Its last verdict may have been lost.
				last := late.lastExpiring(&r)
				if last.Seq <= head.Expired {
					continue
				}
				r = r.CutTo(last.Seq, last.Chain)
			case head.Expired < r.UpTo && r.UpTo < head.Seq && entry.NumberedAfterRecovery(head.Seq):
				r = late.outOfGap(r, head)
			}
		}
		if late.failure != nil {
			s.opts.Log.Warn("an expiry that a recovery lost is left to the tenant's next one, since its verdicts cannot be read", "tenant", r.Tenant, "error", late.failure)
			continue
		}
		missing.Removals = append(missing.Removals, r)
	}
	return missing, nil
}

// lateReads decide where one late expiry ends. That cannot be undone, so it must rest on no read that failed.
type lateReads struct {
	*Store
	reads Reads
	// failure is set by such a read. A pack that has gone is none, since the expiry may have deleted it.
	failure error
}

func (s *lateReads) latest(q entry.Query) (entry.Page, error) {
	page, err := s.reads.Latest(q)
	if err != nil && !pack.Lost(err) {
		s.failure = err
	}
	return page, err
}

// beforeLaterHistories cuts down a removal whose numbers reach into a history that this ledger began after the removal's own.
// They do if they jumped while all clocks were ahead, and a recovery lost them.
func beforeLaterHistories(r entry.Removal, beginnings []steady.Step) (cut entry.Removal, reaches bool) {
	i := slices.IndexFunc(beginnings, func(step steady.Step) bool { return step.Begins > r.MadeIn })
	if r.MadeIn == 0 || i < 0 {
		return r, false
	}
	later := &beginnings[i]
	kept := later.Heads[r.Tenant]
	below := max(kept, later.Begins.Floor()) // every number of that history
	switch {
	case r.UpTo <= below:
		return r, false
	case r.Expiry():
		return r.CutTo(kept, later.Chains[r.Tenant]), true
	}
	return r.CutTo(below, r.Chain), true
}

// coversLaterVerdicts reports whether an expiry's numbers take in verdicts that were saved after it was made. It is for
// those that the order of histories cannot place: of cluster version 1, or of a history that a wrong clock named.
func (s *lateReads) coversLaterVerdicts(r *entry.Removal) bool {
	if !entry.NumberedAfter(r.UpTo, r.AtMs) {
		return false
	}
	last, _ := s.latest(entry.Query{Tenant: r.Tenant, After: r.UpTo + 1, Limit: 1}) // A pack that has gone is an old one.
	return len(last.Saved) > 0 && last.Saved[0].TimeMs >= r.AtMs && last.Saved[0].Chain != r.Chain
}

// outOfGap cuts down an expiry that ends in a gap of this log's numbers, since it was made in another history.
// If the log cannot be read there, the expiry has most likely deleted that pack, and stays as it is.
func (s *lateReads) outOfGap(r entry.Removal, head entry.Head) entry.Removal {
	switch page, err := s.latest(entry.Query{Tenant: r.Tenant, After: r.UpTo + 1, Limit: 1}); {
	case len(page.Saved) > 0 && page.Saved[0].Seq < r.UpTo:
		return r.CutTo(page.Saved[0].Seq, page.Saved[0].Chain)
	case len(page.Saved) == 0 && err == nil && !page.More:
		return r.CutTo(head.Expired, head.ExpiredChain)
	}
	return r
}

// lateReadTimeout bounds the reading of packs for late expiries, since coordinators wait meanwhile.
const lateReadTimeout = 2 * time.Second

// lastExpiring returns the number and chain of the last verdict here that an expiry covers, or zeros if it finds none.
// It reads a pack only if it must, since the expiry may have deleted that from the archive.
func (s *lateReads) lastExpiring(r *entry.Removal) entry.Saved {
	snap, spanned := s.Snapshot(), false
	for i := range snap.Packs {
		for _, span := range snap.Packs[i].Spans {
			if span.Tenant == r.Tenant && span.First <= r.UpTo && r.UpTo <= span.Last && !entry.NumberedAfter(span.Last, r.AtMs) {
				if spanned = true; !entry.NumberedAfter(span.Last, span.LeastMs) { // Otherwise the span's numbers jump.
					return entry.Saved{Seq: r.UpTo, Chain: r.Chain}
				}
			}
		}
	}
	if page, _ := s.latest(entry.Query{Tenant: r.Tenant, After: r.UpTo + 1, Limit: 1}); len(page.Saved) > 0 {
		return page.Saved[0]
	} else if spanned {
		return entry.Saved{Seq: r.UpTo, Chain: r.Chain}
	} else if packed := snap.heads[r.Tenant]; packed.seq <= r.UpTo {
		return entry.Saved{Seq: packed.seq, Chain: packed.chain}
	}
	return entry.Saved{}
}

// Reapply applies what is missing, with the given function. It logs each change that comes too late to be made in full.
func (s *Store) Reapply(missing entry.List, commit func(entry.Txn) error) error {
	lastMissing, lastMade := lastWrites{}, lastWrites{}
	for _, l := range missing.Lasting {
		lastMissing.add(l)
	}
	if len(lastMissing) > 0 {
		if err := s.eachLasting(0, math.MaxUint64, func(l entry.Lasting) {
			l.Writes = slices.DeleteFunc(l.Writes, func(w entry.Write) bool { return lastMissing[w.Key].id == "" })
			lastMade.add(l)
		}); err != nil {
			return err
		}
	}
	for page := range missing.Pages {
		var txn entry.Txn
		add := func(kv entry.KV, err error) error {
			txn.If, txn.Put = append(txn.If, entry.Cond{Key: kv.Key}), append(txn.Put, kv)
			return err
		}
		var err error
		var skipped []string
		for _, r := range page.Removals {
			recent, failure := r.RecentKV(s.Applied().TimeMs)
			err = cmp.Or(err, failure, add(r.KV()))
			txn.Put = append(txn.Put, recent...)
		}
		for _, l := range page.Lasting {
			err = cmp.Or(err, add(l.KV()))
			for _, w := range l.Writes {
				if lastMissing[w.Key].id == l.ID {
					late, failure := s.writeAgain(&txn, w, l.After, lastMade[w.Key])
					if err = cmp.Or(err, failure); late {
						skipped = append(skipped, w.Key)
					}
				}
			}
		}
		if err == nil {
			err = commit(txn)
		}
		if err != nil {
			return err
		}
		for _, key := range skipped {
			s.reportSkipped(missing.Lasting, key)
		}
	}
	return nil
}

// reportSkipped names every change to the key, since the write that was skipped also carried the earlier ones.
func (s *Store) reportSkipped(changes []entry.Lasting, key string) {
	for _, l := range changes {
		if slices.ContainsFunc(l.Writes, func(w entry.Write) bool { return w.Key == key }) {
			s.opts.Log.Error("an entry has changed since a recovery lost a change to it, so only that change's revocations are made again; check the rest",
				"change", l.What, "made", time.UnixMilli(l.AtMs).UTC(), "entry", key)
		}
	}
}

// A listedWrite is what the lasting change id wrote to some key, after a revision.
type listedWrite struct {
	id    string
	after uint64
	value []byte
}

// lastWrites has the latest write to each key.
type lastWrites map[string]listedWrite

func (last lastWrites) add(l entry.Lasting) {
	for _, w := range l.Writes {
		if l.After >= last[w.Key].after {
			last[w.Key] = listedWrite{l.ID, l.After, w.Value}
		}
	}
}

// writeAgain adds a write that was first made after some revision, unless the key has been given another value since.
// Revisions jump at a recovery, so whatever an operator has written after one stands.
//
// made is the key's latest lasting write in this ledger, if any. While the key is as that left it, the revision of that
// change dates it. The key's own revision cannot: a deleted key has none, and one that a shorter list wrote has a new one.
func (s *Store) writeAgain(txn *entry.Txn, w entry.Write, after uint64, made listedWrite) (skipped bool, err error) {
	if made.id != "" && made.after == after && bytes.Equal(made.value, w.Value) { // That part of the change came from the archive.
		return false, nil
	}
	rows, err := s.Scan(entry.Range{From: w.Key, To: w.Key + "\x00"})
	var current entry.Entry
	if len(rows.Entries) > 0 {
		current = rows.Entries[0]
	}
	written := current.Rev
	if made.id != "" && bytes.Equal(current.Value, made.value) {
		written = made.after
	}
	if err != nil || written > after && !bytes.Equal(current.Value, w.Value) {
		return err == nil, err
	}
	if txn.If = append(txn.If, entry.Cond{Key: w.Key, Rev: current.Rev}); len(w.Value) > 0 {
		txn.Put = append(txn.Put, entry.KV(w))
	} else if current.Rev != 0 {
		txn.Delete = append(txn.Delete, w.Key)
	}
	return false, nil
}
