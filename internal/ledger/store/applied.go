package store

import (
	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/wire"
)

// Applied is the state of the ledger after some entry.
type Applied struct {
	Index uint64
	// Version is the cluster version, by whose rules the next entry is applied.
	Version version.Cluster
	// History is that entry's.
	History entry.History
	// Epoch is what TimeMs is counted in, or 0 before the first and at the start of a history.
	Epoch uint64
	// TimeMs is the ledger's time. It never decreases within an epoch.
	TimeMs   int64
	Verdicts uint64
	// Rev is the catalog's revision.
	Rev        uint64
	Membership entry.Membership
	// Restoring is set from an entry of KindRestore to the next command, whose time becomes fenceMs.
	Restoring bool
	// fenceMs does for such a restore what a history and an epoch do for a later one.
	fenceMs int64
	// numberedFrom is below every sequence number since they last jumped, and jumpDue says that they must at the next verdict.
	numberedFrom uint64
	jumpDue      bool
	// revokedRev is the revision of entry.LastRevocationKey. It is not encoded, since the catalog has it.
	revokedRev uint64
	// judgedFrom is the value of entry.JudgedFromKey, and likewise not encoded.
	judgedFrom uint64

	logBytes uint64
	at       disklog.Place
}

// The layouts of the encoding. Each adds fields to the one before.
const (
	appliedFirst     = 1
	appliedWithEpoch = 2
	// appliedWithVersion is written from cluster version 2 on.
	appliedWithVersion = 3
)

func (a *Applied) encode() []byte { return a.append(nil) }

func (a *Applied) append(b []byte) []byte {
	layout := byte(appliedWithEpoch)
	if a.Version >= version.V2 {
		layout = appliedWithVersion
	}
	b = append(b, layout)
	for _, n := range []uint64{a.Index, uint64(a.TimeMs), a.Verdicts, a.Rev, uint64(a.fenceMs), a.logBytes} {
		b = appendNumber(b, n)
	}
	b = a.Membership.Append(appendPlace(codec.AppendBool(b, a.Restoring), a.at))
	b = appendNumber(appendNumber(b, a.Epoch), uint64(a.History))
	if layout >= appliedWithVersion {
		b = appendNumber(b, uint64(a.Version))
		b = codec.AppendBool(appendNumber(b, a.numberedFrom), a.jumpDue)
	}
	return b
}

func decodeApplied(b []byte) (Applied, error) {
	r := codec.NewReader(b)
	layout := r.Below(appliedWithVersion + 1)
	r.Require(layout >= appliedFirst)
	a := Applied{
		Version: version.V1,
		Index:   r.Uint64(), TimeMs: int64(r.Uint64()), Verdicts: r.Uint64(), Rev: r.Uint64(),
		fenceMs: int64(r.Uint64()), logBytes: r.Uint64(), Restoring: r.Bool(), at: readPlace(&r), Membership: entry.ReadMembership(&r),
	}
	if layout >= appliedWithEpoch {
		a.Epoch, a.History = r.Uint64(), entry.History(r.Uint64())
	}
	if layout >= appliedWithVersion {
		a.Version = version.Cluster(r.Uint64())
		a.numberedFrom, a.jumpDue = r.Uint64(), r.Bool()
	}
	return a, r.Close()
}

// floor is below every sequence number and revision given since the last restore or force,
// and above all that were given before.
func (a *Applied) floor() uint64 { return max(a.History.Floor(), uint64(a.fenceMs)*1000) }

// enter takes the history of the next entry. One that replaces another may have lost verdicts and
// changes, so it expires every open challenge, and makes every copy of the catalog out of date.
// Unconfirmed entries come first, and keep the old revisions, which their conditions name.
func (a *Applied) enter(history entry.History, unconfirmed bool) {
	if history.Replaces(a.History) {
		a.Epoch = 0
	}
	if a.History = history; !unconfirmed {
		a.Rev = max(a.Rev, history.Floor())
	}
}

// Expired reports whether a proposal of this epoch can no longer become a first verdict.
func (a *Applied) Expired(p *entry.Proposal) bool { return a.expired(p.ID, p.ExpiresMs) }

func (a *Applied) expired(id wire.ChallengeID, expiresMs int64) bool {
	return expiresMs < a.TimeMs || a.Epoch == 0 && id.IssuedMs() < a.fenceMs
}
