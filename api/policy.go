package api

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Waiver names a protection that an ask goes without.
type Waiver string

// The waivers.
const (
	// WaiveAnchor lets copies of a key outside the region pass, if they share an address.
	WaiveAnchor Waiver = "anchor"
	// WaiveSurviveLiar lets one lying, misplaced or slow-clocked verifier confirm a key outside.
	WaiveSurviveLiar Waiver = "survive_liar"
)

// Policy changes what CONFIRMED needs. The zero value is the default rule: one disc wholly inside
// the region (an anchor), and an overlap that stays inside with any one report left out.
type Policy struct {
	// MinVerifiers is how many reports must count, from 4 to MaxVerifiers, for CONFIRMED, for the signed figures and so for near.
	// Without it CONFIRMED needs 4, and the figures two that may be too slow to count.
	MinVerifiers int `json:"min_verifiers,omitzero"`
	// TwoAnchors requires two discs wholly inside, which stops one lying verifier together with copies of the key.
	// It is off by default because it needs two verifiers inside the region, near the subject: on the lab's first
	// fleet it confirms 32% of honest bettors on fibre, where the default confirms 42%. Turn it on where a cheater
	// might control a verifier and the region has two inside. See journal/default-rule.md.
	TwoAnchors bool `json:"two_anchors,omitzero"`
	// Waive is the only way to ask for less. A gate refuses a waiver that it was not told of.
	Waive []Waiver `json:"waive,omitempty"`
	// SurviveLiar and Anchor say, in a verdict's Claims, that the protection applied. In an ask
	// they change nothing: use SurvivesLiar and Anchors to see what a policy requires.
	SurviveLiar bool `json:"survive_liar,omitzero"`
	Anchor      bool `json:"anchor,omitzero"`
}

// Anchors is how many discs must lie wholly inside the region: 0, 1 or 2.
func (p Policy) Anchors() int {
	switch {
	case p.TwoAnchors:
		return 2
	case slices.Contains(p.Waive, WaiveAnchor):
		return 0
	}
	return 1
}

// SurvivesLiar reports whether the proof must hold with any one report left out.
func (p Policy) SurvivesLiar() bool {
	return p.TwoAnchors || !slices.Contains(p.Waive, WaiveSurviveLiar)
}

// Waived returns the protections that the policy goes without, each once and in a fixed order.
func (p Policy) Waived() (waived []Waiver) {
	if p.Anchors() == 0 {
		waived = append(waived, WaiveAnchor)
	}
	if !p.SurvivesLiar() {
		waived = append(waived, WaiveSurviveLiar)
	}
	return waived
}

// Check returns what is wrong with the policy, if anything is.
func (p Policy) Check() error {
	if p.MinVerifiers != 0 && (p.MinVerifiers < MinVerifiers || p.MinVerifiers > MaxVerifiers) {
		return fmt.Errorf("policy.min_verifiers must be from %d to %d", MinVerifiers, MaxVerifiers)
	}
	for _, waiver := range p.Waive {
		switch {
		case waiver != WaiveAnchor && waiver != WaiveSurviveLiar:
			return fmt.Errorf("policy.waive takes %q and %q, not %.40q", WaiveAnchor, WaiveSurviveLiar, waiver)
		case p.TwoAnchors:
			return errors.New("policy.two_anchors cannot go with a waiver")
		case waiver == WaiveAnchor && p.Anchor, waiver == WaiveSurviveLiar && p.SurviveLiar:
			return fmt.Errorf("policy both requires and waives %s", waiver)
		}
	}
	return nil
}

// RuleAndWaivers returns both for a person to read. With no waiver the second is empty. A verdict of the first
// rule had a protection only if its ask named it, so its waivers are "unstated". A redacted verdict has neither.
func (v *Verdict) RuleAndWaivers() (rule, waivers string) {
	switch {
	case v.Redacted != nil:
		return "", ""
	case v.Rule == 0:
		return "1", "unstated"
	}
	return strconv.Itoa(v.Rule), JoinWaivers(v.Waived)
}

// JoinWaivers returns the waivers as one word, such as "anchor+survive_liar".
func JoinWaivers(waivers []Waiver) string {
	names := make([]string, len(waivers))
	for i, waiver := range waivers {
		names[i] = string(waiver)
	}
	return strings.Join(names, "+")
}
