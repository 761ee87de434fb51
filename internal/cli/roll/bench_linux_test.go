package roll_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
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
	"regioncheck/lab/world"
)

// BenchmarkRollingThePlannedFleet restarts 400 real verifiers with the real command, under 50 checks a second from all
// the states. Run it with -benchtime 1x -timeout 30m.
func BenchmarkRollingThePlannedFleet(b *testing.B) {
	lab := labtest.Start(b, sandbox.Config{Fleet: "planned", Verifiers: []string{"*"}, Regions: world.RegionIDs(), Slow: 10})
	key, err := lab.Admin().CreateAPIKey(b.Context(), api.NewAPIKey{Scopes: []api.Scope{api.ScopeDrain}})
	require.NoError(b, err)
	// The command asks for a restart by making a file of that name.
	asked := b.TempDir()
	command := lab.Command(lab.Env(key.Secret), "verifiers", "roll", "--", "touch", filepath.Join(asked, "{}"))
	command.Stdout, command.Stderr = os.Stdout, os.Stdout

	var mu sync.Mutex
	counts := map[string]float64{"missed": 0}
	count := func(what string, happened bool) {
		mu.Lock()
		defer mu.Unlock()
		if happened {
			counts[what]++
		}
	}
	check := func(prover load.Prover) {
		began := time.Now()
		result, err := lab.Provers.One(b.Context(), prover)
		assert.NoError(b, err)
		count("checks", true)
		count("missed", result.Verdict == nil || time.Since(began) > time.Second)
		if result.Verdict == nil {
			fmt.Println(began.Format(time.TimeOnly), prover.Region, result.Check.Answers[0].Detail)
		}
		count("provable", result.Check.Provable)
		count("confirmed", result.Check.Provable && result.Verdict != nil && result.Verdict.Outcome == api.Confirmed)
	}

	b.ResetTimer()
	ended := make(chan error, 1)
	go func() { ended <- command.Run() }()
	var work sync.WaitGroup
	random, places := rand.New(rand.NewPCG(1, 1)), world.Places()
	for tick := time.Tick(20 * time.Millisecond); len(ended) == 0; <-tick {
		state := places[random.IntN(len(places))].Region
		towns, err := world.TownsOf(state)
		require.NoError(b, err)
		prover := load.Prover{Tenant: sandbox.Tenant, Region: state, Subject: fmt.Sprint(random.Int()), Kind: history.Honest, Position: towns.Draw(random), Hint: true}
		work.Go(func() { check(prover) })

		files, err := os.ReadDir(asked)
		require.NoError(b, err)
		for _, file := range files {
			require.NoError(b, os.Remove(filepath.Join(asked, file.Name())))
			work.Go(func() { count("restarted", assert.NoError(b, lab.Restart(file.Name()))) })
		}
	}
	work.Wait()
	b.StopTimer()
	b.Log("the command ended with", <-ended)
	for what, n := range counts {
		b.ReportMetric(n, what)
	}
}
