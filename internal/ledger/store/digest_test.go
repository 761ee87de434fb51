package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestTheDigestIsTheSameAfterARestartAndFromASnapshot(t *testing.T) {
	for seed := range uint64(4) {
		p, disk := newPast(seed, 300), vfs.NewMem()
		whole := mustOpenSmall(t, vfs.NewMem(), nil)
		p.feed(t, whole, 300)
		for _, upTo := range []int{100, 200, 299} {
			s, err := openSmall(disk, nil)
			require.NoError(t, err)
			p.feed(t, s, upTo)
			require.NoError(t, shrink(t.Context(), s))
			require.NotZero(t, s.Snapshot().Index)
			require.False(t, whole.Contradicts(s.Digest()))
			s.index.damaged.Store(upTo == 200) // The next start makes the index from the snapshot.
			require.NoError(t, s.Close())
		}
		s := mustOpenSmall(t, disk, nil)
		p.feed(t, s, 300)
		require.Equal(t, whole.Digest(), s.Digest())
	}
}

func TestAnotherVerdictOrChangeContradictsEveryLaterDigest(t *testing.T) {
	change := func(id byte) entry.Command {
		txn := entry.Txn{Put: []entry.KV{{Key: "border", Value: []byte{id}}}}
		return entry.Command{Kind: entry.KindTxn, TimeMs: 1000, Payload: txn.Append(nil, entry.TxnID{id})}
	}
	for _, commands := range [][2]entry.Command{{saves(1000, proposal(900, 1, "ann")), saves(1000, proposal(900, 2, "bob"))}, {change(1), change(2)}} {
		ours, theirs := newFixture(t), newFixture(t)
		for i, f := range []*fixture{ours, theirs} {
			f.commit(commands[i])
			f.commit(saves(2000, proposal(1900, 3, "cy")))
		}
		ours.commit(saves(3000))
		require.True(t, ours.Contradicts(theirs.Digest()))
		require.False(t, theirs.Contradicts(ours.Digest()), "only the one that is further on can tell")
	}
}
