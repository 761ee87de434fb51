package node_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/credentials"
)

var seeds = flag.Int("seeds", 2, "how many runs of random faults to play")

// ip returns the address that a node listens on. In fake time its connections also come from there.
func (c *cluster) ip(name string) netip.Addr {
	_, state, err := credentials.Load(c.Credentials(name))
	require.NoError(c.t, err)
	return netip.MustParseAddrPort(state.Spec.Address).Addr()
}

// shape gives a node's links a fault in both directions, in place of any other. It works only in fake time.
func (c *cluster) shape(name string, fault simtest.Link) (heal func()) {
	ip := c.ip(name)
	simtest.Current().Shape(func(from, to netip.Addr) simtest.Link {
		if from == ip || to == ip {
			return fault
		}
		return simtest.Link{}
	})
	return func() { simtest.Current().Shape(nil) }
}

// Each fault is of one node, so a majority of each role is always well.
var faults = map[string]func(c *cluster, name string) (heal func()){
	"cut":    func(c *cluster, name string) func() { return c.shape(name, simtest.Link{Loss: 1}) },
	"lossy":  func(c *cluster, name string) func() { return c.shape(name, simtest.Link{Loss: 0.1}) },
	"far":    func(c *cluster, name string) func() { return c.shape(name, simtest.Link{Delay: 80 * time.Millisecond}) },
	"narrow": func(c *cluster, name string) func() { return c.shape(name, simtest.Link{Rate: 100_000}) },
	"stopped": func(c *cluster, name string) func() {
		c.stop(name)
		return func() { c.run(name) }
	},
}

func TestEveryCheckGetsOneLastingVerdictUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		simtest.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			simtest.Current().Seed(seed)
			random := rand.New(rand.NewPCG(seed, 1))
			pick := func(from []string) string { return from[random.IntN(len(from))] }
			c := start(t, 3, 2, 5)
			nodes := slices.Sorted(maps.Keys(c.stops))
			finish := c.load()
			for range 8 {
				name, fault := pick(nodes), pick(slices.Sorted(maps.Keys(faults)))
				lasts := time.Duration(500+random.IntN(4000)) * time.Millisecond
				t.Log(name, "is", fault, "for", lasts)
				heal := faults[fault](c, name)
				time.Sleep(lasts)
				heal()
				c.awaitHealth()
			}
			confirmed := 0
			verdicts := finish()
			for _, verdict := range verdicts {
				if verdict.Outcome == api.Confirmed {
					confirmed++
				}
			}
			assert.Greater(t, confirmed, len(verdicts)/2)
		})
	}
}
