package web

import (
	"errors"

	"regioncheck/api"
)

// OnceArchived is for a route whose change must survive the loss of every replica: an erasure, a hold or a revocation. The change takes
// effect at once, but is answered only when the ledger's archive has it too. So is a repeat that finds nothing left to revoke.
//
// Other changes do not wait, so that a cluster can be mended while its bucket is down.
func OnceArchived(handle func(*Request) (any, error)) func(*Request) (any, error) {
	return func(r *Request) (any, error) {
		answer, err := handle(r)
		problem, refused := errors.AsType[*api.Problem](err)
		if done := err == nil || refused && problem.Code == api.CodeNotFound; done && r.catalog.AwaitArchive(r.Context()) != nil {
			return nil, Unavailable("this is in force, but the archive does not have it yet, so a loss of every replica would undo it: the operator's `regioncheck status` says why")
		}
		return answer, err
	}
}
