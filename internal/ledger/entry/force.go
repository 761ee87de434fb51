package entry

import "slices"

// A ForceOrder asks a replica to take part in a force. An operator's command sends it to every replica that answers: first with no
// History, which changes nothing, and then again and again until one of them has a leader in that history.
type ForceOrder struct {
	// With names the replicas that get the order. Only they count towards its majority.
	With []string `json:"with"`
	// WithoutCoordinators names those whose marks the operator has given up.
	WithoutCoordinators []string `json:"without_coordinators,omitempty"`
	// History is the one to begin, and Best the best log that any replica saw in the first step.
	History History  `json:"history,omitzero"`
	Best    Position `json:"best,omitzero"`
}

// A ForceReply answers a ForceOrder.
type ForceReply struct {
	// Unheard names coordinators that may have returned a verdict which the force would set aside. If there are any, the order was not taken.
	Unheard []string `json:"unheard,omitempty"`
	// NoCoordinator says that none is in reach to take note of the force. The order was not taken.
	NoCoordinator bool `json:"no_coordinator,omitzero"`
	// History is one that the force could begin, if the replica is stuck. Best is the best log that it sees.
	History History  `json:"history,omitzero"`
	Best    Position `json:"best,omitzero"`
	// Led says that it has a leader in the order's history.
	Led bool `json:"led,omitzero"`
}

// JoinForceReplies returns what the replicas say between them.
func JoinForceReplies(replies []ForceReply) (joined ForceReply) {
	for _, reply := range replies {
		joined.Unheard = append(joined.Unheard, reply.Unheard...)
		joined.History = max(joined.History, reply.History)
		joined.NoCoordinator = joined.NoCoordinator || reply.NoCoordinator
		joined.Led = joined.Led || reply.Led
		if joined.Best.Behind(reply.Best) {
			joined.Best = reply.Best
		}
	}
	slices.Sort(joined.Unheard)
	joined.Unheard = slices.Compact(joined.Unheard)
	return joined
}

// Stuck reports whether the replica takes no part for a reason that a force overrides.
func (m Member) Stuck() bool {
	return !m.Excluded && (len(m.Waiting) > 0 || m.Damaged || m.HalfForced)
}
