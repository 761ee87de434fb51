package entry

import (
	"fmt"
	"slices"
)

// SuspendedProblem is what is wrong with a suspended replica that answers.
const SuspendedProblem = "suspended, since the other replicas did not see it work"

// Suspends reports whether the named replica is a suspended voter.
func (membership Membership) Suspends(name string) bool {
	return slices.ContainsFunc(membership.Replicas, func(s Replica) bool { return s.Suspended && s.Name == name })
}

// Suspended names the suspended voters.
func (membership Membership) Suspended() []string {
	return slices.DeleteFunc(membership.Voters(), func(name string) bool { return !membership.Suspends(name) })
}

// CanCommit reports whether the voters that are not suspended are a quorum.
func (membership Membership) CanCommit() bool {
	return len(membership.Voters())-len(membership.Suspended()) >= membership.Quorum()
}

// Suspend returns the next membership, in which the named voters are suspended.
func (membership Membership) Suspend(names []string) Membership {
	return Membership{Version: membership.Version + 1, Replicas: membership.marked(names, true)}
}

// Reinstate returns the next membership, in which the named voters are not suspended.
func (membership Membership) Reinstate(names []string) Membership {
	return Membership{Version: membership.Version + 1, Replicas: membership.marked(names, false)}
}

// OnlySuspends reports whether the membership differs from an earlier one in nothing but further suspensions.
func (membership Membership) OnlySuspends(earlier Membership) bool {
	return slices.Equal(membership.Replicas, earlier.marked(membership.Suspended(), true))
}

// Digest tells memberships apart by their voters and learners, whoever is suspended.
func (membership Membership) Digest() (sum uint64) {
	for _, replica := range membership.Replicas {
		sum += RaftID(fmt.Sprint(replica.Name, replica.Learner))
	}
	return sum
}

func (membership Membership) marked(names []string, suspended bool) []Replica {
	replicas := slices.Clone(membership.Replicas)
	for i, replica := range replicas {
		if slices.Contains(names, replica.Name) {
			replicas[i].Suspended = suspended
		}
	}
	return replicas
}
