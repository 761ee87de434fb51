//go:build known

package evidence_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/protocol/record/recordtest"
)

// A slowStore takes a second to write.
type slowStore struct{ token atomic.Value }

func (s *slowStore) Load(context.Context) (string, error) {
	token, _ := s.token.Load().(string)
	return token, nil
}

func (s *slowStore) Save(_ context.Context, token string) error {
	time.Sleep(time.Second)
	s.token.Store(token)
	return nil
}

func TestKnownChecksThatEndWithinOneWriteAreNotCompared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store, want := newService(t), new(slowStore), wager
		want.SubjectKey, want.AnySubjectKey = &s.Verifiers[0].Key, false
		var compared, passed atomic.Int32
		var sessions sync.WaitGroup
		for range 2 {
			session, err := evidence.NewSession(evidence.SessionConfig{
				Gate: &evidence.Gate{Keys: s.keys}, Wants: []evidence.Want{want}, NearKm: 500, Previous: store,
				Check: func(_ context.Context, ask api.Ask) (*api.Verdict, error) {
					if ask.Previous != "" {
						compared.Add(1)
					}
					return s.save(s.decided(recordtest.Denver, withDevice(recordtest.Denver))), nil
				},
			})
			require.NoError(t, err)
			sessions.Go(func() {
				defer session.Close()
				if found, err := session.Locate(t.Context(), homeAddress); err == nil && found.Result != evidence.Neither {
					passed.Add(1)
				}
			})
			synctest.Wait()
		}
		sessions.Wait()
		require.EqualValues(t, 2, passed.Load())
		knowntest.Fails(t, "slow-tab-clears-travel", func(t require.TestingT) { require.NotZero(t, compared.Load()) })
	})
}

// An openStore is one that another session can write to.
type openStore struct{ token string }

func (s *openStore) Load(context.Context) (string, error) { return s.token, nil }

func (s *openStore) Save(_ context.Context, token string) error {
	s.token = token
	return nil
}

func TestKnownAnOvertakenCheckWhoseRepeatFailsIsNeverCompared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store, want := newService(t), new(openStore), wager
		want.SubjectKey, want.AnySubjectKey = &s.Verifiers[0].Key, false
		pass := func() *api.Verdict { return s.save(s.decided(recordtest.Denver, withDevice(recordtest.Denver))) }
		errGone := errors.New("the device has gone")
		var overtaken *api.Verdict
		var previous []string
		session, err := evidence.NewSession(evidence.SessionConfig{
			Gate: &evidence.Gate{Keys: s.keys}, Wants: []evidence.Want{want}, NearKm: 500, Previous: store,
			Check: func(_ context.Context, ask api.Ask) (*api.Verdict, error) {
				switch previous = append(previous, ask.Previous); len(previous) {
				case 1:
					store.token = pass().Token
					overtaken = pass()
					return overtaken, nil
				case 2:
					return nil, errGone
				}
				return pass(), nil
			},
		})
		require.NoError(t, err)
		defer session.Close()
		_, err = session.Locate(t.Context(), homeAddress)
		require.ErrorIs(t, err, errGone, "it passes no wager")
		_, err = session.Locate(t.Context(), homeAddress)
		require.NoError(t, err)
		knowntest.Fails(t, "slow-tab-clears-travel", func(t require.TestingT) { require.Contains(t, previous, overtaken.Token) })
	})
}

func TestKnownSigningOutForgetsThePreviousVerdictWithoutAStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, want := newService(t), wager
		want.SubjectKey, want.AnySubjectKey = &s.Verifiers[0].Key, false
		// previousAfterSignOut returns what the second of two sessions has its first check compared with.
		previousAfterSignOut := func(store evidence.PreviousStore) (previous string) {
			for range 2 {
				session, err := evidence.NewSession(evidence.SessionConfig{
					Gate: &evidence.Gate{Keys: s.keys}, Wants: []evidence.Want{want}, NearKm: 500, Previous: store,
					Check: func(_ context.Context, ask api.Ask) (*api.Verdict, error) {
						previous = ask.Previous
						return s.save(s.decided(recordtest.Denver, withDevice(recordtest.Denver))), nil
					},
				})
				require.NoError(t, err)
				_, err = session.Locate(t.Context(), homeAddress)
				session.Close()
				require.NoError(t, err)
			}
			return previous
		}
		require.NotEmpty(t, previousAfterSignOut(new(openStore)))
		previous := previousAfterSignOut(nil)
		knowntest.Fails(t, "sign-out-clears-travel", func(t require.TestingT) { require.NotEmpty(t, previous) })
	})
}
