package watch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

func TestVerdictsThatAreFoldedTogetherKeepTheirPlaceAmongEditsAndDays(t *testing.T) {
	r := newRig(t)
	r.nowMs.Add(dayMs - 100_000)
	fromMs, names := midnightBefore(r.NowMs()), []string{"a", "b", "c", "d", "e", "f"}
	r.enrol(names...)
	behind := r.coordinator()
	for n := range 48 {
		r.serve(5 * time.Second)
		r.check(names[n%len(names)], []attempt{honest, honest, {stretch: 6}, honest, casper, honest, honest}[n%7])
		if n == 11 { // Its next check is the next verdict.
			require.NoError(t, r.relabel("a", 0, "acme"))
		}
	}
	together, err := behind.statement(t.Context(), cobalt, "", fromMs, r.NowMs())
	require.NoError(t, err)
	checks := map[string]int{}
	for _, row := range together.Servers {
		checks[row.Name] += row.Checks
	}
	assert.Equal(t, map[string]int{"a": 8, "b": 8, "c": 8, "d": 8, "e": 8, "f": 8}, checks)
	firstDay, err := behind.statement(t.Context(), cobalt, "", fromMs, fromMs+dayMs)
	require.NoError(t, err)
	assert.Equal(t, 4, firstDay.Servers[0].Checks, "those before midnight")
	labelled, err := behind.statement(t.Context(), cobalt, "acme", fromMs, r.NowMs())
	require.NoError(t, err)
	assert.Equal(t, 6, labelled.Servers[0].Checks, "those after the edit")
}

func TestABatchThatFailsLosesNoVerdict(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.serve(5 * time.Second)
	require.Equal(t, "silent new", r.state("a"))
	require.Equal(t, api.Confirmed, r.check("a", honest))
	listings := map[string]catalog.Listing{}
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		for id, listing := range catalog.Listings.All(tx.Snapshot(), "") {
			listings[id] = *listing
			catalog.Listings.Delete(tx, id)
		}
		return nil
	}))
	_, err := r.status(t.Context(), cobalt)
	require.ErrorContains(t, err, "does not have the listing")
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		for id, listing := range listings {
			catalog.Listings.Put(tx, id, listing)
		}
		return nil
	}))
	assert.Equal(t, "confirmed", r.state("a"))
	assert.Equal(t, 1, r.stated("", fromMs).Servers[0].Checks)
}

func TestAFoldOfManyVerdictsEqualsOneOfEachInTurn(t *testing.T) {
	folded := func(s *Service) (all map[string]string) {
		require.NoError(t, s.follow(t.Context(), cobalt, func(f *fold, _ ledger.Head) error {
			all = map[string]string{"": fmt.Sprint(f.Seq, f.LatestMs, f.SettledMs)}
			for stamp, record := range f.Memories.Records() {
				all["memory "+stamp] = string(record)
			}
			for version, record := range f.Today.Accounts.Records() {
				all["account "+version] = string(record)
			}
			for _, use := range f.Today.Borders {
				all[fmt.Sprint(use)] = ""
			}
			return nil
		}))
		return all
	}
	for seed := range uint64(4) {
		r, rng := newRig(t), rand.New(rand.NewPCG(seed, 3))
		names := strings.Fields("a b c d e f g h")
		r.enrol(names...)
		for range 5 {
			for range 60 {
				if r.fail(time.Duration(rng.IntN(500)) * time.Millisecond); rng.IntN(5) == 0 {
					r.stir(rng)
				} else if rng.IntN(40) == 0 {
					r.drawUpTo(denver.Region, 41+rng.Float64()*4)
				} else {
					r.check(names[rng.IntN(len(names))], []attempt{honest, honest, honest, internet, internet, distant, casper}[rng.IntN(7)])
				}
				folded(r.Service)
			}
			require.Equal(t, folded(r.Service), folded(r.coordinator()), "seed %d", seed)
		}
	}
}
