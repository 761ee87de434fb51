package audit

import (
	"encoding/hex"
	"errors"
	"math"
	"net/url"

	"regioncheck/api"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/tree"
)

func (s *service) prove(r *web.Request, query ledger.ProofQuery) (proofs ledger.Proofs, err error) {
	if err := r.NeedTenant(); err != nil {
		return proofs, err
	}
	query.Tenant = r.Tenant
	err = r.Aside(func() (err error) {
		proofs, err = s.Ledger.Prove(r.Context(), query)
		return err
	})
	if errors.Is(err, tree.ErrUnprovable) {
		err = api.Refuse(api.CodeNotFound, "%v: it may have expired, be lost to a restore, or be of another history", err)
	}
	return proofs, err
}

func (s *service) checkpoint(r *web.Request) (any, error) {
	if r.Held() && r.URL.Query().Has("up_to") { // It would date any verdict.
		return nil, r.RefuseHeld()
	}
	head, err := s.readHead(r)
	if err == nil && r.URL.Query().Has("up_to") {
		head, err = s.earlierHead(r, head)
	}
	if err != nil {
		return nil, err
	}
	proofs, err := s.prove(r, ledger.ProofQuery{Frontier: head.Seq})
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeNotFound {
		return nil, web.Unavailable("the log was restored or expired while it was read")
	} else if err != nil {
		return nil, err
	}
	return verdict.Checkpoint(r.Tenant, head, proofs.Frontier, s.Keys)
}

// earlierHead returns the head as it was when the request's verdict had just been saved. No later verdict is dated before it.
func (s *service) earlierHead(r *web.Request, head ledger.Head) (ledger.Head, error) {
	upTo, err := numbers(r.URL.Query(), "up_to")
	if err != nil || upTo[0] >= head.Seq {
		return head, err
	}
	page := ledger.Page{Next: max(upTo[0], 1) - 1, More: true}
	for page.More && len(page.Saved) == 0 {
		page, err = s.Ledger.Read(r.Context(), ledger.Query{Tenant: r.Tenant, After: page.Next, Limit: 1})
		if err != nil {
			return head, err
		}
	}
	if len(page.Saved) == 0 || page.Saved[0].Seq != upTo[0] {
		return head, api.Refuse(api.CodeNotFound, "the log has no verdict %d: it has expired, or the numbers jump over it", upTo[0])
	}
	last := page.Saved[0]
	head.Seq, head.Chain = last.Seq, last.Chain
	head.TimeMs, err = s.earliestAfter(r, last.Seq, min(head.TimeMs, last.TimeMs))
	return head, err
}

// earliestAfter returns the earliest of a time and those of the verdicts after a number. Clocks that are put right set the time back.
func (s *service) earliestAfter(r *web.Request, seq uint64, timeMs int64) (_ int64, err error) {
	for page := (ledger.Page{Next: seq, More: true}); page.More && err == nil; {
		page, err = s.Ledger.Read(r.Context(), ledger.Query{Tenant: r.Tenant, After: page.Next, ToMs: timeMs, Limit: 1})
		if len(page.Saved) > 0 {
			timeMs = page.Saved[0].TimeMs
		}
	}
	return timeMs, err
}

// numbers reads a parameter that must be given.
func numbers(values url.Values, name string) (all []uint64, _ error) {
	if len(values[name]) == 0 {
		return nil, api.Refuse(api.CodeBadRequest, "the parameter %s is missing", name)
	}
	for _, text := range values[name] {
		n, err := number(text, 0, math.MaxInt64)
		if err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "%s=%.80q: %v", name, text, err)
		}
		all = append(all, n)
	}
	return all, nil
}

// sizeAnd reads a query of a tree's size and one more parameter, which is repeated if it is among the lists.
func sizeAnd(r *web.Request, name string, lists ...string) (size uint64, others []uint64, err error) {
	values, err := r.QueryWithList(lists, "size", name)
	if err != nil {
		return 0, nil, err
	}
	sizes, err := numbers(values, "size")
	if err != nil {
		return 0, nil, err
	}
	others, err = numbers(values, name)
	return sizes[0], others, err
}

func (s *service) frontier(r *web.Request) (any, error) {
	values, err := r.Query("seq")
	if err != nil {
		return nil, err
	}
	seq, err := numbers(values, "seq")
	if err != nil {
		return nil, err
	}
	proofs, err := s.prove(r, ledger.ProofQuery{Frontier: seq[0]})
	return api.Frontier(proofs.Frontier), err
}

func (s *service) consistency(r *web.Request) (any, error) {
	size, old, err := sizeAnd(r, "old")
	if err != nil {
		return nil, err
	} else if old[0] > size {
		return nil, api.Refuse(api.CodeBadRequest, "old must not be more than size")
	}
	proofs, err := s.prove(r, ledger.ProofQuery{Size: size, Old: old[0]})
	return api.Consistency{Old: old[0], Size: size, Hashes: proofs.Consistency}, err
}

func (s *service) inclusions(r *web.Request) (any, error) {
	size, seqs, err := sizeAnd(r, "seq", "seq")
	if err != nil {
		return nil, err
	} else if len(seqs) > api.MaxInclusions {
		return nil, api.Refuse(api.CodeTooLarge, "that asks for %d proofs, and a request can have %d", len(seqs), api.MaxInclusions)
	}
	proofs, err := s.prove(r, ledger.ProofQuery{Size: size, Seqs: seqs})
	inclusions := make([]api.Inclusion, len(proofs.Inclusions))
	for i, found := range proofs.Inclusions {
		inclusions[i] = api.Inclusion{Index: found.Index, PreviousChain: hex.EncodeToString(found.Before[:]), Hashes: found.Hashes}
	}
	return inclusions, err
}
