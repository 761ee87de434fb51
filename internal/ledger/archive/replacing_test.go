package archive

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStoreThatRefusesTrueTagsIsRefused(t *testing.T) {
	s := &fakeStore{objects: map[string][]string{}}
	a := mockBucket(t, "", func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-Match") != "" {
			r.Header.Set("If-Match", `"never"`)
		}
		s.serve(w, r)
	})
	a.(*bucket).probed.Store(nil)
	a.(*bucket).replaces.Store(false)
	require.ErrorIs(t, putPack(t, a), errIrreplaceable)
	require.NoError(t, a.Put(t.Context(), "backup-1", strings.NewReader("log"), 3), "the backup needs no If-Match")
}

func TestAStoreThatTakesTrueTagsGetsPacks(t *testing.T) {
	s := &fakeStore{objects: map[string][]string{}}
	a := mockBucket(t, "", s.serve)
	a.(*bucket).probed.Store(nil)
	a.(*bucket).replaces.Store(false)
	require.NoError(t, putPack(t, a))
}
