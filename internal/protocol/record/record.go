// Package record defines a verdict as the ledger stores it, and how its judgement follows from
// the rest. Coordinators and the offline check both reach that judgement with Decide.
package record

import (
	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
)

// Record is one verdict with its evidence. It has its challenge's format, and is judged by that one's rules.
type Record struct {
	Challenge challenge.Challenge
	// Measurements has an entry for each of the challenge's picks.
	Measurements []Measurement
	Judgement    Judgement
}

// Measurement is what a coordinator had of one picked verifier, and what it made of that.
type Measurement struct {
	// Health is empty, or why the coordinator knew the verifier to be unfit since the challenge's issue.
	Health api.Discard
	// Report is as it was submitted, or empty.
	Report []byte

	// Discard is empty if the report counted. RadiusKm is zero unless it was valid.
	Discard  api.Discard
	RadiusKm float64
	// With hasDisc, errorKm is the listing's part of RadiusKm. The record stores only that, since the rest follows from the report.
	hasDisc bool
	errorKm float64
}

// Judgement is what the reports prove.
type Judgement struct {
	Outcome api.Outcome
	Reason  api.Reason
	// Within is nil if nothing is proven of where the key was, and MaxKmOutside then has no meaning.
	Within       *api.Circle
	MaxKmOutside float64
	// MinKmInside has a meaning only if hasDepth.
	MinKmInside float64
	Anchored    bool
	// Decision and Doubt have a meaning only if the terms have NearKm, and DeviceKmInside only if they have a device.
	Decision       api.Decision
	Doubt          api.Doubt
	DeviceKmInside float64
}

func (rec *Record) first() bool { return rec.Challenge.Format() == challenge.FirstFormat }

func (rec *Record) hasDepth() bool { return rec.Judgement.Outcome == api.Confirmed && !rec.first() }
