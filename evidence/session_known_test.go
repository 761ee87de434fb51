//go:build known

package evidence_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestKnownAnOvertakenCheckWhoseRepeatFailsIsNeverCompared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store, want := newService(t), new(sharedStore), wager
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

func TestKnownOneLuckyCheckClearsTooFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, jitter := newService(t), 10*time.Millisecond
		config := linkConfig(s, nil)
		config.Check = func(context.Context, api.Ask) (*api.Verdict, error) {
			c := s.Check(recordtest.Denver, withDevice(recordtest.Denver))
			for i := range c.Record.Measurements {
				report := s.Report(i, recordtest.Denver)
				report.RTT += 4*time.Millisecond + jitter
				c.Record.Measurements[i].Report = s.Sign(i, &c.Record.Challenge, report)
			}
			record.Decide(c)
			return s.save(c.Record), nil
		}
		session, err := evidence.NewSession(config)
		require.NoError(t, err)
		defer session.Close()
		for range 10 {
			found, err := session.Locate(t.Context(), homeAddress)
			require.NoError(t, err)
			require.Equal(t, evidence.DoubtTooFar, found.Doubt)
		}
		jitter = 0
		found, err := session.Locate(t.Context(), homeAddress)
		require.NoError(t, err)
		knowntest.Fails(t, "lucky-check-clears-too-far", func(t require.TestingT) { require.Equal(t, evidence.Neither, found.Result) })
	})
}
