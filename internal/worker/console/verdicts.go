package console

import (
	"context"
	"strconv"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/draw/explain"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/worker/audit"
)

// listed is a verdict without a token, which the page has no use for and which costs a signature.
type listed struct {
	api.Finding
	Subject string    `json:"subject"`
	Context string    `json:"context"`
	SavedAt time.Time `json:"saved_at"`
	// TookMs is the time from the challenge's issue until the verdict was saved.
	TookMs int64 `json:"took_ms"`
	// Why is the reason in plain words.
	Why string `json:"why"`
	// Redacted says that the subject has been erased, and Why then says when and by whom.
	Redacted bool `json:"redacted,omitzero"`
}

func listedOf(saved ledger.Saved, rec *record.Record, v *api.Verdict) listed {
	return listed{v.Finding, v.Subject, rec.Challenge.Context, v.SavedAt, max(0, saved.TimeMs-rec.Challenge.IssuedMs), v.Why(), false}
}

func listedRedacted(v *api.Verdict) listed {
	return listed{Finding: v.Finding, SavedAt: v.SavedAt, Why: v.Redacted.Sentence(), Redacted: true}
}

// found is a page of a search, the newest first.
type found struct {
	Verdicts []listed `json:"verdicts"`
	// Older, unless the search is over, is the "after" of the next page. It is text, as it may not fit a double.
	Older string `json:"older,omitzero"`
	// Reached is the time of the oldest verdict that was looked at.
	Reached time.Time `json:"reached,omitzero"`
}

// regionMeant returns the name of the tenant's region that was typed, in whatever case. An exact name comes first.
func regionMeant(snapshot *catalog.Snapshot, tenant, typed string) string {
	if _, exists := catalog.RegionFor(snapshot, tenant, typed); exists {
		return typed
	}
	for _, owner := range []string{tenant, ""} {
		prefix := catalog.RegionID(owner, "")
		for id := range catalog.Regions.All(snapshot, prefix) {
			if name := strings.TrimPrefix(id, prefix); strings.EqualFold(name, typed) {
				return name
			}
		}
	}
	return typed
}

// search takes the parameters of the audit log, and reads it from its end.
func (s *service) search(r *web.Request) (any, error) {
	query, filter, err := audit.ParseQuery(r, "region", "outcome")
	if err != nil {
		return nil, err
	}
	if filter.Region != "" {
		filter.Region = regionMeant(s.Catalog.Snapshot(), r.Tenant, filter.Region)
	}
	var answer found
	page, err := audit.Search(r.Context(), func(ctx context.Context, query ledger.Query) (ledger.Page, error) {
		page, err := s.Ledger.Latest(ctx, query)
		if len(page.Saved) > 0 {
			answer.Reached = time.UnixMilli(page.Saved[len(page.Saved)-1].TimeMs).UTC()
		}
		return page, err
	}, query, filter)
	if err != nil {
		return nil, err
	}
	if page.More {
		answer.Older = strconv.FormatUint(page.Next, 10)
	}
	for _, saved := range page.Saved {
		if left := verdict.Redacted(saved); left != nil {
			answer.Verdicts = append(answer.Verdicts, listedRedacted(left))
			continue
		}
		rec, err := verdict.Decode(saved)
		if err != nil {
			return nil, err
		}
		v, _ := verdict.Unsigned(saved, rec, false)
		row := listedOf(saved, rec, v)
		if v.Reason == api.ReasonRestsOnOneVerifier {
			c, err := s.caseOf(r, saved, rec)
			if err != nil {
				return nil, err
			}
			row.Why = c.Why()
		}
		answer.Verdicts = append(answer.Verdicts, row)
	}
	return answer, nil
}

// explained is one verdict. Only its maps are pictures, so the page can lay out the rest for any screen.
type explained struct {
	listed
	Sentence     string            `json:"sentence"`
	Measurements []api.Measurement `json:"measurements"`
	Maps         []string          `json:"maps"`
}

// verdict draws no maps without a width, so that an open page can watch for an erasure at little cost.
func (s *service) verdict(r *web.Request) (any, error) {
	saved, err := audit.Named(r.Context(), s.Ledger, r)
	if err != nil {
		return nil, err
	}
	if left := verdict.Redacted(saved); left != nil {
		return explained{listed: listedRedacted(left), Sentence: left.Redacted.Sentence()}, nil
	}
	rec, err := verdict.Decode(saved)
	if err != nil {
		return nil, err
	}
	c, err := s.caseOf(r, saved, rec)
	if err != nil {
		return nil, err
	}
	answer := explained{listed: listedOf(saved, rec, c.Verdict), Sentence: c.Sentence(), Measurements: c.Verdict.Evidence.Measurements}
	if r.URL.Query().Has("width") {
		width, err := widthOf(r)
		if err != nil {
			return nil, err
		}
		wide, near := c.Maps(width, min(width, 480))
		answer.Maps = []string{string(wide), string(near)}
	}
	return answer, nil
}

func (s *service) caseOf(r *web.Request, saved ledger.Saved, rec *record.Record) (*explain.Case, error) {
	v, _ := verdict.Unsigned(saved, rec, true)
	c := &explain.Case{Verdict: v}
	for _, m := range v.Evidence.Measurements {
		listing, found, err := catalog.Listings.Find(r.Context(), s.Catalog, m.Listing)
		if err != nil {
			return nil, err
		}
		if !found {
			return nil, api.Refuse(api.CodeNotFound, "the catalog lacks the verdict's listing %s", m.Listing)
		}
		c.Listings = append(c.Listings, listing.Listing)
	}
	shape, err := s.Catalog.Shape(r.Context(), r.Tenant, catalog.ShapeID(rec.Challenge.RegionHash))
	if err != nil {
		return nil, err
	}
	c.Region = shape.Region
	return c, nil
}
