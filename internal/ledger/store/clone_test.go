package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

func TestAPackThatACloneArchivedRedactedReplacesNoWholeFile(t *testing.T) {
	l := newIndexed(t)
	l.fill(1)
	l.commit(saves(l.Applied().TimeMs + 10))
	l.pack(t)
	info := l.Snapshot().Packs[0]
	whole, err := disklog.ReadFile(l.opts.FS, l.packs.Path(&info))
	require.NoError(t, err)
	l.archive.Objects.Store(info.Name(), without(t, "bettor 0.", info, whole))
	require.NoError(t, l.settle())
	page, err := l.Read(entry.Query{Tenant: "north", Subject: "bettor 0.", Limit: 10})
	require.NoError(t, err)
	require.Len(t, page.Saved, 2)
}
