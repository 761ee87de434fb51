package api

import "time"

// ChangesFromNow is the cursor that skips all changes so far.
const ChangesFromNow = "now"

// StateChanges is a part of the feed of a tenant's servers' changes, in order.
type StateChanges struct {
	Changes []StateChange `json:"changes"`
	// Next is the cursor to go on from. More says that there are changes after it already.
	Next string `json:"next"`
	More bool   `json:"more"`
	// Missed says that the feed no longer has some changes after the cursor that was given, or that a restore has lost some before it.
	Missed bool `json:"missed,omitzero"`
}

// StateChange says that a server has another state, or another flag, than the feed last told of it.
type StateChange struct {
	// ID is the same however often the change is read or delivered.
	ID string `json:"id"`
	// At is when the service noticed it.
	At time.Time `json:"at"`
	// Server is its name, or ErasedServer.
	Server string   `json:"server"`
	Region string   `json:"region"`
	Site   string   `json:"site,omitzero"`
	Labels []string `json:"labels,omitzero"`
	// ManyLabels stands in place of over FewLabels.
	ManyLabels bool `json:"many_labels,omitzero"`
	// Removed says that a server which was not confirmed, or was flagged, is no longer enrolled. It then has no State.
	Removed bool        `json:"removed,omitzero"`
	State   ServerState `json:"state,omitzero"`
	Cause   Cause       `json:"cause,omitzero"`
	Flagged bool        `json:"flagged"`
	// PreviousState is empty if it was new, or confirmed and not flagged.
	PreviousState ServerState `json:"previous_state,omitzero"`
	PreviousCause Cause       `json:"previous_cause,omitzero"`
	// Challenge is that of its last verdict.
	Challenge string `json:"challenge,omitzero"`
}
