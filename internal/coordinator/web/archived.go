package web

import (
	"cmp"
	"errors"

	"regioncheck/api"
)

// An erasure, a hold or a revocation must survive the loss of every replica. It takes effect at once, but is answered only when the
// ledger's archive has it too. Change knows such a change by what it writes.

// notArchived is what its caller is told until then.
const notArchived = "this is in force, but the archive does not have it yet, so a loss of every replica would undo it: the operator's `regioncheck status` says why"

// notSpread is the same for a restored ledger, which commits on fewer than a majority until the other replicas have copied it.
const notSpread = "this is in force, but too few replicas have copied the restored ledger, so the loss of a disk could undo it: the operator's `regioncheck status` names them"

// MendsLedger is for a request by which the operator brings one of those replicas back or removes it. It cannot wait for them.
func (r *Request) MendsLedger() { r.mendsLedger = true }

// AnswerOnceArchived makes the answer wait even if the request writes nothing. That is for the repeat of a change which is
// in force, and perhaps not in the archive.
func (r *Request) AnswerOnceArchived() { r.awaitsArchive = true }

// OnceArchived is AnswerOnceArchived for a whole route, whose repeats may also find nothing left to revoke.
func OnceArchived(handle func(*Request) (any, error)) func(*Request) (any, error) {
	return func(r *Request) (any, error) {
		r.AnswerOnceArchived()
		answer, err := handle(r)
		if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Code == api.CodeNotFound {
			return nil, cmp.Or(r.awaitArchive(), err)
		}
		return answer, err
	}
}

func (r *Request) awaitArchive() error {
	if !r.awaitsArchive {
		return nil
	}
	if r.catalog.AwaitArchive(r.Context()) != nil {
		return Unavailable(notArchived)
	}
	if r.mendsLedger {
		return nil
	}
	onAMinority, err := r.catalog.OnAMinority(r.Context())
	if err == nil && onAMinority {
		return Unavailable(notSpread)
	}
	return err
}
