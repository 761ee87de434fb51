// Package recall finds the verdicts that rested on some verifiers, and says what each would have been without them.
// Saved verdicts never change, so this is what a tenant is told after a revocation, or of a wrong position.
package recall

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
)

// Verdict is one verdict whose evidence has a valid report from a doubted verifier, or one with bad answers.
type Verdict struct {
	Tenant    string      `json:"tenant"`
	Seq       uint64      `json:"seq"`
	Challenge string      `json:"challenge"`
	SavedAt   time.Time   `json:"saved_at"`
	Subject   string      `json:"subject"`
	Region    string      `json:"region"`
	Outcome   api.Outcome `json:"outcome"`
	// Without is the outcome with the reports of revoked verifiers left out, and those of doubted ones left out or widened.
	Without api.Outcome `json:"outcome_without"`
	// The decisions are set if the ask had near_km.
	Decision        api.Decision `json:"decision,omitzero"`
	DecisionWithout api.Decision `json:"decision_without,omitzero"`
	// MaxKmOutsideWithout is the bound that is left, if any is, for a tenant whose gate applies its own limit.
	MaxKmOutsideWithout *float64 `json:"max_km_outside_without,omitzero"`
}

// Changed reports whether the outcome or the decision would differ.
func (v *Verdict) Changed() bool { return v.Without != v.Outcome || v.DecisionWithout != v.Decision }

// Search reads one tenant's log for the verdicts saved between From and To.
type Search struct {
	// Client acts for the tenant.
	Client *client.Client
	// Doubted are the ids of the verifiers' listings. They are doubted together, since a proof survives any one.
	Doubted map[string]bool
	// OffKm, if set, is how far beyond its listed error each may have been. Otherwise its reports are left out.
	OffKm    float64
	From, To time.Time

	listings map[string]listing
	regions  map[[32]byte]*region.Region
	zones    map[[32]byte]*region.Zones
}

type listing struct {
	*record.Verifier
	distrusted bool
}

// Run calls found with each verdict, in the order of the log.
func (s *Search) Run(ctx context.Context, found func(Verdict) error) error {
	s.regions = map[[32]byte]*region.Region{}
	s.zones = map[[32]byte]*region.Zones{}
	query := api.AuditQuery{From: s.From, To: s.To, Limit: api.MaxAuditLimit}
	for {
		page, err := s.Client.Records(ctx, query)
		if err != nil {
			return err
		}
		for _, stored := range page.Records {
			if err := s.examine(ctx, stored, found); err != nil {
				return fmt.Errorf("verdict %d: %w", stored.Seq, err)
			}
		}
		if query.After = page.Next; !page.More {
			return nil
		}
	}
}

// weighed are the labels of the reports that may have had a part in a verdict. One that was too slow to count has still narrowed
// the possible area. Before api.ItemisedRule, one with bad answers has voided all others that carried theirs.
var weighed = []api.Discard{"", api.DiscardTooSlow, api.DiscardBadAnswers}

func (s *Search) examine(ctx context.Context, stored api.Record, found func(Verdict) error) error {
	if redaction.Is(stored.Body) {
		return nil // It no longer says which verifiers it rested on.
	}
	rec, err := record.Decode(stored.Body)
	if err != nil {
		return err
	}
	terms, rested := &rec.Challenge, false
	for i, pick := range terms.Picks {
		rested = rested || s.Doubted[pick.Listing.String()] && slices.Contains(weighed, rec.Measurements[i].Discard)
	}
	if !rested {
		return nil
	}
	verdict := Verdict{
		Tenant: terms.Tenant, Seq: stored.Seq, Challenge: terms.ID.String(), SavedAt: time.UnixMilli(stored.SavedMs).UTC(),
		Subject: terms.Subject, Region: terms.Region, Outcome: rec.Judgement.Outcome, Decision: rec.Finding().Decision,
	}
	again := record.Case{Record: rec}
	if again.Region, err = fetchShape(ctx, s.Client, s.regions, terms.RegionHash, region.Decode); err != nil {
		return err
	}
	if terms.HasZones() {
		if again.Zones, err = fetchShape(ctx, s.Client, s.zones, terms.ZonesHash, region.DecodeZones); err != nil {
			return err
		}
	}
	for i, pick := range terms.Picks {
		listed, err := s.listing(ctx, pick.Listing.String())
		if err != nil {
			return err
		}
		if again.Verifiers = append(again.Verifiers, listed.Verifier); listed.distrusted {
			rec.Measurements[i].Health = api.DiscardRevoked
		}
	}
	record.Decide(again)
	left := rec.Finding()
	verdict.Without, verdict.DecisionWithout, verdict.MaxKmOutsideWithout = left.Outcome, left.Decision, left.MaxKmOutside
	return found(verdict)
}

func fetchShape[T any](ctx context.Context, service *client.Client, known map[[32]byte]*T, hash [32]byte, decode func([]byte) (*T, error)) (*T, error) {
	if known[hash] != nil {
		return known[hash], nil
	}
	encoded, err := service.Shape(ctx, hex.EncodeToString(hash[:]))
	if err == nil {
		known[hash], err = decode(encoded)
	}
	return known[hash], err
}

func (s *Search) listing(ctx context.Context, id string) (listing, error) {
	if known, ok := s.listings[id]; ok {
		return known, nil
	}
	all, err := s.Client.Listings(ctx)
	if err != nil {
		return listing{}, err
	}
	s.listings = map[string]listing{}
	for _, entry := range all {
		doubted := s.Doubted[entry.ID]
		if doubted {
			entry.ErrorKm += s.OffKm
		}
		verifier, err := record.NewVerifier(entry.Listing)
		if err != nil {
			return listing{}, err
		}
		s.listings[entry.ID] = listing{verifier, doubted && s.OffKm == 0 || !entry.RevokedAt.IsZero()}
	}
	known, ok := s.listings[id]
	if !ok {
		return known, fmt.Errorf("the catalog has no listing %s", id)
	}
	return known, nil
}
