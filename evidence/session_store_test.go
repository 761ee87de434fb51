package evidence_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/record/recordtest"
)

// A sharedStore takes a second to write.
type sharedStore struct {
	mu    sync.Mutex
	token string
}

func (s *sharedStore) Load(context.Context) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.token, nil
}

func (s *sharedStore) Swap(_ context.Context, old, next string) (bool, error) {
	time.Sleep(time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.token != old {
		return false, nil
	}
	s.token = next
	return true, nil
}

func TestPassesThatEndWithinOneWriteFormOneChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store, want := newService(t), new(sharedStore), wager
		want.SubjectKey, want.AnySubjectKey = &s.Verifiers[0].Key, false
		const devices = 4
		var mu sync.Mutex
		before := map[string]string{} // each verdict's previous one
		passed := map[string]bool{}
		var sessions sync.WaitGroup
		for range devices {
			var last string
			session, err := evidence.NewSession(evidence.SessionConfig{
				Gate: &evidence.Gate{Keys: s.keys}, Wants: []evidence.Want{want}, NearKm: 500, Previous: store,
				Check: func(_ context.Context, ask api.Ask) (*api.Verdict, error) {
					mu.Lock()
					defer mu.Unlock()
					verdict := s.save(s.decided(recordtest.Denver, withDevice(recordtest.Denver)))
					last = verdict.Token
					before[last] = ask.Previous
					return verdict, nil
				},
			})
			require.NoError(t, err)
			sessions.Go(func() {
				defer session.Close()
				found, err := session.Locate(t.Context(), homeAddress)
				mu.Lock()
				defer mu.Unlock()
				passed[last] = assert.NoError(t, err) && found.Result == evidence.Confirmed
			})
			synctest.Wait()
		}
		sessions.Wait()
		chain := 0
		for token := store.token; token != ""; token = before[token] {
			assert.True(t, passed[token])
			chain++
		}
		assert.Equal(t, devices, chain, "each pass was compared with the one before it")
	})
}

func TestASessionNeedsAStoreOrAnExplicitNone(t *testing.T) {
	config := evidence.SessionConfig{Wants: []evidence.Want{{SubjectKey: new("key")}}}
	_, err := evidence.NewSession(config)
	require.ErrorIs(t, err, evidence.ErrBadWant)
	config.Previous = evidence.NoStore()
	_, err = evidence.NewSession(config)
	require.NoError(t, err)
}
