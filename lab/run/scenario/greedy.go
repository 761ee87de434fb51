package scenario

import (
	"errors"
	"slices"
)

// Greedy makes one of the load's tenants ask for all that it can, from a second until the load ends.
type Greedy struct {
	Tenant string  `json:"tenant"`
	From   float64 `json:"from"`
	// Acts names those to play. With none, it plays them all.
	Acts []string `json:"acts,omitzero"`
}

func (g *Greedy) check(s *Scenario) error {
	switch {
	case g == nil:
	case !slices.Contains(s.Tenants(), g.Tenant):
		return errors.New("greedy.tenant must be the tenant of a stream, so that it has verdicts to read")
	case g.From < 0 || g.From >= s.Seconds:
		return errors.New("greedy.from must be from 0 to before the scenario's seconds")
	}
	return nil
}
