package watch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

// fill gives most stored fields a random value.
func fill(rng *rand.Rand, v reflect.Value) {
	if rng.IntN(8) == 0 {
		return
	}
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[netip.Addr]():
		v.Set(reflect.ValueOf(netip.MustParseAddr([]string{"192.0.2.1", "2001:db8::1"}[rng.IntN(2)])))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).Tag.Get("json") != "-" {
				fill(rng, v.Field(i))
			}
		}
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fill(rng, v.Index(i))
		}
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(rng, v.Elem())
	case kind == reflect.String:
		v.SetString(fmt.Sprint(rng.Int()))
	case kind == reflect.Bool:
		v.SetBool(rng.IntN(2) == 0)
	case v.CanInt():
		v.SetInt(int64(rng.Uint64()) >> rng.IntN(64))
	case v.CanUint():
		v.SetUint(rng.Uint64())
	default:
		v.SetFloat(rng.NormFloat64())
	}
}

func requireSurvives[T any, V compact.Value[T]](t *testing.T, rng *rand.Rand) {
	t.Helper()
	value, again := V(new(T)), V(new(T))
	fill(rng, reflect.ValueOf(value).Elem())
	fill(rng, reflect.ValueOf(again).Elem())
	record := compact.Encode(value)
	require.NoError(t, compact.Decode(record, again))
	require.Equal(t, value, again)
	if cut := record[:rng.IntN(len(record))]; compact.Decode(cut, again) == nil { // It has lost exactly its tail.
		require.Equal(t, cut, compact.Encode(again))
	}
}

func TestARecordHasEveryStoredField(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		requireSurvives[state.Server](t, rng)
		requireSurvives[account](t, rng)
	}
}

// enrolCustomers gives every two servers a customer, and every third server a second label.
func (r *rig) enrolCustomers(count int) {
	list := listOf(count, 0)
	for i := range list {
		list[i].Key, list[i].Labels = r.key(list[i].Name).Public().String(), []string{fmt.Sprint("customer-", i/2)}
		if i%3 == 0 {
			list[i].Labels = append(list[i].Labels, "premium")
		}
	}
	_, err := r.tenant.Enrol(r.t.Context(), list)
	require.NoError(r.t, err)
	require.NoError(r.t, r.uptimeRecorder.tick(r.t.Context()))
}

// partReads is a ledger that counts the parts that are read.
type partReads struct {
	*catalogtest.Store
	count atomic.Int64
}

func (p *partReads) Scan(ctx context.Context, keys ledger.Range) (ledger.Rows, error) {
	rows, err := p.Store.Scan(ctx, keys)
	if strings.HasPrefix(keys.From, "fleetpart/") {
		p.count.Add(int64(len(rows.Entries)))
	}
	return rows, err
}

func TestAStatementOfALargeFleetReadsOnlyItsLabelsParts(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrolCustomers(60)
	r.check("s7", casper)
	r.skip(25 * time.Hour)
	whole := facts(t, r.Service, "", fromMs, r.NowMs())
	require.Len(t, whole.Servers, 60)

	other, reads := r.coordinator(), &partReads{Store: r.store}
	other.Catalog, other.largeFleet = catalog.New(reads), 10
	require.NoError(t, other.Catalog.Load(t.Context()))
	saved := len(r.store.Saved)
	own := facts(t, other, "customer-3", fromMs, r.NowMs())
	assert.LessOrEqual(t, reads.count.Load(), int64(6), "of each day, one of the index and two of accounts")
	assert.Len(t, r.store.Saved, saved)
	assert.Len(t, own.Servers, 2)
	assert.Equal(t, facts(t, r.Service, "customer-3", fromMs, r.NowMs()), own)
	assert.Len(t, facts(t, other, "premium", fromMs, fromMs+dayMs).Servers, 20)
	assert.Nil(t, facts(t, other, "nobody", fromMs, r.NowMs()))

	r.serve(interval)
	assert.Equal(t, instant(r.NowMs()), facts(t, other, "customer-3", fromMs, r.NowMs()).To, "an older store is not taken for the present")
}

func (r *rig) partIDs() (ids []string) {
	require.NoError(r.t, storedParts.Each(r.t.Context(), r.Catalog, "", ledger.LastKey, func(id string, _ *catalog.Raw) { ids = append(ids, id) }))
	return ids
}

func TestAStoreThatIsCutShortLeavesTheLastWholeAndNothingBehind(t *testing.T) {
	for steps, done := 0, false; !done; steps += 3 {
		r := newRig(t)
		fromMs := r.NowMs()
		r.claimLasts = 0
		r.enrolCustomers(4)
		r.check("s1", casper)
		r.serve(interval)
		earlier := facts(t, r.Service, "", fromMs, r.NowMs())
		parts := len(r.partIDs())
		r.check("s2", casper)
		r.serve(interval)

		crashing := r.coordinator()
		crashing.Catalog, crashing.partRecords, crashing.stepBytes = catalog.New(&breaking{r.store, steps}), 1, 1
		done = crashing.storeNow(t.Context(), cobalt) == nil
		require.False(t, done && steps < 9, "it takes many steps")

		assert.Equal(t, []string{"outside", "outside"}, []string{r.state("s1"), r.state("s2")})
		requireContinues(t, earlier, facts(t, r.Service, "", fromMs, r.NowMs()))
		assert.Len(t, r.partIDs(), parts)
		assert.Zero(t, claims.RevisionOf(r.Catalog.Snapshot(), cobalt))
	}
}

// pausing is a ledger that has something else happen before one of its changes.
type pausing struct {
	*catalogtest.Store
	left      int
	meanwhile func()
}

func (p *pausing) Txn(ctx context.Context, txn ledger.Txn) (uint64, error) {
	if p.left--; p.left == 0 {
		p.meanwhile()
	}
	return p.Store.Txn(ctx, txn)
}

func TestAStoreThatWasPausedWritesNothingOverTheOneThatTookOver(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.claimLasts = 0
	r.enrolCustomers(6)
	r.check("s1", casper)
	r.skip(25 * time.Hour)
	var signed *api.Statement
	paused := r.coordinator()
	paused.stepBytes = 1
	paused.Catalog = catalog.New(&pausing{r.store, 3, func() { signed = facts(t, r.Service, "", fromMs, fromMs+dayMs) }})
	require.NoError(t, paused.storeNow(t.Context(), cobalt))
	require.NotNil(t, signed)
	assert.Equal(t, signed, facts(t, r.coordinator(), "", fromMs, fromMs+dayMs))
	assert.Equal(t, "outside", r.state("s1"))
}

func TestNothingIsSaidFromAProgressOrADayThatLacksAPart(t *testing.T) {
	for _, lost := range []string{"/memories/", "2027-01-01/accounts/"} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrolCustomers(6)
		r.skip(25 * time.Hour)
		require.NoError(t, r.storeNow(t.Context(), cobalt))
		ids := r.partIDs()
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			storedParts.Delete(tx, ids[slices.IndexFunc(ids, func(id string) bool { return strings.Contains(id, lost) })])
			return nil
		}))
		_, err := r.coordinator().statement(t.Context(), cobalt, "", fromMs, fromMs+dayMs)
		assert.ErrorIs(t, err, errLostPart)
	}
}
