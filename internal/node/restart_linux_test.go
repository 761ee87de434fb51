package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
)

// Each node is its own process here, and is stopped with SIGTERM as soon as status says that is safe.
func TestARollingRestartLosesNothing(t *testing.T) {
	t.Parallel()
	const provers = 8
	lab := labtest.Start(t, sandbox.Config{
		Verifiers: append([]string{"phx-1", "dfw-1", "msp-1"}, sandbox.Colorado...), Coordinators: 2, Replicas: 3,
	})
	var (
		mu      sync.Mutex
		results []load.Result
		running sync.WaitGroup
	)
	going, stop := context.WithCancel(t.Context())
	defer running.Wait()
	defer stop()
	for range provers {
		running.Go(func() {
			for ; going.Err() == nil; time.Sleep(10 * time.Millisecond) {
				result, err := lab.Provers.One(t.Context(), load.Prover{
					Tenant: sandbox.Tenant, Region: "US-CO", Subject: rand.Text(), Kind: history.Honest, Position: labtest.Denver, Hint: true,
				})
				if !assert.NoError(t, err) {
					return
				}
				mu.Lock()
				results = append(results, result)
				mu.Unlock()
			}
		})
	}

	admin := lab.Admin()
	for _, node := range lab.Nodes() {
		require.NoError(t, lab.Await(t.Context(), func(ctx context.Context) error {
			// Some verifiers cost Colorado its anchor or part of its share whenever they stop. They are restarted all the same.
			impact, err := admin.Impact(ctx, node.Name)
			if err == nil && len(impact.Reasons) > len(impact.Unanchored)+len(impact.Drops) {
				err = fmt.Errorf("not safe to stop: %v", impact.Reasons)
			}
			return err
		}))
		require.NoError(t, lab.Restart(node.Name))
		require.NoError(t, lab.Await(t.Context(), func(context.Context) error {
			return lab.Command(lab.Env(lab.AdminKey), "status").Run()
		}))
	}
	stop()
	running.Wait()

	logged := map[string]api.Finding{}
	auditor := lab.As(lab.APIKeys[sandbox.Tenant])
	for page := (&api.AuditPage{More: true}); page.More; {
		var err error
		page, err = auditor.Audit(t.Context(), api.AuditQuery{After: page.Next})
		require.NoError(t, err)
		for _, verdict := range page.Verdicts {
			logged[verdict.Challenge] = verdict.Finding
			require.EqualValues(t, len(logged), verdict.Seq)
		}
	}
	answers, issued := map[string]int{}, 0
	for _, result := range results {
		last := result.Check.Answers[len(result.Check.Answers)-1]
		answers[last.Outcome+" "+last.Reason]++
		if result.Check.Challenge == "" {
			require.Equal(t, history.RetryLater, last.Outcome)
			continue
		}
		issued++
		require.NotNil(t, result.Verdict, "%+v", result.Check)
		require.Equal(t, result.Verdict.Finding, logged[result.Check.Challenge])
		require.NotEqual(t, api.Rejected, result.Verdict.Outcome)
	}
	t.Log(answers)
	require.Len(t, logged, issued)
	require.Positive(t, answers[history.Confirmed+" "])
}
