package api

import "time"

// Outcome is what a check found. Only Confirmed may let a subject through.
type Outcome string

// The outcomes.
const (
	Confirmed    Outcome = "CONFIRMED"
	Rejected     Outcome = "REJECTED"
	Inconclusive Outcome = "INCONCLUSIVE"
)

// Reason says why an outcome is not Confirmed.
type Reason string

// The reasons. ReasonOutside goes with Rejected, and the rest with Inconclusive.
const (
	ReasonOutside            Reason = "outside"
	ReasonTooFewVerifiers    Reason = "too_few_verifiers"
	ReasonNotSurrounded      Reason = "not_surrounded"
	ReasonNearBorder         Reason = "near_border"
	ReasonTooSlow            Reason = "too_slow"
	ReasonDiscsDisagree      Reason = "discs_disagree"
	ReasonAddressMismatch    Reason = "address_mismatch"
	ReasonNoAnchor           Reason = "no_anchor"
	ReasonRestsOnOneVerifier Reason = "rests_on_one_verifier"
	ReasonDataNotProven      Reason = "data_not_proven"
	ReasonVerifiersDown      Reason = "verifiers_down"
)

// Discard says why a picked verifier did not count.
type Discard string

// The discards. Only a DiscardTooSlow report still bounds where the subject can be.
const (
	DiscardMissing       Discard = "missing"
	DiscardBadSignature  Discard = "bad_signature"
	DiscardDown          Discard = "down"
	DiscardRestarted     Discard = "restarted"
	DiscardPaused        Discard = "paused"
	DiscardRevoked       Discard = "revoked"
	DiscardSetAside      Discard = "set_aside"
	DiscardClockJumped   Discard = "clock_jumped"
	DiscardTooFewAnswers Discard = "too_few_answers"
	DiscardTooSlow       Discard = "too_slow"
	DiscardNoData        Discard = "no_data"
	// DiscardNotCalled is a spare with no report. It says nothing of that verifier's health.
	DiscardNotCalled Discard = "not_called"
	// DiscardLate had not yet answered the roll call when the others gave CONFIRMED.
	DiscardLate Discard = "late"
	// DiscardBadAnswers carried its answers for the judge to check, and one was not valid. Before ItemisedRule that one may be another report's.
	DiscardBadAnswers Discard = "bad_answers"
)

// Proof says what a check located.
type Proof string

// The proofs.
const (
	// ProofKey locates a holder of the key, and says nothing of any data.
	ProofKey Proof = "key"
	// ProofData also locates the sampled blocks of committed data.
	ProofData Proof = "data"
)

// CurrentRule is the Rule of new verdicts, from cluster version 2 on.
const CurrentRule = 3

// DatedRule is CurrentRule, but times travel by the devices' dates. From cluster version 3 on, it is the Rule of each
// verdict that has Travel or a dated device. On any other the two agree.
const DatedRule = 4

// DiscsRule is DatedRule, but tests the device against each disc, and gives DecisionNeither to a CONFIRMED whose device or
// travel speaks against it. From cluster version 4 on, it is the Rule of each verdict that has Travel or a Device.
const DiscsRule = 5

// CarriedRule is DiscsRule, but a report may carry its two answers in place of its verifier's word, and gives a disc if the
// judge finds them valid. From cluster version 4 on, it is the Rule of each verdict that has such a report.
const CarriedRule = 6

// ItemisedRule is CarriedRule, but takes one by one what that takes together: each earlier place of the subject, each report's
// carried answers, and each doubt that could stop a CONFIRMED. From cluster version 5 on, it is the Rule of each verdict that has
// Travel, a Decision in a region with zones, or a report with DiscardBadAnswers.
const ItemisedRule = 7

// Finding is what a verdict says. It stands both in the answer and, signed, in its token.
type Finding struct {
	Challenge string `json:"challenge"`
	Tenant    string `json:"tenant"`
	// Seq numbers the tenant's verdicts from 1, in the order that they were saved.
	Seq     uint64  `json:"seq"`
	Region  string  `json:"region"`
	Outcome Outcome `json:"outcome"`
	Reason  Reason  `json:"reason"`
	// Rule is the version of the rules that it was judged by. It is absent in the first, whose
	// figures hold neither against copies of a key nor against a lying verifier.
	Rule int `json:"rule,omitzero"`
	// Proof is absent in the first rule, which knew only ProofKey. Data is the commitment, with ProofData.
	Proof Proof  `json:"proof,omitzero"`
	Data  string `json:"data,omitzero"`
	// Waived lists the protections that the ask went without. The figures go without them too.
	Waived []Waiver `json:"waived,omitempty"`
	// Within holds a holder of the subject's key. It is absent if there are too few reports for the policy, or the
	// reason is ReasonDiscsDisagree or ReasonAddressMismatch.
	Within *Circle `json:"within,omitzero"`
	// MaxKmOutside says that a holder of the key was at most this far from the region. It comes with Within.
	MaxKmOutside *float64 `json:"max_km_outside,omitzero"`
	// MinKmInside says that a holder of the key was at least this far inside the border. It comes with Confirmed.
	MinKmInside *float64 `json:"min_km_inside,omitzero"`
	// Addresses are where the verifiers saw the answers come from, each once. They need two valid reports.
	Addresses []string `json:"addresses,omitempty"`
	// TCPGapMs is by how much the key's round trip was longer than TCP's own, at the verifier where that was second least.
	// A proxy that ends the connection leaves such a gap, and so do jitter and a slow key. A small one does not show that
	// there is no tunnel. It needs an ask with MaxTCPGapMs, and two valid reports over WebSocket.
	TCPGapMs *float64 `json:"tcp_gap_ms,omitzero"`
	// Anchored says that one verifier's disc lies wholly inside the region.
	Anchored bool `json:"anchored"`
	// Decision weighs all the above together with the Device. It comes with NearKm.
	Decision Decision `json:"decision,omitzero"`
	// Doubt is the cause of DecisionNeither, and empty with DecisionNear. With DecisionConfirmed it can only be about the device or travel.
	Doubt Doubt `json:"doubt,omitzero"`
	// Doubts are all that hold, in their order, so Doubt is among them. They come with DiscsRule, and with any ask that
	// needed cluster version 4.
	Doubts []Doubt `json:"doubts,omitempty"`
	// NearKm, Device, Reference, Trigger, Network, PatienceMs and MaxTCPGapMs are the ask's.
	NearKm      *float64      `json:"near_km,omitzero"`
	Device      *StatedDevice `json:"device,omitzero"`
	Reference   Reference     `json:"reference,omitzero"`
	Trigger     Trigger       `json:"trigger,omitzero"`
	Network     Network       `json:"network,omitzero"`
	PatienceMs  int           `json:"patience_ms,omitzero"`
	MaxTCPGapMs int           `json:"max_tcp_gap_ms,omitzero"`
	// Zones is set if the region has exclusion zones. Outcome takes no notice of them.
	Zones *ZoneFinding `json:"zones,omitzero"`
	// Travel is set if the ask had a previous verdict, recent enough to rule any place out.
	Travel *Travel `json:"travel,omitzero"`
	// Recheck is the region's rule.
	Recheck Recheck `json:"recheck,omitzero"`
	// LifeSeconds is how long after its challenge's issue the verdict is fresh. It comes with any of the above from Trigger on, with
	// a device's date or flags, and with DiscsRule. It overrules "exp", which may be NeverFresh.
	LifeSeconds *int64 `json:"life_seconds,omitzero"`
}

// Verdict is the saved answer to a challenge.
type Verdict struct {
	Finding
	Subject string    `json:"subject"`
	SavedAt time.Time `json:"saved_at"`
	// Token is a JWT of the verdict's Claims. Trust it, not the fields beside it, if the
	// verdict came by way of the subject.
	Token    string    `json:"token"`
	Evidence *Evidence `json:"evidence,omitzero"`
	// Redacted is set if the subject has been erased. The verdict then has no Subject, Token or Evidence.
	Redacted *Redaction `json:"redacted,omitzero"`
	// RetryHint says that a new challenge, asked with this as its hint, may be confirmed. It comes only in the answer to
	// a submission whose ask had no hint. It is an estimate, which is neither signed nor saved.
	RetryHint *Point `json:"retry_hint,omitzero"`
}

// Issuer is the "iss" claim of every verdict.
const Issuer = "regioncheck"

// The "typ" header of each kind of token. They are signed with the same keys.
const (
	VerdictType = "JWT"
	HeadType    = "regioncheck-head+jwt"
)

// LeastSpeed is the lowest signal speed, in km per ms, that bounds real fibre. A verdict with a
// lower one comes from a lab, and proves nothing about the real world.
const LeastSpeed = 205

// Claims are the signed contents of a verdict's token. All come from the saved record.
type Claims struct {
	Finding
	Issuer     string `json:"iss"`
	Subject    string `json:"sub"`
	SubjectKey string `json:"subject_key"`
	Context    string `json:"context"`
	// IssuedAt is when the challenge was issued and Expires when the verdict stops being
	// fresh, in Unix seconds. See FreshUntil.
	IssuedAt int64 `json:"iat"`
	Expires  int64 `json:"exp"`
	// SavedMs is the ledger's time when it saved the verdict, in Unix milliseconds.
	SavedMs    int64  `json:"saved_ms"`
	RegionHash string `json:"region_hash"`
	Policy     Policy `json:"policy,omitzero"`
	// Speed is the signal speed that the judge assumed, in km per ms.
	Speed   float64 `json:"speed"`
	Picked  int     `json:"picked"`
	Counted int     `json:"counted"`
	// EvidenceHash is the SHA-256 of Evidence.Record, and Chain the tenant's hash chain up to
	// and including this verdict, both in hexadecimal.
	EvidenceHash string `json:"evidence_hash"`
	Chain        string `json:"chain"`
}

// Evidence is what a verdict rests on.
type Evidence struct {
	// Measurements lists every picked verifier.
	Measurements []Measurement `json:"measurements"`
	// Record is the verdict as the ledger stores it: the challenge, the signed reports, what
	// was known of each verifier's health, and the judgement.
	Record Bytes `json:"record"`
}

// Measurement is one picked verifier's part in a verdict.
type Measurement struct {
	Verifier string `json:"verifier"`
	// Listing is the id of the verifier's Listing at the time.
	Listing string  `json:"listing"`
	Counted bool    `json:"counted"`
	Reason  Discard `json:"reason,omitzero"`
	// RTTMicros, rounded up, RadiusKm and Address are given for a valid report.
	RTTMicros int64   `json:"rtt_us,omitzero"`
	RadiusKm  float64 `json:"radius_km,omitzero"`
	Address   string  `json:"address,omitzero"`
	// TCPMicros is the least round trip that TCP measured on its connection, if that was asked for.
	TCPMicros int64 `json:"tcp_us,omitzero"`
	// Report is the verifier's signed report, as it was submitted.
	Report Bytes `json:"report,omitzero"`
}

// Listing ties a verifier's report key to its position. A new key or position is a new listing.
type Listing struct {
	Verifier string  `json:"verifier"`
	Metro    string  `json:"metro"`
	Position Point   `json:"position"`
	ErrorKm  float64 `json:"error_km"`
	Key      string  `json:"key"`
}
