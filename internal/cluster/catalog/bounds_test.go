package catalog

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/ledger"
)

var things = NewKind[string]("thing").Unlisted().WithQuota(Quota{What: "things", Each: 2, All: 3})

// circle returns a region that differs for each n.
func circle(t *testing.T, points int, radius float64, n int) *region.Region {
	t.Helper()
	var ring []string
	for i := range points + 1 {
		y, x := math.Sincos(2 * math.Pi * float64(i%points) / float64(points))
		ring = append(ring, fmt.Sprintf("[%f,%f]", float64(n)/100+radius*x, radius*y))
	}
	r, err := region.Parse([]byte(`{"type":"Polygon","coordinates":[[`+strings.Join(ring, ",")+`]]}`), region.Options{})
	require.NoError(t, err)
	return r
}

func putRegion(t *testing.T, c *Catalog, id string, shape *region.Region) string {
	t.Helper()
	require.NoError(t, c.Update(t.Context(), func(tx *Tx) error { return PutRegion(tx, id, shape, time.Unix(1, 0).UTC()) }))
	return ShapeID(shape.Hash())
}

func TestQuotasRefuseOnlyGrowth(t *testing.T) {
	c := New(catalogtest.New())
	change := func(put, remove string) error {
		return c.Update(t.Context(), func(tx *Tx) error {
			for id := range strings.FieldsSeq(put) {
				things.Put(tx, id, id)
			}
			for id := range strings.FieldsSeq(remove) {
				things.Delete(tx, id)
			}
			return nil
		})
	}
	require.NoError(t, change("a/1 a/2", ""))
	apitest.RequireProblem(t, change("a/3", "a/none"), api.CodeTooLarge, "3 things, and a tenant can have 2")
	require.NoError(t, change("a/1 a/3 ab/1", "a/2"))
	apitest.RequireProblem(t, change("c/1", ""), api.CodeTooLarge, "4 things, and the cluster can have 3")
}

func TestATenantWritesItsAllowanceAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, large := New(catalogtest.New()), strings.Repeat("x", allowanceBytes/16)
		write := func(tenant string) error {
			return c.UpdateFor(t.Context(), tenant, func(tx *Tx) error {
				things.Put(tx, "a/1", large)
				return nil
			})
		}
		c.allowance("a").bytes.ReserveN(time.Now(), allowanceBytes*29/32)
		require.NoError(t, write("a"))
		apitest.RequireProblem(t, write("a"), api.CodeTooLarge, "will fit in 45m")
		require.NoError(t, write("b"))
		time.Sleep(time.Hour)
		require.NoError(t, write("a"))
	})
}

// interrupted has another coordinator make a change after the first part of one.
type interrupted struct {
	*catalogtest.Store
	other func()
}

func (s *interrupted) Txn(ctx context.Context, txn ledger.Txn) (uint64, error) {
	rev, err := s.Store.Txn(ctx, txn)
	if other := s.other; other != nil {
		s.other = nil
		other()
	}
	return rev, err
}

func TestThePartsOfAChangeStayGuarded(t *testing.T) {
	store := &interrupted{Store: catalogtest.New()}
	add := func(c *Catalog, parts ...string) (resumed []bool) {
		require.NoError(t, c.Update(t.Context(), func(tx *Tx) error {
			resumed = append(resumed, tx.Resumed())
			value, _ := things.Read(tx, "a/1")
			for _, part := range parts {
				if !strings.Contains(value, part) {
					value += part
					things.Put(tx, "a/1", value)
					tx.Cut()
				}
			}
			return nil
		}))
		return resumed
	}
	c := New(store)
	assert.Equal(t, []bool{false}, add(c, "a", "b"))
	store.other = func() { add(New(store), "X") }
	assert.Equal(t, []bool{false, true}, add(c, "c", "d"))
	value, _ := things.Get(c.Snapshot(), "a/1")
	assert.Equal(t, "abcXd", *value)
}

func TestAChangeLeavesEarlierSnapshotsAloneAndCopiesLittle(t *testing.T) {
	entry := func(id int, value string) ledger.Entry {
		return ledger.Entry{Key: fmt.Sprint("thing/", id), Value: []byte("\x01\"" + value + "\"")}
	}
	whole := ledger.Changes{Rev: 1, Full: true}
	for id := range 50_000 {
		whole.Put = append(whole.Put, entry(id, "old"))
	}
	old, err := new(Snapshot).with(whole)
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	next, err := old.with(ledger.Changes{Rev: 2, Put: []ledger.Entry{entry(7, "new")}, Deleted: []string{"thing/8"}})
	require.NoError(t, err)
	var found []string
	for _, s := range []*Snapshot{old, next} {
		value, _ := things.Get(s, "7")
		_, kept := things.Get(s, "8")
		found = append(found, fmt.Sprint(*value, " ", kept))
		for id := range things.All(s, "49999") {
			found = append(found, id)
		}
	}
	runtime.ReadMemStats(&after)
	assert.Equal(t, []string{"old true", "49999", "new false", "49999"}, found)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(100<<10))
}

func TestAVersionWritesNoEarlierOneAgain(t *testing.T) {
	store := catalogtest.New()
	c := New(store)
	var hashes []string
	for n := range 30 {
		hashes = append(hashes, putRegion(t, c, "a/r", circle(t, 4, 1, n%20)))
	}
	putRegion(t, c, "a/r2", circle(t, 4, 1, 0))
	assert.InDelta(t, sizeOf(store.Saved[21]), sizeOf(store.Saved[29]), 10)
	histories, err := c.Histories(t.Context(), c.Snapshot(), "a/")
	require.NoError(t, err)
	require.Len(t, histories["a/r"], len(hashes))
	for i, version := range histories["a/r"] {
		assert.Equal(t, hashes[i], version.Hash)
	}
	assert.Len(t, histories["a/r2"], 1)
	assert.NotContains(t, c.Snapshot().tables, "shape")
}

func TestARegionAsReleasedKeepsItsHistoryAndHasACentre(t *testing.T) {
	c, shape := New(catalogtest.New()), circle(t, 4, 1, 500)
	released := Region{Versions: []RegionVersion{{Hash: putRegion(t, c, "b/r", circle(t, 4, 1, 9))}, {Hash: putRegion(t, c, "a/r", shape)}}}
	require.NoError(t, c.Update(t.Context(), func(tx *Tx) error {
		Regions.Put(tx, "a/r", released)
		return nil
	}))
	_, err := c.Snapshot().Centre(&released)
	apitest.RequireProblem(t, err, api.CodeUnavailable)
	require.NoError(t, c.MigrateRegions(t.Context()))
	migrated, _ := Regions.Get(c.Snapshot(), "a/r")
	assert.Equal(t, []int{1, 1, 2 * len(shape.Encode())}, []int{len(migrated.Versions), migrated.Earlier, migrated.ShapeBytes})
	centre, err := c.Snapshot().Centre(migrated)
	require.NoError(t, err)
	assert.Equal(t, shape.Centre(), centre)
	_, decoded := c.CachedShape(released.Current())
	assert.False(t, decoded)

	last := putRegion(t, c, "a/r", circle(t, 4, 1, 0))
	histories, err := c.Histories(t.Context(), c.Snapshot(), "")
	require.NoError(t, err)
	assert.Equal(t, append(released.Versions, RegionVersion{Hash: last, Created: time.Unix(1, 0).UTC()}), histories["a/r"])
}

func TestALargeShapeIsSavedInPartsAndFoundOnlyWhole(t *testing.T) {
	store, shape := catalogtest.New(), circle(t, 80_000, 20, 0)
	id := putRegion(t, New(store), "a/r", shape)
	require.Greater(t, len(store.Saved), 2)
	replayed := catalogtest.New()
	for _, part := range store.Saved {
		_, err := New(replayed).EncodedShape(t.Context(), id)
		apitest.RequireProblem(t, err, api.CodeNotFound)
		assert.Less(t, sizeOf(part), 2*partBytes)
		_, err = replayed.Txn(t.Context(), ledger.Txn{Put: part.Put})
		require.NoError(t, err)
	}
	encoded, err := New(replayed).EncodedShape(t.Context(), id)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(shape.Encode(), encoded))
}

func TestWithdrawalsUndoUploadsInTurn(t *testing.T) {
	c, uploads := New(catalogtest.New()), []string{""}
	for n, step := range "++-++---+-++--" {
		if step == '+' {
			uploads = append(uploads, putRegion(t, c, "a/r", circle(t, 4, 1, n)))
			continue
		}
		withdraw := func(hash string) error {
			return c.Update(t.Context(), func(tx *Tx) error {
				current, err := WithdrawRegion(tx, "a/r", hash, time.Time{})
				assert.True(t, err != nil || current == uploads[len(uploads)-2], n)
				return err
			})
		}
		apitest.RequireProblem(t, withdraw("other"), api.CodeConflict)
		require.NoError(t, withdraw(uploads[len(uploads)-1]))
		uploads = uploads[:len(uploads)-1]
		entry, exists := Regions.Get(c.Snapshot(), "a/r")
		require.Equal(t, len(uploads) > 1, exists, n)
		assert.True(t, !exists || entry.Current() == uploads[len(uploads)-1], n)
	}
	histories, err := c.Histories(t.Context(), c.Snapshot(), "a/")
	require.NoError(t, err)
	assert.Len(t, histories["a/r"], 11)
	assert.Equal(t, 11, regionBytes(c.Snapshot(), "a")/versionOverhead, "a removed region still counts")
}

func TestDecodedShapesAreBoundedAndATenantDropsOnlyItsOwn(t *testing.T) {
	c := New(catalogtest.New())
	c.shapes.room = fair.NewPool(4.5 * planBytes)
	var ids []string
	for n, tenant := range []string{"modest", "a", "a", "a", "a", "a", "a"} {
		ids = append(ids, putRegion(t, c, "/r", circle(t, 4, 0.1, n)))
		shape, err := c.Shape(t.Context(), tenant, ids[n])
		require.NoError(t, err)
		assert.Equal(t, ids[n], ShapeID(shape.Region.Hash()))
	}
	for n, want := range []bool{true, false, false, false, true, true, true} {
		_, decoded := c.CachedShape(ids[n])
		assert.Equal(t, want, decoded, n)
	}
}

func TestATenantThatCyclesThroughShapesIsSlowedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(catalogtest.New())
		c.shapes.room = fair.NewPool(1.5 * planBytes)
		ids := []string{putRegion(t, c, "/r", circle(t, 4, 0.1, 0)), putRegion(t, c, "/r", circle(t, 4, 0.1, 1))}
		timeFor := func(tenant string, count int) time.Duration {
			began := time.Now()
			for n := range count {
				_, err := c.Shape(t.Context(), tenant, ids[n%2])
				require.NoError(t, err)
			}
			return time.Since(began)
		}
		assert.Greater(t, timeFor("a", 300), 19*time.Second)
		assert.Zero(t, timeFor("b", 10))
	})
}

func TestAShapeIsChargedForTheMemoryThatItTakes(t *testing.T) {
	for _, encoded := range [][]byte{circle(t, 30_000, 5, 0).Encode(), circle(t, 8, 60, 0).Encode()} {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&before)
		r, err := region.Decode(encoded)
		require.NoError(t, err)
		runtime.GC()
		runtime.ReadMemStats(&after)
		assert.InDelta(t, 0.8, float64(after.HeapAlloc-before.HeapAlloc)/float64(r.Footprint()), 0.25)
	}
}

func TestZonesAreChargedForTheMemoryThatTheyTake(t *testing.T) {
	var features []string
	for i := range 1000 {
		x := float64(i) / 100
		features = append(features, fmt.Sprintf(
			`{"type":"Feature","properties":{"name":"%d","centre":[%f,0.0002]},"geometry":{"type":"Polygon","coordinates":[[[%f,0],[%f,0],[%[3]f,0.0006],[%[3]f,0]]]}}`,
			i, x+0.0002, x, x+0.0006))
	}
	zones, err := region.ParseZones([]byte(`{"type":"FeatureCollection","features":[`+strings.Join(features, ",")+`]}`), region.Options{NameBy: "name"})
	require.NoError(t, err)
	encoded := zones.Encode()
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&before)
	shape, err := decodeShape(encoded)
	require.NoError(t, err)
	runtime.GC()
	runtime.ReadMemStats(&after)
	assert.InDelta(t, 0.8, float64(after.HeapAlloc-before.HeapAlloc)/float64(shape.footprint()), 0.2)
}
