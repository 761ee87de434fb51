package store

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

func TestALostPackHoldsUpNoOtherTenantsPurge(t *testing.T) {
	l := newIndexed(t)
	l.fill(2)
	require.NoError(t, l.settle())
	l.archive.Objects.Delete(l.Snapshot().Packs[0].Name())
	ofSouth := entry.Removal{ID: "south", Tenant: "south", Subject: entry.SubjectHash("south", "ann"), UpTo: 1, AtMs: l.Applied().TimeMs}
	kv, err := ofSouth.KV()
	require.NoError(t, errors.Join(err, l.txn(entry.Txn{Put: []entry.KV{kv}})))
	l.remove("bettor 0.", len(l.wagers))
	require.True(t, pack.Lost(l.settle()))
	purger := l.NewPurger(new(sync.Mutex), in(founding))
	require.True(t, pack.Lost(purger.Purge(t.Context())))
	require.Equal(t, 1, purger.Pending())
	require.Equal(t, []string{"north"}, purger.Partly().Except)
	require.Zero(t, purger.Purged())
}
