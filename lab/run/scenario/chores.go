package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// Chores is what a tenant does beside its checks: it follows its feed, and erases subjects. With chores, the lab also
// checks the audit logs while the load runs, as an erasure must wait until its verdicts have been checked.
type Chores struct {
	Tenant string `json:"tenant"`
	// EraseEvery is the seconds from one erasure to the next.
	EraseEvery float64 `json:"erase_every"`
}

// CheckChores says what is wrong with the scenario's chores.
func (s *Scenario) CheckChores() error {
	switch c := s.Chores; {
	case c == nil:
	case !slices.Contains(s.Tenants(), c.Tenant):
		return errors.New("chores.tenant must be the tenant of a stream")
	case c.EraseEvery < 1 || c.EraseEvery > maxSeconds:
		return fmt.Errorf("chores.erase_every must be from 1 to %d seconds", maxSeconds)
	case len(s.Faults) > 0 || s.Greedy != nil || s.Regulator != "":
		return errors.New("a scenario with chores is checked while it runs, and so can have no faults, greedy tenant or regulator")
	}
	return nil
}
