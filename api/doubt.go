package api

import (
	"fmt"
	"math"
	"strings"
	"time"
)

var doubtSentences = map[Doubt]string{
	DoubtOtherAddress:       "The verifiers saw another address than the one that was expected.",
	DoubtUnmeasured:         "Too few probes were answered to place the key.",
	DoubtTCPGap:             "Too few verifiers were reached over WebSocket to compare the key's round trip with TCP's.",
	DoubtInZone:             "The subject is in an exclusion zone.",
	DoubtImpossibleTravel:   "The subject cannot have come here since its previous check.",
	DoubtDeviceFlagged:      "The device's own platform has flagged it.",
	DoubtDeviceStale:        "The device's position was measured too long before or after the check.",
	DoubtNoDevice:           "The ask had no position of the device.",
	DoubtDeviceOutside:      "The device says that it is outside the region.",
	DoubtDeviceVague:        "The device's position is too vague for one so near the border.",
	DoubtDeviceContradicted: "Timing contradicts the device's position.",
	DoubtZonesUnproven:      "The subject is not shown to be clear of the exclusion zones.",
}

// Why says what refused a subject, with every doubt, or else why the outcome is what it is.
func (f *Finding) Why() string {
	if f.Decision == DecisionNear {
		return "The device says that it is inside, and timing puts the key near enough. That is no confirmation."
	}
	if f.Decision != DecisionNeither {
		return f.Reason.Sentence()
	}
	parts := []string{f.sentenceOf(f.Doubt)}
	for _, doubt := range f.Doubts {
		if doubt != f.Doubt {
			parts = append(parts, f.sentenceOf(doubt))
		}
	}
	if f.Doubts == nil && f.Outcome == Confirmed && f.Doubt == DoubtNoDevice { // Before ItemisedRule, that hid the cause.
		parts = append(parts, doubtSentences[DoubtZonesUnproven])
	}
	if f.Outcome == Rejected || f.MaxKmOutside == nil { // Its reason is then a cause too.
		parts = append(parts, f.Reason.Sentence())
	}
	return strings.Join(parts, " ")
}

func (f *Finding) sentenceOf(doubt Doubt) string {
	switch {
	case doubt == DoubtTooFar && f.MaxKmOutside != nil && f.NearKm != nil:
		return fmt.Sprintf("Timing puts the key only within %.0f km of the region, and the limit is %g.", math.Ceil(*f.MaxKmOutside), *f.NearKm)
	case doubt == DoubtTCPGap && f.TCPGapMs != nil:
		return fmt.Sprintf("The key answered %g ms later than TCP did, as it would behind a proxy, and the limit is %d.", *f.TCPGapMs, f.MaxTCPGapMs)
	case doubt == DoubtImpossibleTravel && f.Travel != nil && f.Travel.ClearsAt != 0:
		return fmt.Sprintf("%s That clears at %s.", doubtSentences[doubt], time.Unix(f.Travel.ClearsAt, 0).UTC().Format(time.RFC3339))
	}
	return doubtSentences[doubt]
}
