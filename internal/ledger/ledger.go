// Package ledger is the client of the replicated ledger, which keeps the first
// verdict for each challenge, numbers and chains it, and holds the catalog.
// The server is package replica.
package ledger

import "regioncheck/internal/ledger/entry"

// The ledger's vocabulary is defined in package entry, which the client and
// the replicas share.
type (
	// A Proposal asks to save a challenge's verdict.
	Proposal = entry.Proposal
	// Saved is a verdict as the ledger holds it.
	Saved = entry.Saved
	// A Result is the answer to one Proposal.
	Result = entry.Result
	// Head is the end of a tenant's chain.
	Head = entry.Head
	// A Query selects some of one tenant's verdicts.
	Query = entry.Query
	// A Page is the answer to a Query.
	Page = entry.Page
	// A Txn changes the catalog if its conditions hold.
	Txn = entry.Txn
	// A Cond requires a key to be at a revision.
	Cond = entry.Cond
	// KV is a key and its new value.
	KV = entry.KV
	// An Entry is a key of the catalog as it stands.
	Entry = entry.Entry
	// Changes bring a copy of the catalog up to date.
	Changes = entry.Changes
	// A Range selects keys of the catalog.
	Range = entry.Range
	// Rows are a page of a Range.
	Rows = entry.Rows
	// A Removal is an erasure, or the end of some verdicts' retention.
	Removal = entry.Removal
	// Status describes the replicas.
	Status = entry.Status
	// A Member is one replica.
	Member = entry.Member
)

// LastKey sorts after every key of the catalog.
const LastKey = entry.LastKey

// These errors are definite: nothing was changed. After any other error the
// result is unknown, and the call may be repeated.
var (
	// ErrExpired means that the challenge has no verdict and can no longer get one.
	ErrExpired = entry.ErrExpired
	// ErrConflict means that a condition of a Txn does not hold.
	ErrConflict = entry.ErrConflict
	// ErrInvalid means that the request breaks a limit or makes no sense.
	ErrInvalid = entry.ErrInvalid
	// ErrStale means that a verifier or a key was revoked after the proposal's CatalogRev. It may be judged again.
	ErrStale = entry.ErrStale
)
