package ledger_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
)

// The leader's traffic is slow, so when it dies some saves have reached the followers, and their answers never come.
func TestASaveWhoseAnswerWasLostIsStillFirst(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	client, leader := cluster.Client(), cluster.Leader()
	leader.Delay(15 * time.Millisecond)
	var saves sync.WaitGroup
	defer saves.Wait()
	for i := range 200 {
		saves.Go(func() {
			saved, err := client.Save(patient(t), proposal(client, "north", "ann"))
			assert.True(t, saved.First || errors.Is(err, ledger.ErrExpired), "%v", err)
		})
		if time.Sleep(2 * time.Millisecond); i == 150 {
			leader.Kill()
		}
	}
}
