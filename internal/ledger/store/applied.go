package store

import (
	"encoding/binary"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/wire"
)

// Applied is the state of the ledger after some entry.
type Applied struct {
	Index uint64
	// TimeMs is the ledger's time. It never decreases.
	TimeMs   int64
	Verdicts uint64
	// Rev is the catalog's revision.
	Rev  uint64
	Roll entry.Roll
	// Restoring is set from a restore to the next command, whose time becomes fenceMs.
	Restoring bool
	// fenceMs is when the ledger was last restored. Older challenges may have had
	// verdicts that the backup lacks, so they get none.
	fenceMs int64

	logBytes uint64
	at       disklog.Place
}

// indexVersion changes with the layout of any table. An index of another
// version is made again from the log.
const indexVersion = 1

func (a *Applied) encode() []byte {
	b := []byte{indexVersion}
	for _, n := range []uint64{a.Index, uint64(a.TimeMs), a.Verdicts, a.Rev, uint64(a.fenceMs), a.logBytes} {
		b = appendNumber(b, n)
	}
	return a.Roll.Append(appendPlace(codec.AppendBool(b, a.Restoring), a.at))
}

func decodeApplied(b []byte) (Applied, error) {
	r := codec.NewReader(b)
	r.Require(r.Below(256) == indexVersion)
	a := Applied{
		Index: r.Uint64(), TimeMs: int64(r.Uint64()), Verdicts: r.Uint64(), Rev: r.Uint64(),
		fenceMs: int64(r.Uint64()), logBytes: r.Uint64(), Restoring: r.Bool(), at: readPlace(&r), Roll: entry.ReadRoll(&r),
	}
	return a, r.Close()
}

// floor is below every sequence number and revision given since the last
// restore. Counting microseconds puts it above all that were given before,
// even by another restore of the same backup.
func (a *Applied) floor() uint64 { return uint64(a.fenceMs) * 1000 }

// Expired reports whether the proposal can no longer become a first verdict.
func (a *Applied) Expired(p *entry.Proposal) bool {
	return p.ExpiresMs < a.TimeMs || issuedMs(p.ID) < a.fenceMs
}

func issuedMs(id wire.ChallengeID) int64 { return int64(binary.BigEndian.Uint64(id[:]) >> 16) }
