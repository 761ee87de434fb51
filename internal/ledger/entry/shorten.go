package entry

import (
	"fmt"
	"slices"
)

// Shorten leaves off both ends of the verdict's body, as far as they are those of the proposed one.
// Two coordinators' records of the same reports differ only in a few bytes.
func (r *Result) Shorten(proposed []byte) {
	body := r.Saved.Body
	most := min(len(body), len(proposed))
	for r.Head < most && body[r.Head] == proposed[r.Head] {
		r.Head++
	}
	for r.Head+r.Tail < most && body[len(body)-1-r.Tail] == proposed[len(proposed)-1-r.Tail] {
		r.Tail++
	}
	r.Saved.Body = body[r.Head : len(body)-r.Tail]
}

// Complete undoes Shorten.
func (r *Result) Complete(proposed []byte) {
	if left := r.Head + r.Tail; left > len(proposed) {
		*r = Result{Err: fmt.Errorf("the ledger's reply leaves out %d bytes of a proposal of %d", left, len(proposed))}
	} else if left > 0 {
		r.Saved.Body = slices.Concat(proposed[:r.Head], r.Saved.Body, proposed[len(proposed)-r.Tail:])
		r.Head, r.Tail = 0, 0
	}
}
