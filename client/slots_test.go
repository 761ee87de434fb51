package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func TestAnAskWaitsForAConnectionOnlyWhileNothingIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &slots{taken: make(chan struct{}, 1)}
		behindASlowCall := func() (time.Duration, error) {
			go func() { _ = s.do(t.Context(), func() error { time.Sleep(500 * time.Millisecond); return nil }) }()
			synctest.Wait()
			began := time.Now()
			err := s.do(t.Context(), func() error { return nil })
			defer time.Sleep(time.Second)
			return time.Since(began), err
		}
		require.Error(t, s.do(t.Context(), func() error { return api.RetryLater(api.CodeOverloaded, time.Second, "full") }))
		took, err := behindASlowCall()
		require.ErrorContains(t, err, "this client's connections")
		require.Equal(t, slotWait, took)
		_, err = behindASlowCall()
		require.NoError(t, err)
	})
}
