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
