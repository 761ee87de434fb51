package main

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

var (
	coordinatorNames = []string{"c1", "c2", "c3"}
	verifierNames    = slices.Sorted(maps.Keys(verifierPlaces))
)

// A scenario is a size of ledger, and the faults that the cluster suffers.
type scenario struct {
	replicas []string
	script   func(*ledger, context.Context) []step
	// sparesCoordinators is for faults that only a coordinator that keeps running can notice.
	sparesCoordinators bool
	// tests is what a run must have had, beyond what every run must.
	tests []string
}

var scenarios = map[string]scenario{
	"three": {replicas: []string{"l1", "l2", "l3"}, script: (*ledger).minorityLosses},
	"five":  {replicas: []string{"l1", "l2", "l3", "l4", "l5"}, script: (*ledger).restartsBesideTheDead, tests: []string{"spells " + twoDead}},
	"rollback": {
		replicas: []string{"l1", "l2", "l3"}, script: (*ledger).rollbacks, sparesCoordinators: true,
		tests: []string{"spells " + rolledBack, "spells " + broughtBack, "spells " + oneNewDisk, lostResubmitted},
	},
}

// injure harms each of the three roles on its own schedule, so that their faults overlap.
func (n *nodes) injure(ctx context.Context, plan scenario, seed uint64) (harm, error) {
	var roles sync.WaitGroup
	roles.Go(func() { n.injureSome(ctx, rand.New(rand.NewPCG(seed, 1<<62)), verifierNames, 2*time.Second) })
	if !plan.sparesCoordinators {
		roles.Go(func() { n.injureSome(ctx, rand.New(rand.NewPCG(seed, 1<<63)), coordinatorNames, 4*time.Second) })
	}
	l := &ledger{nodes: n, names: plan.replicas}
	roles.Go(func() { l.follow(ctx, plan.script(l, ctx)) })
	roles.Wait()
	return harm{n.faults, l.spells}, n.err
}

// injureSome kills or pauses one node at a time, then two, and now and again most of them.
func (n *nodes) injureSome(ctx context.Context, random *rand.Rand, names []string, gap time.Duration) {
	names = slices.Clone(names)
	counts := []int{1, 1, 2, 1, 1, 2, (7*len(names) + 9) / 10}
	lengths := []time.Duration{250 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second}
	for turn := 0; sleep(ctx, gap/2+time.Duration(random.Int64N(int64(gap)))); turn++ {
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		victims := names[:counts[turn%len(counts)]]
		if turn%2 == 0 {
			n.pause(victims...)
		} else {
			n.kill(victims...)
		}
		sleep(ctx, lengths[random.IntN(len(lengths))])
		n.mend(victims...)
	}
}
