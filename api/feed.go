package api

import "time"

// MaxFeedLimit is the most verdicts in one page of the feed, and the default.
const MaxFeedLimit = 10_000

// FeedQuery asks for the next page of the feed. The zero value starts at the first verdict.
type FeedQuery struct {
	Cursor string
	Limit  int
	// Wait is how long to wait for a verdict when there is nothing new.
	Wait time.Duration
}

// FeedPage is what is new since a cursor, for a reader that keeps its own copy of the verdicts of some regions.
// Store the page, and then its cursor. After a crash in between, the same verdicts and erasures come again.
type FeedPage struct {
	// Erasures apply to verdicts of earlier pages. They are the whole tenant's, so most may match nothing.
	Erasures []FeedErasure `json:"erasures"`
	Verdicts []FeedVerdict `json:"verdicts"`
	// Cursor is opaque. It never expires, and works at any coordinator and with any of the tenant's keys.
	Cursor string `json:"cursor"`
	// More says that the following page is worth reading at once.
	More bool `json:"more"`
}

// FeedVerdict is what a verdict's token says, with no signature and no evidence.
type FeedVerdict struct {
	// SubjectRef stands for the subject in a FeedErasure. It comes with Claims.
	SubjectRef string  `json:"subject_ref,omitzero"`
	Claims     *Claims `json:"claims,omitzero"`
	// Redacted stands in place of both if the subject has already been erased.
	Redacted *Verdict `json:"redacted,omitzero"`
}

// FeedErasure tells a reader to erase one subject's verdicts, up to and including a sequence number.
type FeedErasure struct {
	ID string `json:"id"`
	// SubjectRef is a keyed hash, so it names the subject only to a reader who has had one of their verdicts.
	SubjectRef string    `json:"subject_ref"`
	UpTo       uint64    `json:"up_to"`
	At         time.Time `json:"at"`
	// LostUpTo and KeptFromMs extend an erasure under a least age to verdicts that have expired or that a recovery has lost, which the reader may have.
	LostUpTo   uint64 `json:"lost_up_to,omitzero"`
	KeptFromMs int64  `json:"kept_from_ms,omitzero"`
}

// Covers reports whether the erasure applies to its subject's verdict with that Seq and SavedMs.
func (e *FeedErasure) Covers(seq uint64, savedMs int64) bool {
	return seq <= e.UpTo || seq <= e.LostUpTo && savedMs < e.KeptFromMs
}
