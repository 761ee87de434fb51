package node_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/pki/sig"
	"regioncheck/prover"
)

// measure asks for a challenge and answers it.
func (c *cluster) measure(ctx context.Context) (api.Submission, error) {
	_, key, _ := ed25519.GenerateKey(nil)
	ask := api.Ask{Region: "wide", Subject: rand.Text(), SubjectKey: sig.NewSigner(key).Public().String()}
	challenge, err := c.shared.Load().Challenge(ctx, ask)
	// A busy machine can stall the coordinator, which is then unsure of its verifiers.
	for deadline := time.Now().Add(patience); err != nil && strings.Contains(err.Error(), roster.ErrGracePeriod.Error()) && time.Now().Before(deadline); {
		time.Sleep(tick)
		challenge, err = c.shared.Load().Challenge(ctx, ask)
	}
	if err != nil {
		return api.Submission{}, err
	}
	reports, err := prover.Measure(ctx, challenge, key)
	return api.Submission{Token: challenge.Token, Reports: reports, WithEvidence: true}, err
}

// confirm checks until it is confirmed. On a busy machine a verifier may rightly void an exchange.
func (c *cluster) confirm() (submission api.Submission, verdict *api.Verdict) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		var err error
		submission, err = c.measure(c.t.Context())
		require.NoError(t, err)
		verdict, err = c.shared.Load().Submit(c.t.Context(), submission)
		require.NoError(t, err)
		require.Equal(t, api.Confirmed, verdict.Outcome, verdict.Reason)
	}, patience, 10*time.Millisecond)
	return submission, verdict
}

// load makes checks until the function that it returns is called. That requires that every
// challenge got a verdict, that the audit log holds each of them, and that the log verifies
// against the audit key. It returns the verdicts.
func (c *cluster) load() (finish func() []*api.Verdict) {
	const provers, pause = 4, 40 * time.Millisecond
	var (
		mu       sync.Mutex
		verdicts []*api.Verdict
		running  sync.WaitGroup
	)
	going, stop := context.WithCancel(c.t.Context())
	c.t.Cleanup(running.Wait)
	for range provers {
		running.Go(func() {
			for ctx := c.t.Context(); going.Err() == nil; time.Sleep(pause) {
				submission, err := c.measure(ctx)
				if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Temporary() {
					c.t.Log("retry-later:", err)
					continue
				}
				var verdict *api.Verdict
				if err == nil {
					verdict, err = c.shared.Load().Submit(ctx, submission)
				}
				if ctx.Err() != nil || !assert.NoError(c.t, err) {
					return
				}
				mu.Lock()
				verdicts = append(verdicts, verdict)
				mu.Unlock()
			}
		})
	}
	return func() []*api.Verdict {
		c.t.Helper()
		stop()
		running.Wait()
		require.NotEmpty(c.t, verdicts)
		outcomes := map[api.Reason]int{}
		for _, verdict := range verdicts {
			outcomes[verdict.Reason]++
			if verdict.Outcome != api.Confirmed {
				c.t.Logf("verdict %d is %s: %s", verdict.Seq, verdict.Reason, discards(verdict))
			}
			require.Equal(c.t, verdict.Finding, c.saved(verdict.Challenge).Finding)
		}
		c.t.Logf("%d verdicts, by reason: %v", len(verdicts), outcomes)
		c.confirm()
		c.must("verify", c.export(), "--key", c.AuditKey, "--kept", c.file(verdicts[0].Token), "--kept", c.file(verdicts[len(verdicts)-1].Token))
		return verdicts
	}
}

// saved reads a verdict. It repeats only after retry-later, which a coordinator rightly answers once a busy machine has stalled it.
func (c *cluster) saved(challenge string) *api.Verdict {
	c.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(tick) {
		verdict, err := c.shared.Load().Verdict(c.t.Context(), challenge)
		if problem, ok := errors.AsType[*api.Problem](err); !ok || !problem.Temporary() || time.Now().After(deadline) {
			require.NoError(c.t, err)
			return verdict
		}
	}
}

// discards names the verifiers that did not count, and why.
func discards(verdict *api.Verdict) (list []string) {
	for _, m := range verdict.Evidence.Measurements {
		if !m.Counted {
			list = append(list, m.Verifier+"="+string(m.Reason))
		}
	}
	return list
}

func (c *cluster) export() string {
	path := filepath.Join(c.t.TempDir(), "export.jsonl")
	c.must("audit", "export", path, "--tenant", tenant)
	return path
}
