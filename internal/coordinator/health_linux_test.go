package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/pki/sig"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/run/scenario"
	"regioncheck/prover"
)

// A bettor is checked for Colorado, and tries again when told to.
type bettor struct {
	t      *testing.T
	tenant *client.Client
}

func (b bettor) measure() api.Submission {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	issued, err := client.Retry(b.t.Context(), 10*time.Second, func(ctx context.Context) (*api.Challenge, error) {
		return b.tenant.Challenge(ctx, api.Ask{Region: "US-CO", Subject: "alice", SubjectKey: sig.NewSigner(key).Public().String()})
	})
	require.NoError(b.t, err)
	reports, err := prover.Measure(b.t.Context(), issued, key)
	require.NoError(b.t, err)
	return api.Submission{Token: issued.Token, Reports: reports, WithEvidence: true}
}

func (b bettor) submit(submission api.Submission) *api.Verdict {
	verdict, err := client.Retry(b.t.Context(), 10*time.Second, func(ctx context.Context) (*api.Verdict, error) {
		return b.tenant.Submit(ctx, submission)
	})
	require.NoError(b.t, err)
	return verdict
}

// The victim's report is good. What happens to the victim afterwards must keep
// it from counting.
func TestAVerifierThatFailsBeforeTheVerdictDoesNotCount(t *testing.T) {
	lab := labtest.Start(t, sandbox.Config{})
	alice := bettor{t, lab.As(lab.APIKeys[sandbox.Tenant])}
	const victim = "abq-1" // Colorado is not surrounded without it, so it is always picked
	for _, fault := range []func(){
		func() {
			require.True(t, lab.Injure(scenario.Pause, victim))
			time.Sleep(200 * time.Millisecond) // too short for the coordinator to miss a beat
			require.NoError(t, lab.Heal(scenario.Pause, victim))
		},
		func() { require.True(t, lab.Injure(scenario.Kill, victim)) },
	} {
		submission := alice.measure()
		fault()
		time.Sleep(time.Second) // for the coordinator to hear of it, or to miss the beats
		verdict := alice.submit(submission)
		reasons := map[string]api.Discard{}
		for _, m := range verdict.Evidence.Measurements {
			if !m.Counted {
				reasons[m.Verifier] = m.Reason
			}
		}
		// On a busy machine its report may never have come.
		assert.Contains(t, []api.Discard{api.DiscardPaused, api.DiscardDown, api.DiscardMissing}, reasons[victim])
	}
}

func TestAChallengeWhoseVerifiersHaveAllRestartedIsInconclusiveAtOnce(t *testing.T) {
	// Colorado needs every one of these, so a new challenge shows that all have been heard.
	verifiers := []string{"den-1", "abq-1", "cpr-1", "ict-1"}
	lab := labtest.Start(t, sandbox.Config{Verifiers: verifiers, Regions: []string{"US-CO"}, Coordinators: 1})
	alice := bettor{t, lab.As(lab.APIKeys[sandbox.Tenant])}
	judged, open := alice.measure(), alice.measure()
	saved := alice.submit(judged)
	for _, name := range verifiers {
		require.True(t, lab.Injure(scenario.Kill, name))
	}
	for _, name := range verifiers {
		require.NoError(t, lab.Heal(scenario.Kill, name))
	}
	alice.submit(alice.measure())

	assert.Equal(t, api.Inconclusive, alice.submit(open).Outcome)
	assert.Equal(t, saved.Token, alice.submit(judged).Token)
}
