package history

import (
	"time"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// Verdict is a line of audit.jsonl, less the fields that the checker does not need.
type Verdict struct {
	Challenge    string    `json:"challenge"`
	Tenant       string    `json:"tenant"`
	Subject      string    `json:"subject,omitzero"`
	Seq          uint64    `json:"seq"`
	SavedAt      time.Time `json:"saved_at,omitzero"`
	Region       string    `json:"region"`
	Outcome      string    `json:"outcome"`
	Reason       string    `json:"reason"`
	Rule         int       `json:"rule,omitzero"`
	Proof        string    `json:"proof,omitzero"`
	Within       *Circle   `json:"within,omitzero"`
	MaxKmOutside *float64  `json:"max_km_outside,omitzero"`
	MinKmInside  *float64  `json:"min_km_inside,omitzero"`
	Evidence     Evidence  `json:"evidence"`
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

// Truth is what the lab knows of the world, and of what it did to the cluster.
type Truth struct {
	Faults []Fault
	// Replicas names the ledger's.
	Replicas []string

	// Sites is keyed by verifier, and Centres and Regions by region.
	Sites   map[string]Site
	Centres map[string]geo.Point
	Regions map[string]*region.Region
	// SkewMs bounds how far a fault's times can be from a check's times for the same moments.
	SkewMs float64
}

// Record is a part of a run.
type Record struct {
	Truth
	Checks []Check
	// Saved has, for each of Checks, its verdict in the audit log, or nil.
	Saved []*Verdict
	// Audit has the next verdicts of the logs, which need not be those of Checks.
	Audit []Verdict
}

func (r *Record) add(c *Check, saved *Verdict) {
	r.Checks = append(r.Checks, *c)
	r.Saved = append(r.Saved, saved)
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
