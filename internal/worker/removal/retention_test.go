package removal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/steady"
	"regioncheck/internal/protocol/wire"
)

func TestNothingExpiresByDefaultTooSoonOrByOneClock(t *testing.T) {
	now := time.Date(2027, 3, 10, 15, 0, 0, 0, time.UTC)
	month := &catalog.Tenant{RetentionDays: 30, RetentionSet: now.Add(-day)}
	require.Equal(t, time.Date(2027, 2, 8, 0, 0, 0, 0, time.UTC), cutOff(month, time.Time{}, now))
	require.Zero(t, cutOff(month, time.Time{}, now.Add(-time.Second)), "the period is less than a day old")
	require.Zero(t, cutOff(month, now.Add(-time.Hour), now), "the ledger has just been restored")
	require.Zero(t, cutOff(&catalog.Tenant{}, time.Time{}, now.AddDate(10, 0, 0)))

	early, late := time.Now().Add(-day).UnixMilli(), time.Now().AddDate(10, 0, 0).UnixMilli()
	for _, clocks := range [][2]int64{{late, early}, {early, late}, {late, late}} {
		got, err := (&Service{Ledger: stopped{nowMs: clocks[0]}, DateMs: func() int64 { return clocks[1] }}).now()
		require.NoError(t, err)
		require.WithinDuration(t, time.UnixMilli(min(clocks[0], clocks[1], time.Now().UnixMilli())), got, time.Minute)
	}
}

type stopped struct {
	Ledger
	nowMs int64
}

func (s stopped) NowMs() int64 { return s.nowMs }

func TestNothingExpiresUntilTheVerifiersConfirmTheDate(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	require.NoError(t, r.service.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, "north", catalog.Tenant{RetentionDays: 30})
		return nil
	}))
	done := map[string]time.Time{}
	r.undated.Store(true)
	r.service.expireAll(t.Context(), done)
	require.Empty(t, done)
	r.undated.Store(false)
	r.service.expireAll(t.Context(), done)
	require.Contains(t, done, "north")
}

func TestAPeriodThatALateListBringsHasItsDayOfGrace(t *testing.T) {
	t.Parallel()
	store := catalogtest.New()
	r := newRigOn(t, ledgertest.Start(t, 1).Client(), store)
	change := func(edit func(*catalog.Tx)) {
		require.NoError(t, r.service.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			edit(tx)
			return nil
		}))
	}
	expires := func() bool {
		_, err := r.service.Catalog.Sync(t.Context())
		require.NoError(t, err)
		done := map[string]time.Time{}
		r.service.expireAll(t.Context(), done)
		return len(done) > 0
	}
	store.Lose(t, func() {
		change(func(tx *catalog.Tx) {
			tx.Describe("set a period")
			catalog.Tenants.Put(tx, "north", catalog.Tenant{RetentionDays: 1})
			catalog.Retentions.List(tx, catalog.Retention{Tenant: "north", Days: 1}, "set a period")
		})
	})()
	require.False(t, expires(), "no coordinator has yet noted when it came")
	require.NoError(t, catalog.Retentions.Run(t.Context(), r.service.Catalog, func(*catalog.Tx, catalog.Retention) error { return nil }))
	for age, want := range map[time.Duration]bool{day - time.Hour: false, day + time.Hour: true} {
		change(func(tx *catalog.Tx) { catalog.RetentionsRedone.Put(tx, "north", time.Now().Add(-age)) })
		require.Equal(t, want, expires())
	}
}

func dueAt(before time.Time) func(*catalog.Snapshot) time.Time {
	return func(*catalog.Snapshot) time.Time { return before }
}

// interrupted runs meanwhile during each read of the head.
type interrupted struct {
	Ledger
	meanwhile func()
}

func (i interrupted) Head(ctx context.Context, tenant string) (ledger.Head, error) {
	i.meanwhile()
	return i.Ledger.Head(ctx, tenant)
}

func TestANewPeriodOrDayOfGraceStopsAnExpiryUnderWay(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	saved := time.UnixMilli(r.save(t, "alice").TimeMs)
	change := func(edit func(*catalog.Tx)) {
		require.NoError(t, r.service.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			edit(tx)
			return nil
		}))
	}
	change(func(tx *catalog.Tx) { catalog.Tenants.Put(tx, "north", catalog.Tenant{RetentionDays: 1}) })
	now := saved.Add(5 * day)
	due := func(in *catalog.Snapshot) time.Time { return cutOffIn(in, "north", now) }
	for _, edit := range []func(*catalog.Tx){
		func(tx *catalog.Tx) { catalog.Tenants.Put(tx, "north", catalog.Tenant{RetentionDays: 2}) },
		func(tx *catalog.Tx) { catalog.RetentionsRedone.Put(tx, "north", now) },
	} {
		r.service.Ledger = interrupted{r, func() { change(edit) }}
		require.ErrorIs(t, r.service.expire(t.Context(), "north", due), errNotDue)
		require.Equal(t, 1, r.whole(t, "alice"))
	}

	r.service.Ledger, now = r, now.Add(day)
	require.NoError(t, r.service.expire(t.Context(), "north", due))
	require.Zero(t, r.whole(t, "alice"))
}

func TestAVerdictThatWasDatedEarlyIsKeptForItsWholePeriod(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	dated := time.UnixMilli(r.save(t, "alice").TimeMs)
	require.NoError(t, r.service.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { // as 0.7.0 did
		catalog.MisdatedDays.Put(tx, dated.UTC().Format(time.DateOnly), catalog.MisdatedDay{Day: dated.UTC().Truncate(day), SavedBy: dated.Add(4000 * day)})
		return nil
	}))
	whole := func(after time.Duration) int {
		require.NoError(t, r.service.expire(t.Context(), "north", dueAt(dated.Add(after))))
		return r.whole(t, "alice")
	}
	require.Equal(t, 1, whole(50*day))
	erasure, err := r.service.cover(t.Context(), "north", "alice", 2, dated.Add(40*day), new(count))
	require.NoError(t, err)
	require.Zero(t, erasure.UpTo, "a least age keeps it too")

	require.NoError(t, r.service.Catalog.SettleDates(t.Context(), dated.Add(40*day)))
	require.Equal(t, []int{1, 0}, []int{whole(39 * day), whole(41 * day)})
}

func TestVerdictsThatAreSetAsideExpireThoughNoOtherDoes(t *testing.T) {
	t.Parallel()
	r, savedAt := newRig(t), time.Now().Add(-10*day)
	aside, err := entry.SetAsideOf(&ledger.Proposal{Tenant: "north", Subject: "alice"}, savedAt.UnixMilli())
	require.NoError(t, err)
	_, err = r.Txn(t.Context(), ledger.Txn{Put: []ledger.KV{aside}})
	require.NoError(t, err)
	for days, left := range []int{1, 0} {
		require.NoError(t, r.service.expire(t.Context(), "north", dueAt(savedAt.AddDate(0, 0, days))))
		rows, err := r.Scan(t.Context(), ledger.Range{From: aside.Key, To: aside.Key + ledger.LastKey})
		require.NoError(t, err)
		require.Len(t, rows.Entries, left)
	}
}

func TestALeastAgeCountsTheSetAsideVerdictsThatItKeeps(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for n, age := range []time.Duration{day, 10 * day} {
		aside, err := entry.SetAsideOf(&ledger.Proposal{ID: wire.ChallengeID{byte(n)}, Tenant: "north", Subject: "alice"}, time.Now().Add(-age).UnixMilli())
		require.NoError(t, err)
		_, err = r.Txn(t.Context(), ledger.Txn{Put: []ledger.KV{aside}})
		require.NoError(t, err)
	}
	erasure, err := r.service.cover(t.Context(), "north", "alice", 5, time.Now(), new(count))
	require.NoError(t, err)
	require.EqualValues(t, 1, erasure.Kept)
}

func TestOnlyTheTenantsVerdictsFromBeforeTheCutOffExpire(t *testing.T) {
	c := ledgertest.Start(t, 1).Client()
	s, tenant := &Service{Ledger: c, Catalog: catalog.New(c)}, catalog.Tenant{RetentionDays: 30}
	require.NoError(t, s.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.Tenants.Put(tx, "north", tenant)
		return nil
	}))
	var saved []ledger.Saved
	for n, name := range []string{"south", "north", "north", "north"} {
		time.Sleep(5 * time.Millisecond)
		now := ledgertest.Now(c)
		v, err := c.Save(t.Context(), ledger.Proposal{ID: wire.ChallengeID{0xff, byte(n)}, Tenant: name, Epoch: now.Epoch, ExpiresMs: now.Ms + 600_000})
		require.NoError(t, err)
		saved = append(saved, v)
	}
	expire := func(before time.Time) (kept []int) {
		require.NoError(t, s.expire(t.Context(), "north", dueAt(before)))
		for n, v := range saved {
			_, found, err := c.Find(t.Context(), v.ID)
			if require.NoError(t, err); found {
				kept = append(kept, n)
			}
		}
		return kept
	}
	require.Equal(t, []int{0, 1, 2, 3}, expire(time.Now().Add(-day)))
	require.Equal(t, []int{0, 3}, expire(time.UnixMilli(saved[3].TimeMs)))
	head, err := c.Head(t.Context(), "north")
	require.NoError(t, err)
	require.Equal(t, []any{saved[2].Seq, saved[2].Chain}, []any{head.Expired, head.ExpiredChain})
	require.Equal(t, []int{0}, expire(time.Now().Add(2*day)))
}

// datedLog is a ledger whose verdicts have the given dates, which may go back.
type datedLog struct {
	Ledger
	dates []time.Time
}

func (l datedLog) Read(_ context.Context, q ledger.Query) (ledger.Page, error) {
	for seq := q.After + 1; seq <= uint64(len(l.dates)); seq++ {
		if ms := l.dates[seq-1].UnixMilli(); ms >= q.FromMs && (q.ToMs == 0 || ms < q.ToMs) {
			return ledger.Page{Saved: []ledger.Saved{{Seq: seq}}}, nil
		}
	}
	return ledger.Page{}, nil
}

func (datedLog) Latest(_ context.Context, q ledger.Query) (ledger.Page, error) {
	return ledger.Page{Saved: []ledger.Saved{{Seq: q.After - 1}}}, nil
}

func TestADateInTheFutureHoldsBackNoOldVerdictAfterIt(t *testing.T) {
	t.Parallel()
	c, now := ledgertest.Start(t, 1).Client(), time.Now()
	expired := func(days ...int) uint64 {
		log := datedLog{Ledger: c}
		for _, n := range days {
			log.dates = append(log.dates, now.AddDate(0, 0, n))
		}
		b, err := (&Service{Ledger: log, Catalog: catalog.New(c)}).boundAt(t.Context(), "north", ledger.Head{Seq: uint64(len(days))}, 2*day, now.Add(-2*day))
		require.NoError(t, err)
		return b.last.Seq
	}
	require.EqualValues(t, 3, expired(-9, 100, -5, -1))
	require.EqualValues(t, 5, expired(100, -9, 100, 100, -5, 100, 0))
	require.EqualValues(t, 1, expired(-9, 100), "nothing shows its age")
	require.EqualValues(t, 1, expired(-9, 100, -1, -5))
	require.EqualValues(t, 1, expired(-9, -1, -40), "clocks may have been behind for the last")
}

func TestADateALittleAheadHoldsBackNoVerdictOnceItsAgeHasBeenMeasured(t *testing.T) {
	t.Parallel()
	now := time.Now()
	ago := func(days int) time.Time { return now.AddDate(0, 0, -days) }
	// Four days ago the clocks were three days ahead for one verdict, and were then put right.
	log := datedLog{Ledger: stopped{nowMs: now.UnixMilli()}, dates: []time.Time{ago(1), ago(4), ago(0)}}
	putRight := steady.Between(2, ago(1).UnixMilli(), true, ago(4).UnixMilli())
	putRight.Heads = map[string]uint64{"north": 1}
	expired := func(steps ...steady.Step) uint64 {
		store := catalogtest.New()
		for _, step := range steps {
			store.RecordStep(t, step)
		}
		b, err := (&Service{Ledger: log, Catalog: catalog.New(store)}).boundAt(t.Context(), "north", ledger.Head{Seq: 3}, 2*day, ago(2))
		require.NoError(t, err)
		return b.last.Seq
	}
	require.EqualValues(t, 2, expired(putRight))
	require.Zero(t, expired(putRight, steady.Between(3, ago(4).UnixMilli(), true, ago(1).UnixMilli())), "the clocks only leapt again")
	require.Zero(t, expired(putRight, steady.Between(3, ago(4).UnixMilli(), false, ago(1).UnixMilli())), "nobody measured three of the days")
}

func TestNothingExpiresEarlyWhenEveryClockIsAhead(t *testing.T) {
	t.Parallel()
	on := func(days int) time.Time { return time.Date(2027, 1, days, 12, 0, 0, 0, time.UTC) }
	step := func(from, to int, measured bool) steady.Step {
		return steady.Between(uint64(to), on(from).UnixMilli(), measured, on(to).UnixMilli())
	}
	// A period of 30 days is set on the day set. Verdicts from before the day want have expired on the day today.
	for name, c := range map[string]struct {
		set, today, want int
		steps            []steady.Step
	}{
		"no step":                   {1, 50, 20, nil},
		"the clocks leap":           {1, 400, 20, []steady.Step{step(50, 400, true)}},
		"all start on wrong clocks": {1, 400, 20, []steady.Step{step(50, 400, false)}},
		"twice":                     {1, 405, 25, []steady.Step{step(50, 60, false), step(65, 405, true)}},
		"they are put right":        {1, 52, 22, []steady.Step{step(50, 400, true), step(401, 51, true)}},
		"a period has passed since": {1, 431, 401, []steady.Step{step(50, 400, false)}},
		"it is set after a leap":    {401, 403, 23, []steady.Step{step(50, 400, true)}},
		"it is set after a stop":    {401, 403, 23, []steady.Step{step(50, 400, false)}},
	} {
		store := catalogtest.New()
		for _, step := range c.steps {
			store.RecordStep(t, step)
		}
		tenants := catalog.New(store)
		_, err := tenants.Sync(t.Context())
		require.NoError(t, err)
		require.NoError(t, tenants.Update(t.Context(), func(tx *catalog.Tx) error {
			catalog.Tenants.Put(tx, "north", catalog.Tenant{RetentionDays: 30, RetentionSet: on(c.set)})
			return nil
		}))
		require.Equal(t, on(c.want).Truncate(day), cutOffIn(tenants.Snapshot(), "north", on(c.today)), name)
	}
}

func TestNoVerdictExpiresBeforeItIsCounted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	saved := r.save(t, "alice")
	due := dueAt(time.UnixMilli(saved.TimeMs).Add(5 * day))
	r.service.Count = func(_ context.Context, _ string, upTo uint64) error {
		require.Equal(t, saved.Seq, upTo)
		return context.DeadlineExceeded
	}
	require.ErrorIs(t, r.service.expire(t.Context(), "north", due), context.DeadlineExceeded)
	head, err := r.service.Ledger.Head(t.Context(), "north")
	require.NoError(t, err)
	require.Zero(t, head.Expired)
}
