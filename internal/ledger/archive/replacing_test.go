package archive

import (
	"io"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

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

// A put that the store keeps waiting is sent again, and may still be carried out afterwards.
func TestALateTryAtMakingTheProbeDoesNotGetASoundStoreRefused(t *testing.T) {
	var mu sync.Mutex
	var tag string // of the object that the two puts replace
	var late func() bool
	s := &fakeStore{objects: map[string][]string{}, versioned: true}
	require.NoError(t, putPack(t, unprobed(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(path.Base(r.URL.Path), overlapPrefix) || r.Method == http.MethodDelete {
			s.serve(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		mu.Lock()
		defer mu.Unlock()
		match, ifAbsent := r.Header.Get("If-Match"), r.Header.Get("If-None-Match") != ""
		put := func() bool {
			met := (match == "" || match == tag) && (!ifAbsent || tag == "")
			if met {
				tag = strconv.Quote(strconv.FormatInt(r.ContentLength, 10)) // As in S3, the same content has the same tag.
			}
			return met
		}
		switch {
		case r.Method == http.MethodHead:
			w.Header().Set("ETag", tag)
			http.ServeContent(w, r, "", time.Now(), strings.NewReader(probeContent))
		case !put():
			w.WriteHeader(http.StatusPreconditionFailed)
		case match == "":
			late = put
		default:
			late()
		}
	})))
}
