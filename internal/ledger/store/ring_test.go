package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/wire"
)

// emptyRing leaves the index alone to answer, as when later verdicts have filled the ring.
func (f *fixture) emptyRing() { f.recent.ring = ring{} }

func (f *fixture) findAll(proposals []entry.Proposal) (all []entry.Saved) {
	for _, p := range proposals {
		saved, _, err := f.FindInLog(p.ID)
		require.NoError(f.t, err)
		all = append(all, saved)
	}
	return all
}

func TestTheRingAnswersAsTheIndexDoes(t *testing.T) {
	f := &fixture{t: t, Store: mustOpenSmall(t, vfs.NewMem(), nil)}
	defer f.Close()
	var proposals []entry.Proposal
	for n := range uint64(300) {
		p := proposal(1000, n, fmt.Sprint("subject ", n%4))
		p.Tenant = []string{"north", "south", "east"}[n%3]
		if proposals = append(proposals, p); n%10 == 9 {
			f.commit(saves(1000, proposals[n-9:]...))
		}
	}
	require.NoError(t, shrink(t.Context(), f.Store))
	f.removals.Add(
		entry.Removal{Rev: 1, Tenant: "north", UpTo: 100, AtMs: 1000, Subject: entry.SubjectHash("north", "subject 1")},
		entry.Removal{Rev: 2, Tenant: "south", UpTo: 100, AtMs: 1000},
	)
	remembered := f.findAll(proposals)
	require.Zero(t, remembered[2], "it is packed")
	require.True(t, redaction.Is(remembered[297].Body))
	require.Zero(t, remembered[298], "it has expired")
	require.Equal(t, proposals[299].Body, remembered[299].Body)
	f.emptyRing()
	require.Equal(t, f.findAll(proposals), remembered)
}

func TestARecentRepeatNeedsNoIterator(t *testing.T) {
	f := newFixture(t)
	p := proposal(1000, 1, "ann")
	f.commit(saves(1000, p))
	lookups := f.Lookups()
	defer lookups.Close()
	taken, err := lookups.Has(p.ID)
	require.NoError(t, err)
	_, found, err := lookups.FindInLog(p.ID)
	require.NoError(t, err)
	require.True(t, taken && found)
	require.Equal(t, f.Lookups(), lookups)
}

func TestTheRingShowsNoVerdictBeforeItsWholeEntry(t *testing.T) {
	f := newFixture(t)
	p, before := proposal(1000, 1, "ann"), f.Applied()
	f.commit(saves(1000, p))
	f.applied.Store(before)
	require.Zero(t, f.findAll([]entry.Proposal{p})[0])
}

func TestTheRingKeepsOnlyTheLastVerdicts(t *testing.T) {
	var r ring
	id := func(n uint64) wire.ChallengeID { return proposal(1000, n, "").ID }
	for n := range uint64(ringSize + 1) {
		require.True(t, n%ringSize == r.add(&ringRow{id(n), located{index: n + 1}})) //nolint:testifylint // Equal is slow.
	}
	for n, kept := range map[uint64]bool{0: false, 1: true, ringSize: true} {
		_, found := r.find(n%ringSize, id(n))
		require.Equal(t, kept, found, n)
	}
	r.dropOld(60_000)
	require.Equal(t, [ringSize / chunkSize]*[chunkSize]ringRow{r.chunks[0]}, r.chunks, "only the one that it is filling")
}
