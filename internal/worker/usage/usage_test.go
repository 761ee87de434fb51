package usage

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/steady"
)

func noonMs(day uint64) int64 {
	return time.Date(2027, 1, int(day), 12, 0, 0, 0, time.UTC).UnixMilli()
}

// daily is a log with one verdict on each of the first nine days of 2027.
type daily struct {
	*Service
	t       *testing.T
	store   *catalogtest.Store
	expired uint64
	lost    map[uint64]bool
	// floor is the head's, and unused counts the numbers that no verdict had.
	floor, unused uint64
}

func withDaily(t *testing.T, test func(*daily)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		d := &daily{t: t, store: catalogtest.New()}
		d.Service = &Service{Ledger: d, Catalog: catalog.New(d.store)}
		test(d)
	})
}

func (d *daily) Head(context.Context, string) (ledger.Head, error) {
	return ledger.Head{Seq: 9, TimeMs: noonMs(20), Expired: d.expired, Floor: d.floor}, nil
}

func (d *daily) Read(_ context.Context, q ledger.Query) (ledger.Page, error) {
	switch seq := max(q.After, d.expired) + 1; {
	case seq > 9:
		return ledger.Page{Next: 9}, nil
	case d.lost[seq]:
		return ledger.Page{}, entry.ErrArchive
	default:
		return ledger.Page{Saved: []ledger.Saved{{Seq: seq, TimeMs: noonMs(seq)}}, Next: seq, More: seq < 9}, nil
	}
}

func (d *daily) Prove(_ context.Context, q ledger.ProofQuery) (proofs ledger.Proofs, _ error) {
	proofs.Frontier.Size = q.Frontier - d.unused
	return proofs, nil
}

func (d *daily) between(from, to string) *api.Usage {
	for {
		answer, err := d.usageIn(d.t.Context(), "north", period{from, to})
		require.NoError(d.t, err)
		if !answer.More {
			require.Equal(d.t, len(answer.Doubts) == 0, answer.Complete)
			return answer
		}
	}
}

func (d *daily) all() *api.Usage { return d.between("", ledger.LastKey) }

func TestUsageThatLacksExpiredVerdictsIsNotComplete(t *testing.T) {
	for _, unnoted := range []bool{false, true} {
		withDaily(t, func(d *daily) {
			t := d.t
			d.expired = 3
			if unnoted {
				require.NoError(t, d.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
					cursors.Put(tx, "north", 3)
					return nil
				}))
			}
			require.Equal(t, []api.UsageDoubt{{Cause: api.UsageExpired, LastDay: "2027-01-04"}}, d.all().Doubts)
			d.expired = 8
			require.True(t, d.between("2027-01-05", "2027-02-01").Complete)
		})
	}
}

func TestVerdictsThatAreCountedBeforeTheyExpireStayInTheUsage(t *testing.T) {
	withDaily(t, func(d *daily) {
		t := d.t
		require.NoError(t, d.CountUpTo(t.Context(), "north", 5))
		d.expired = 5
		require.True(t, d.all().Complete)
		require.EqualValues(t, 9, totalOf(d.all().Days))
	})
}

func TestUsageIsCountedPastAnUnreadablePackAndWholeOnceThatIsBack(t *testing.T) {
	withDaily(t, func(d *daily) {
		t := d.t
		d.lost = map[uint64]bool{4: true, 5: true}
		require.Equal(t, []api.UsageDoubt{{Cause: api.UsageUnreadable, FirstDay: "2027-01-03", LastDay: "2027-01-06"}}, d.all().Doubts)
		require.EqualValues(t, 7, totalOf(d.all().Days))
		require.True(t, d.between("", "2027-01-03").Complete)
		require.True(t, d.between("2027-01-07", "2027-02-01").Complete)
		delete(d.lost, 4)
		require.False(t, d.all().Complete)
		delete(d.lost, 5)
		require.True(t, d.all().Complete)
		require.EqualValues(t, 9, totalOf(d.all().Days))
	})
}

func TestUsageOfDaysThatWrongClocksDatedIsNotComplete(t *testing.T) {
	for _, measured := range []bool{true, false} {
		withDaily(t, func(d *daily) {
			t := d.t
			d.store.RecordStep(t, steady.Between(1, noonMs(2), measured, noonMs(3)))
			d.store.RecordStep(t, steady.Between(2, noonMs(7), true, noonMs(6)))
			d.store.RecordStep(t, steady.Between(3, noonMs(9), true, noonMs(9)+time.Hour.Milliseconds()))
			want := []api.UsageDoubt{{Cause: api.UsageMisdated, FirstDay: "2027-01-02", LastDay: "2027-01-07"}}
			require.Equal(t, want, d.between("2027-01-04", "2027-01-05").Doubts)
			require.True(t, d.between("2027-01-08", "2027-02-01").Complete)
		})
	}
}

func TestAJumpOfTheNumbersIsToldFromVerdictsThatWerePassedOver(t *testing.T) {
	for _, floor := range []uint64{0, 1 << 50} {
		for unused, complete := range map[uint64]bool{2: false, 3: true} {
			withDaily(t, func(d *daily) {
				d.expired, d.floor, d.unused = 3, floor, unused
				require.NoError(d.t, d.Catalog.Update(d.t.Context(), func(tx *catalog.Tx) error {
					cursors.Put(tx, "north", 3)
					return nil
				}))
				require.Equal(d.t, complete, d.all().Complete, "floor %d", floor)
			})
		}
	}
}
