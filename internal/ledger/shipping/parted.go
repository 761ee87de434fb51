package shipping

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// The log is shipped more often than the archive's holder is written. So a ledger that was started from disks a few seconds old can
// have the holder's mark, and lack the backup's end. If it went on with that series, it would join two logs into one.

// A stamp is a command's term within its history, and then its time in timeBits.
const timeBits = 42

// stamp returns 0 unless the entry is a command of the series' own history. 0.6.0 always wrote 0.
func (s series) stamp(e *raftpb.Entry) uint64 {
	command, err := entry.DecodeCommand(e.GetData())
	if err != nil || e.GetType() != raftpb.EntryNormal || entry.HistoryOf(e.GetTerm()) != s.history || command.TimeMs>>timeBits != 0 {
		return 0
	}
	return entry.Elections(e.GetTerm())<<timeBits | uint64(command.TimeMs)
}

// termOf returns the term of the series' history after so many elections.
func (s series) termOf(elections uint64) uint64 { return s.history.FirstTerm() - 1 + elections }

// CheckLog returns store.ErrParted if what was backed up under the claim has entries that the leader's log lacks.
func (l Leader) CheckLog(ctx context.Context, claim pack.Claim) error {
	claimed := series{turn: max(claim.Turn, 1), history: claim.History}
	return l.checkShipped(ctx, func(o object) bool { return o.compare(claimed) == 0 && (o.file == "" || !o.onlyUpkeep()) }, nil)
}

// checkShipped returns store.ErrParted if an object that counts ends with an entry which the leader's log lacks.
// One that does not verify is passed over, unless checkUnsound is set and returns an error for it.
func (l Leader) checkShipped(ctx context.Context, counts func(object) bool, checkUnsound func(context.Context, object, error) error) error {
	r := Reader{archive: l.Archive}
	if err := r.list(ctx); err != nil {
		return err
	}
	if l.Confirm() != nil { // Otherwise it has now applied all that its own ledger had shipped.
		return store.ErrBehind
	}
	shipped := r.listed.where(func(o object) bool { return counts(o) && o.kind != kindRows && o.last > 0 })
	slices.SortFunc(shipped, func(a, b object) int { return cmp.Compare(b.last, a.last) })
	for _, o := range shipped {
		fits, err := l.fits(o)
		switch {
		case err != nil:
			return err
		case fits && o.stamped(): // Logs that share a command share all before it.
			return nil
		case fits:
			continue
		}
		switch _, err := readSigned(ctx, l.Archive, l.signers(), o); {
		case err == nil:
			return store.ErrParted
		case !errors.Is(err, errUnsound): // A name alone proves nothing.
			return err
		case checkUnsound != nil:
			if err := checkUnsound(ctx, o, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkNotLater returns store.ErrParted if an object that failed to verify may be this ledger's own. Disks from before a rotation
// do not know the next authority. A later history may be another cluster's, which only the holder can show.
func (l Leader) checkNotLater(ctx context.Context, o object, failure error) error {
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](failure); !unknown {
		return nil
	} else if o.history == entry.HistoryOf(l.Term) {
		return store.ErrParted
	}
	holder, err := pack.ReadHolder(ctx, l.Archive)
	if err != nil && !errors.Is(err, pack.ErrDamagedHolder) {
		return err
	}
	if founding, err := l.Store.Term(1); err != nil || holder.Founding != 0 && holder.Founding != founding {
		return err
	}
	return store.ErrParted
}

func (o object) stamped() bool { return o.kind == kindPiece && o.rev != 0 }

// mark names a stamped piece's last entry.
func (o object) mark() entry.Mark {
	last := entry.Position{Term: o.termOf(o.rev >> timeBits), Index: o.last}
	return entry.Mark{Position: last, TimeMs: int64(o.rev & (1<<timeBits - 1))}
}

// fits reports whether the leader's log has an object's last entry, as far as its name tells.
func (l Leader) fits(o object) (bool, error) {
	if o.last > l.Store.Applied().Index {
		return false, nil
	}
	if o.stamped() {
		return l.Store.Honours(o.mark())
	}
	term, err := l.Store.Term(o.last)
	return term <= o.termOf(o.term), err
}
