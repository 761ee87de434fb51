package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// injure harms each of the three roles on its own schedule, so that their faults overlap.
func (l *ledger) injure(ctx context.Context, plan scenario) error {
	seed := l.load.seed
	var roles sync.WaitGroup
	roles.Go(func() { l.injureSome(ctx, rand.New(rand.NewPCG(seed, 1<<62)), verifierNames, 2*time.Second) })
	if !plan.sparesCoordinators {
		roles.Go(func() { l.injureSome(ctx, rand.New(rand.NewPCG(seed, 1<<63)), coordinatorNames, 4*time.Second) })
	}
	roles.Go(func() { l.repeat(ctx, plan.script(l, ctx)) })
	roles.Wait()
	return l.harmDone()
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
		n.revive(victims...)
	}
}
