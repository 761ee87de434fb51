package shipping

import (
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Even an idle ledger, and so an idle clone, commits upkeep: the time, epochs, and entries of the catalog that no recovery needs.
// A piece either is all upkeep or ends with something else. So a log that lacks the end of any other piece has truly lost something.

func isUpkeep(e *raftpb.Entry) bool {
	if e.GetType() != raftpb.EntryNormal {
		return false
	}
	command, err := entry.DecodeCommand(e.GetData())
	switch {
	case err != nil:
		return len(e.GetData()) == 0
	case command.Kind == entry.KindTxn:
		txn, _, err := entry.DecodeTxn(command.Payload)
		return err == nil && !txn.Lists() && !txn.Requested()
	}
	return command.Kind == entry.KindEpoch || command.Kind.Saves() && len(command.Payload) == 0
}

// firstPiece returns those of the entries that make one, and whether they are upkeep.
func firstPiece(entries []*raftpb.Entry) (_ []*raftpb.Entry, upkeep bool) {
	for end := len(entries); end > 0; end-- {
		if !isUpkeep(entries[end-1]) {
			return entries[:end], false
		}
	}
	return entries, true
}

// upkeepBytes is the most that the name of a piece of upkeep gives as its size: that of so many empty commands.
func (o object) upkeepBytes() uint64 { return (o.last - o.after) * (perEntry + entry.HeaderSize) }

// namedBytes returns a size that says whether the piece is upkeep. A large one keeps its size, or it would be merged again and again.
func (o object) namedBytes(upkeep bool) uint64 {
	if upkeep && o.bytes < pieceBytes/2 {
		return min(o.bytes, o.upkeepBytes())
	}
	return max(o.bytes, o.upkeepBytes()+1)
}

func (o object) onlyUpkeep() bool { return o.kind == kindPiece && o.bytes <= o.upkeepBytes() }
