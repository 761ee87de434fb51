package entry

import "regioncheck/internal/base/codec"

// A Digest sums up a replica's state after a command: the end of each tenant's chain, and what became of each Txn.
// Replicas that have applied the same command have the same Sum, unless the ledger has forked.
type Digest struct {
	After Mark
	Sum   uint64
}

// Append appends the digest's encoding.
func (d Digest) Append(b []byte) []byte { return codec.AppendUvarints(d.After.Append(b), d.Sum) }

// ReadDigest reads what Append wrote.
func ReadDigest(r *codec.Reader) Digest { return Digest{After: ReadMark(r), Sum: r.Uvarint()} }
