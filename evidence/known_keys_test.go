//go:build known

package evidence

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
)

func TestKnownAGateKeepsARevokedSigningKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache keyCache
		published := api.JWKS{Keys: make([]api.JWK, 1)}
		fetch := func(context.Context) (api.JWKS, error) { return published, nil }
		_, err := cache.get(t.Context(), fetch, api.JWKSLife)
		require.NoError(t, err)

		published = api.JWKS{}
		time.Sleep(askWithin - time.Second)
		keys, err := cache.get(t.Context(), fetch, api.JWKSLife)
		require.NoError(t, err)
		synctest.Wait()
		knowntest.Fails(t, "revoked-where-unheard", func(t require.TestingT) { require.Empty(t, keys) })
	})
}
