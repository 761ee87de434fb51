package archive

import (
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/pack"
)

// A fakeStore keeps the ids of each object's versions, the newest first. Its other fields are habits of real stores.
type fakeStore struct {
	mu      sync.Mutex
	objects map[string][]string
	puts    []string // the condition of each put of a pack

	versioned, nullIsLatest, plainListing, emptyVersions, forbidMissing, weakTags bool
	ignored                                                                       string // a condition's header
	// answer, if not 0, is the status of each request for a pack by that method.
	answer map[string]int
}

func (s *fakeStore) open(t *testing.T) pack.Archive {
	t.Helper()
	s.objects = map[string][]string{}
	a := mockBucket(t, "", s.serve)
	a.(*bucket).probed.Store(nil)
	return a
}

func (s *fakeStore) with(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *fakeStore) serve(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	name := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/bucket"), "/")
	ids, isPack := s.objects[name], path.Ext(name) == ".pack"
	if isPack && r.Method == http.MethodPut {
		s.puts = append(s.puts, r.Header.Get("If-Match")+r.Header.Get("If-None-Match"))
	}
	r.Header.Del(s.ignored)
	switch match := r.Header.Get("If-Match"); {
	case isPack && s.answer[r.Method] != 0:
		w.WriteHeader(s.answer[r.Method])
	case name == "":
		s.list(w, r.URL.Query().Get("prefix"), r.URL.Query().Has("versions"))
	case r.Method == http.MethodPut && r.ContentLength < 0:
		w.WriteHeader(http.StatusLengthRequired)
	case r.Header.Get("If-None-Match") != "" && len(ids) > 0, match != "" && (len(ids) == 0 || match != strconv.Quote(ids[0])):
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodPut && s.versioned:
		s.objects[name] = slices.Insert(ids, 0, fmt.Sprint("v", len(ids)))
	case r.Method == http.MethodPut:
		s.objects[name] = []string{"null"}
	case len(ids) == 0 && s.forbidMissing:
		w.WriteHeader(http.StatusForbidden)
	case len(ids) == 0:
		w.WriteHeader(http.StatusNotFound)
	default:
		w.Header().Set("ETag", map[bool]string{true: "W/"}[s.weakTags]+strconv.Quote(ids[0]))
		w.Header().Set("X-Amz-Version-Id", ids[0])
		http.ServeContent(w, r, "", time.Now(), strings.NewReader("x"))
	}
}

func (s *fakeStore) list(w io.Writer, prefix string, versions bool) {
	var rows strings.Builder
	for name, ids := range s.objects {
		for i, id := range ids {
			switch {
			case !strings.HasPrefix(name, prefix), versions && s.emptyVersions:
			case versions && !s.plainListing:
				fmt.Fprintf(&rows, "<Version><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%t</IsLatest></Version>", name, id, i == 0 || s.nullIsLatest && id == "null")
			case i == 0:
				fmt.Fprintf(&rows, "<Contents><Key>%s</Key></Contents>", name)
			}
		}
	}
	fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", rows.String())
}

func putPack(t *testing.T, a pack.Archive) error {
	t.Helper()
	return a.Put(t.Context(), "a.pack", strings.NewReader("x"), 1)
}

func TestAStoreThatIgnoresAConditionIsRefused(t *testing.T) {
	for _, header := range []string{"If-Match", "If-None-Match"} {
		s := &fakeStore{ignored: header}
		require.ErrorIs(t, putPack(t, s.open(t)), errUnconditional)
		require.Empty(t, s.puts)
	}
}

func TestAPackIsNeverPutWithoutItsCondition(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusConflict, http.StatusPreconditionFailed, http.StatusNotImplemented} {
		s := &fakeStore{answer: map[string]int{http.MethodPut: status}}
		require.Error(t, putPack(t, s.open(t)))
		require.Equal(t, []string{"*"}, s.puts)
	}
}

func TestAPackIsReplacedThoughTagsAreWeakAndMissingIsForbidden(t *testing.T) {
	s := &fakeStore{weakTags: true, forbidMissing: true}
	a := s.open(t)
	for range 2 {
		require.NoError(t, putPack(t, a))
	}
	require.Equal(t, []string{"*", `"null"`}, s.puts)
	s.with(func() { s.answer = map[string]int{http.MethodHead: http.StatusForbidden} })
	_, _, err := a.Open(t.Context(), "a.pack")
	require.Error(t, err)
	require.False(t, pack.Lost(err), "it is listed")
}

func TestAnEmptyObjectIsPutWithItsLength(t *testing.T) {
	require.NoError(t, new(fakeStore).open(t).Put(t.Context(), "claim", strings.NewReader(""), 0))
}

func TestAVersionFromBeforeVersioningIsAnEarlierOne(t *testing.T) {
	s := &fakeStore{nullIsLatest: true}
	a := s.open(t)
	require.NoError(t, putPack(t, a))
	s.with(func() { s.versioned = true })
	require.NoError(t, putPack(t, a))
	earlier, err := a.Earlier(t.Context(), "a.pack")
	require.NoError(t, err)
	require.Equal(t, []pack.Version{version{a.(*bucket), "a.pack", "null"}}, earlier)

	s.with(func() { s.answer = map[string]int{http.MethodHead: http.StatusNotFound} })
	earlier, err = a.Earlier(t.Context(), "a.pack")
	require.ErrorIs(t, err, errNoCurrent)
	require.Empty(t, earlier, "a gateway's 404 must not get the current version deleted")
}

func TestAListingThatLacksWhatIsThereIsNotBelieved(t *testing.T) {
	s := &fakeStore{versioned: true, emptyVersions: true}
	a := s.open(t)
	require.NoError(t, putPack(t, a))
	for _, name := range []string{"a.pack", "deleted.pack"} {
		_, err := a.Earlier(t.Context(), name)
		require.ErrorIs(t, err, errUnlisted)
		_, err = a.ListVersions(t.Context(), name)
		require.ErrorIs(t, err, errUnlisted)
	}
	s.with(func() { delete(s.objects, probeName) })
	_, err := a.Earlier(t.Context(), "a.pack")
	require.ErrorIs(t, err, errNoCurrent)
	_, err = a.ListVersions(t.Context(), "a")
	require.ErrorIs(t, err, errUnlisted)
}

func TestAPlainListingServesOnlyForAStoreWithNoVersions(t *testing.T) {
	for _, versioned := range []bool{false, true} {
		a := (&fakeStore{plainListing: true, versioned: versioned}).open(t)
		for range 2 {
			require.NoError(t, putPack(t, a))
		}
		earlier, err := a.Earlier(t.Context(), "a.pack")
		require.Equal(t, versioned, err != nil, err)
		require.Empty(t, earlier)
	}
}
