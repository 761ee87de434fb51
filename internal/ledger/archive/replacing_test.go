package archive

import (
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack"
)

func TestAStoreThatRefusesTrueTagsIsRefused(t *testing.T) {
	s := &fakeStore{objects: map[string][]string{}}
	a := unprobed(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-Match") != "" {
			r.Header.Set("If-Match", `"never"`)
		}
		s.serve(w, r)
	})
	require.ErrorIs(t, putPack(t, a), errIrreplaceable)
	require.NoError(t, a.Put(t.Context(), "backup-1", strings.NewReader("log"), 3), "the backup needs no If-Match")
}

// unprobed returns an archive that has yet to try the store's conditions.
func unprobed(t *testing.T, serve http.HandlerFunc) pack.Archive {
	t.Helper()
	a := mockBucket(t, "", serve)
	a.(*bucket).probed.Store(nil)
	a.(*bucket).replaces.Store(false)
	return a
}

func TestAStoreThatTakesTrueTagsGetsPacks(t *testing.T) {
	s := &fakeStore{objects: map[string][]string{}, versioned: true}
	require.NoError(t, putPack(t, unprobed(t, s.serve)))
}

func TestAStoreThatLocksAnObjectForEachPutGetsPacks(t *testing.T) {
	var putting sync.Mutex
	s := &fakeStore{objects: map[string][]string{}, versioned: true}
	require.NoError(t, putPack(t, unprobed(t, func(w http.ResponseWriter, r *http.Request) {
		putting.Lock()
		defer putting.Unlock()
		s.serve(w, r)
	})))
}

func TestAStoreThatJudgesAConditionAsAPutBeginsGetsNoPackSliceOrShard(t *testing.T) {
	s := &fakeStore{objects: map[string][]string{}, versioned: true}
	a := unprobed(t, func(w http.ResponseWriter, r *http.Request) {
		s.with(func() {
			if ids := s.objects[path.Base(r.URL.Path)]; len(ids) > 0 && r.Header.Get("If-Match") == strconv.Quote(ids[0]) {
				r.Header.Del("If-Match")
			}
		})
		s.serve(w, r)
	})
	for _, name := range []string{"a.pack", "slice-a-0" + pack.SliceSuffix, "shard-a-0" + pack.ShardSuffix} {
		require.ErrorIs(t, a.Put(t.Context(), name, strings.NewReader("x"), 1), errJudgesEarly)
	}
	require.NoError(t, a.Put(t.Context(), "backup-1", strings.NewReader("log"), 3), "the backup replaces nothing")
}
