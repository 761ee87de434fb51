package watch

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/worker/removal"
)

func TestAnErasureDoesNotWriteTheNameOfASubjectThatWasNoServer(t *testing.T) {
	store := catalogtest.New()
	s := New(Config{Catalog: catalog.New(store)})
	require.NoError(t, s.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, "northline", catalog.Tenant{})
		return s.Forget(t.Context(), tx, "northline", "alice")
	}))
	require.Len(t, store.Saved, 1)
	require.NotContains(t, fmt.Sprint(store.Saved), "alice")
}

// interrupted is a ledger that lets something happen before a read of verdicts.
type interrupted struct {
	*rig
	before func()
}

func (l *interrupted) Read(ctx context.Context, q ledger.Query) (ledger.Page, error) {
	if q.Limit == 0 && l.before != nil {
		l.before()
		l.before = nil
	}
	return l.rig.Read(ctx, q)
}

func TestAServerThatIsErasedAtOnceKeepsItsLastIncident(t *testing.T) {
	for name, c := range map[string]struct {
		duringARead bool
		wait        time.Duration
	}{
		"before another coordinator reads": {},
		"while it reads":                   {duringARead: true},
		"while it ends the day":            {duringARead: true, wait: 24 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			fromMs := r.NowMs()
			behind, itsLedger := r.coordinator(), &interrupted{rig: r}
			behind.Ledger = itsLedger
			r.enrol("moved")
			r.check("moved", honest)
			require.NoError(t, behind.keepUp(t.Context(), cobalt))
			r.serve(interval / 2)
			r.check("moved", casper)
			r.serve(interval / 4)
			_, err := r.tenant.RemoveServers(t.Context(), []string{"moved"})
			require.NoError(t, err)
			r.skip(c.wait)
			erase := func() {
				require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "moved") }))
				for i, saved := range r.saved {
					r.saved[i].Body = redaction.Of(saved.Body).Encode()
				}
			}
			if c.duringARead {
				itsLedger.before = erase
			} else {
				erase()
			}

			first, err := behind.statement(t.Context(), cobalt, "", fromMs, r.NowMs())
			require.NoError(t, err)
			for _, statement := range []*api.Statement{first, r.stated("", fromMs)} {
				assert.Equal(t, map[api.ServerState]int64{api.StateConfirmed: 30_000, api.StateOutside: 15_000}, statement.StateMs)
				require.Len(t, statement.Incidents, 1)
				assert.Equal(t, api.ErasedServer, statement.Incidents[0].Server)
			}
		})
	}
}

func TestAServerIsWatchedUntilItsLastEnrolmentEnds(t *testing.T) {
	r := newRig(t)
	watchedSince := func(subject string, ago time.Duration) (watched bool) {
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) (err error) {
			watched, err = r.WatchedSince(t.Context(), tx, cobalt, subject, time.UnixMilli(r.NowMs()).Add(-ago))
			return err
		}))
		return watched
	}
	r.enrol("gone")
	require.ErrorContains(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		_, err := r.WatchedSince(t.Context(), tx, cobalt, "gone", instant(r.NowMs()))
		return err
	}), "remove it")
	_, err := r.tenant.RemoveServers(t.Context(), []string{"gone"})
	require.NoError(t, err)
	r.skip(time.Hour)
	require.Equal(t, []bool{true, false, false}, []bool{watchedSince("gone", 2*time.Hour), watchedSince("gone", time.Minute), watchedSince("other", 2*time.Hour)})
}

func TestAStatementCitesNoVerdictThatAnErasureUnderALeastAgeTook(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("goes", "stays")
	r.check("goes", honest)
	r.check("stays", honest)
	r.serve(interval)
	erasure, err := (&ledger.Removal{ID: "1", Tenant: cobalt, Subject: entry.SubjectHash(cobalt, "goes"), UpTo: 2}).KV()
	require.NoError(t, err)
	_, err = r.store.Txn(t.Context(), ledger.Txn{Put: []ledger.KV{erasure}})
	require.NoError(t, err)
	rows := r.stated("", fromMs).Servers
	assert.Empty(t, rows[0].Challenge)
	assert.NotEmpty(t, rows[1].Challenge)
}

func TestTheEvidenceAgainstAnErasedServerIsNotKept(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"when the day ends":               func(*rig) {},
		"if the progress is stored first": func(r *rig) { require.NoError(r.t, r.storeNow(r.t.Context(), cobalt)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.enrol("erased", "removed")
			removed := serversOf(r.Catalog.Snapshot(), cobalt)["removed"]
			for _, name := range []string{"erased", "removed"} {
				r.check(name, casper)
				r.remove(name)
			}
			endDay := func() {
				r.skip(25 * time.Hour)
				require.NoError(t, r.followAll(t.Context()))
			}
			endDay()
			require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return r.Forget(t.Context(), tx, cobalt, "erased") }))
			meanwhile(r)
			endDay()

			assert.Equal(t, []string{removed.Stamp}, slices.Collect(maps.Keys(r.storedMemories())))
			r.enrol("erased", "removed")
			assert.Equal(t, []string{"removed"}, r.flags())
		})
	}
}

func TestChecksThatARestoreErasesAreNotSilence(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("erased", "stays")
	for range 10 {
		r.check("erased", honest)
		r.check("stays", honest)
		r.serve(interval)
	}
	erasures := &removal.Service{Ledger: removalClock{rig: r}, Catalog: r.Catalog, Forget: r.Forget, Erased: r.Erased}
	deliver := r.store.Lose(t, func() {
		r.remove("erased")
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			erasure := ledger.Removal{ID: "1", Tenant: cobalt, Subject: entry.SubjectHash(cobalt, "erased"), UpTo: 20, AtMs: r.NowMs()}
			catalog.Redo[ledger.Removal]("erasedserver").List(tx, erasure, "erased a server")
			watchers.Put(tx, cobalt, struct{}{})
			return nil
		}))
	})
	for i := 0; i < len(r.saved); i += 2 {
		r.saved[i].Body = redaction.Of(r.saved[i].Body).Encode()
	}
	deliver()

	before := r.stated("", fromMs)
	require.Len(t, r.Catalog.Snapshot().ToRedo(), 2)
	assert.Equal(t, []string{"not enrolled", "confirmed"}, []string{r.state("erased"), r.state("stays")})
	require.NoError(t, r.Redo(t.Context()))
	require.NoError(t, erasures.Redo(t.Context()))
	require.Empty(t, r.Catalog.Snapshot().ToRedo())
	for _, statement := range []*api.Statement{before, r.stated("", fromMs)} {
		assert.Empty(t, statement.Incidents)
		assert.Equal(t, map[api.ServerState]int64{api.StateConfirmed: 600_000}, statement.StateMs)
	}
}

// removalClock is a ledger that only tells the time.
type removalClock struct {
	removal.Ledger
	rig *rig
}

func (c removalClock) NowMs() int64 { return c.rig.NowMs() }
