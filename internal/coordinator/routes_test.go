package coordinator

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNoSharedCacheMayKeepThePublishedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := httptest.NewRecorder()
		require.NoError(t, newRig(t).getKeys(answer, nil))
		require.Equal(t, "private, max-age=300", answer.Header().Get("Cache-Control"))
	})
}
