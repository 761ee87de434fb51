package api

// Sentence says what the reason means, for a person. The empty reason goes with Confirmed.
func (r Reason) Sentence() string { return sentences[r] }

var sentences = map[Reason]string{
	"":                       "A holder of the key was inside the region.",
	ReasonOutside:            "A holder of the key was outside the region.",
	ReasonTooFewVerifiers:    "Too few verifiers, or too few metros, gave a report that counts.",
	ReasonNotSurrounded:      "The verifiers that count do not surround the region's centre.",
	ReasonNearBorder:         "The round trips do not rule out that the key is beyond the border.",
	ReasonTooSlow:            "The round trips were too slow: too few count, or they leave an area wider than the region.",
	ReasonDiscsDisagree:      "No one place is near enough to every verifier to explain the round trips.",
	ReasonAddressMismatch:    "The verifiers saw different addresses, or not the expected one.",
	ReasonNoAnchor:           "No single verifier's disc lies wholly on one side of the border, or only one does where the policy requires two.",
	ReasonRestsOnOneVerifier: "What the round trips show rests on one verifier, and does not hold with its report left out.",
	ReasonDataNotProven:      "The answers were not shown to come from the committed data: it is missing, or has changed.",
	ReasonVerifiersDown:      "Verifiers that the region needs were down, so the check could not be confirmed. That says nothing against the subject.",
}
