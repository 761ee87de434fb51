package faults

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"regioncheck/lab/cluster"
	"regioncheck/lab/run/scenario"
)

// Chooser decides whom each of a scenario's faults hits. Where there is a choice, it spares nodes that another fault
// is hitting then.
type Chooser struct {
	Scenario *scenario.Scenario
	Layout   cluster.Layout
	// Leader names the ledger's leader, waiting a while for one if need be.
	Leader func(context.Context) (string, error)
	// Work says how much a verifier has had to do.
	Work func(verifier string) uint64

	mu     sync.Mutex
	chosen map[int][]string
}

// Check finds the faults that can have no victim, before anything is started.
func Check(s *scenario.Scenario, layout cluster.Layout) error {
	for n, f := range s.Faults {
		_, names, err := Candidates(f, layout)
		if err == nil && f.Who == "replica:"+scenario.Follower && len(names) < 2 {
			err = fmt.Errorf("one replica has no %s", scenario.Follower)
		}
		if err != nil {
			return fmt.Errorf("fault %d: %w", n+1, err)
		}
	}
	return nil
}

// Candidates returns the nodes that a fault hits, or that it chooses one from.
func Candidates(f scenario.Fault, layout cluster.Layout) (scenario.Who, []string, error) {
	who, err := scenario.ParseWho(f.Who)
	if err != nil {
		return who, nil, err
	}
	if who.Zone != "" {
		names := slices.DeleteFunc(slices.Clone(layout), func(n cluster.Node) bool { return n.Zone != who.Zone }).Names()
		if len(names) == 0 {
			err = fmt.Errorf("no node is in a zone called %q", who.Zone)
		}
		return who, names, err
	}
	names, err := scenario.Match(layout.Of(who.Role).Names(), cmp.Or(who.Pattern, "*"))
	return who, names, err
}

// Victims returns the nodes that the nth fault hits.
func (c *Chooser) Victims(ctx context.Context, n int) ([]string, error) {
	who, names, err := Candidates(c.Scenario.Faults[n], c.Layout)
	if err != nil {
		return nil, err
	}
	if who.Choice == scenario.Leader || who.Choice == scenario.Follower {
		leader, err := c.Leader(ctx)
		if err != nil {
			return nil, fmt.Errorf("finding the leader: %w", err)
		}
		names = slices.DeleteFunc(names, func(name string) bool { return (name == leader) != (who.Choice == scenario.Leader) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if who.Choice != "" {
		if well := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return c.hurt(name, n) }); len(well) > 0 {
			names = well
		}
		names = []string{c.one(names, who.Choice, n)}
	}
	if c.chosen == nil {
		c.chosen = map[int][]string{}
	}
	c.chosen[n] = names
	return names, nil
}

func (c *Chooser) one(names []string, choice string, n int) string {
	if choice == scenario.Busiest {
		return slices.MaxFunc(names, func(a, b string) int { return cmp.Compare(c.Work(a), c.Work(b)) })
	}
	return names[rand.New(rand.NewPCG(c.Scenario.Seed, uint64(n))).IntN(len(names))]
}

// hurt says whether another fault is hitting the node when the nth begins.
func (c *Chooser) hurt(node string, n int) bool {
	for other, victims := range c.chosen {
		if c.Scenario.End(c.Scenario.Faults[other]) > c.Scenario.Faults[n].At && slices.Contains(victims, node) {
			return true
		}
	}
	return false
}
