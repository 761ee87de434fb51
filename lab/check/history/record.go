package history

import (
	"slices"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// Verdict is a line of audit.jsonl, less the fields that the checker does not need.
type Verdict struct {
	Challenge    string   `json:"challenge"`
	Tenant       string   `json:"tenant"`
	Seq          uint64   `json:"seq"`
	Region       string   `json:"region"`
	Outcome      string   `json:"outcome"`
	Reason       string   `json:"reason"`
	Proof        string   `json:"proof,omitzero"`
	Within       *Circle  `json:"within,omitzero"`
	MaxKmOutside *float64 `json:"max_km_outside,omitzero"`
	MinKmInside  *float64 `json:"min_km_inside,omitzero"`
	Evidence     Evidence `json:"evidence"`
}

// Circle is everywhere within RadiusKm of Centre.
type Circle struct {
	Centre   Place   `json:"centre"`
	RadiusKm float64 `json:"radius_km"`
}

// Place is a position in degrees.
type Place struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
}

func (p Place) point() geo.Point { return geo.Point(p) }

// Evidence lists every verifier that was picked for a challenge.
type Evidence struct {
	Measurements []Measurement `json:"measurements"`
}

// Measurement is one picked verifier's part in a verdict.
type Measurement struct {
	Verifier string  `json:"verifier"`
	Counted  bool    `json:"counted"`
	RTTUs    int64   `json:"rtt_us,omitzero"`
	RadiusKm float64 `json:"radius_km,omitzero"`
	Reason   string  `json:"reason,omitempty"`
}

// Read is one look at a tenant's audit log while the load ran.
type Read struct {
	Tenant string  `json:"tenant"`
	SentMs float64 `json:"sent_ms"`
	// Seq and Challenge are those of the newest verdict that the read showed.
	Seq       uint64 `json:"seq"`
	Challenge string `json:"challenge,omitempty"`
}

// Site is where a verifier really is.
type Site struct {
	Metro    string
	Position geo.Point
}

// Record is everything that is known about a run.
type Record struct {
	Checks []Check
	// Audit has each tenant's verdicts in the order that the audit API gave them.
	Audit  []Verdict
	Reads  []Read
	Faults []Fault
	// Replicas names the ledger's.
	Replicas []string

	// Sites is keyed by verifier, and Centres and Regions by region.
	Sites   map[string]Site
	Centres map[string]geo.Point
	Regions map[string]*region.Region
	// SkewMs bounds how far apart two machines' times for one moment can be.
	SkewMs float64

	saved []*Verdict
}

// Saved returns, for each of Checks, the first verdict in Audit for its challenge, or nil.
// Neither list may change after the first call.
func (r *Record) Saved() []*Verdict {
	if r.saved != nil {
		return r.saved
	}
	byChallenge := make(map[string]*Verdict, len(r.Audit))
	for i := range slices.Backward(r.Audit) {
		byChallenge[r.Audit[i].Challenge] = &r.Audit[i]
	}
	r.saved = make([]*Verdict, len(r.Checks))
	for i := range r.Checks {
		if id := r.Checks[i].Challenge; id != "" {
			r.saved[i] = byChallenge[id]
		}
	}
	return r.saved
}

// Link returns the check's exchange with a verifier, or nil if there was none.
func (c *Check) Link(verifier string) *Link {
	for i := range c.Links {
		if c.Links[i].Verifier == verifier {
			return &c.Links[i]
		}
	}
	return nil
}
