package evidence

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func TestKeysOutlastAShortOutageButNeverTheirLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache keyCache
		outage := time.Now().Add(api.JWKSLife - time.Second)
		fetch := func(ctx context.Context) (api.JWKS, error) {
			if time.Now().Before(outage) {
				return api.JWKS{}, nil
			}
			<-ctx.Done()
			return api.JWKS{}, ctx.Err()
		}
		for ; time.Since(outage) < 3*time.Minute; time.Sleep(10 * time.Second) {
			began := time.Now()
			_, err := cache.get(t.Context(), fetch, api.JWKSLife)
			require.NoError(t, err)
			require.Zero(t, time.Since(began))
		}

		time.Sleep(2 * time.Minute)
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cache.get(ctx, fetch, api.JWKSLife)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		assert.Equal(t, time.Second, time.Since(began), "the caller's deadline is kept")
		time.Sleep(fetchTimeout)
	})
}

func TestAFetchThatFailsIsNotRepeatedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache keyCache
		fetches, outage := 0, api.Refuse(api.CodeUnavailable, "no ledger")
		fetch := func(context.Context) (api.JWKS, error) {
			fetches++
			return api.JWKS{}, outage
		}
		for range 30 {
			_, err := cache.get(t.Context(), fetch, refetchPause)
			require.ErrorIs(t, err, outage)
			time.Sleep(refetchPause / 10)
		}
		assert.Equal(t, 3, fetches)
	})
}
