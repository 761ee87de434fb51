package rpc

import "regioncheck/internal/ledger/entry"

// Erasures is the JSON of a KindErasures request, and of its reply. A request with a list adds that to
// the replica's list. One with none asks for the page of that list that follows the first Skip.
type Erasures struct {
	// Founding names the ledger.
	Founding uint64 `json:"founding,string"`
	entry.List
	Skip int `json:"skip,omitzero"`
}

// PassedOn is the JSON of the reply to KindPassOn, whose request is a coordinator's Erasures. That may be empty.
type PassedOn struct {
	Founding uint64 `json:"founding,string"`
	// Rev is a revision of the catalog that shows the list.
	Rev uint64 `json:"rev,string"`
}
