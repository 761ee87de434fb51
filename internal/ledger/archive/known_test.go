//go:build known

package archive

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownAStoreThatRefusesTrueTagsIsRefused(t *testing.T) {
	s := &fakeStore{objects: map[string][]string{}}
	a := mockBucket(t, "", func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-Match") != "" {
			r.Header.Set("If-Match", `"never"`)
		}
		s.serve(w, r)
	})
	a.(*bucket).probed.Store(nil)
	err := putPack(t, a)
	knowntest.Fails(t, "store-refuses-true-tags", func(t require.TestingT) { require.Error(t, err) })
}
