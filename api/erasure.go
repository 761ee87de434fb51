package api

import "time"

// RedactionType is the "typ" header of a Redaction's token.
const RedactionType = "regioncheck-redaction+jwt"

// MaxRetentionDays bounds a tenant's retention period, unless that is for ever.
const MaxRetentionDays = 36_600

// NewErasure asks to erase one of a tenant's subjects.
type NewErasure struct {
	Subject string `json:"subject"`
}

// Erasure is one that has been made. It does not name its subject.
type Erasure struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant"`
	// UpTo is the tenant's last verdict that was old enough at the time. Any of the subject's later ones are whole.
	UpTo uint64    `json:"up_to"`
	At   time.Time `json:"at"`
	// By is the ID of the API key that asked for it.
	By string `json:"by"`
	// Verdicts counts those that it redacted, and Kept the subject's that were below the tenant's least age.
	Verdicts uint64 `json:"verdicts"`
	Kept     uint64 `json:"kept"`
	// AtLeast says that the count did not reach the oldest verdict. The erasure does.
	AtLeast bool `json:"at_least,omitzero"`
}

// ErasureState says how far an erasure has come.
type ErasureState struct {
	Erasure
	// Purged says that every replica has taken the data off its disk and out of the archive. It is false while one does not answer.
	// With an archive it takes at least 15 minutes, since an upload can land that late.
	Purged bool `json:"purged"`
}

// NewHold asks to keep a subject from being erased.
type NewHold struct {
	Subject string `json:"subject"`
	// Label says what the hold is for. It is kept for ever, so it should not name the subject.
	Label string `json:"label,omitzero"`
}

// Hold keeps one subject from being erased, and all the tenant's verdicts from expiring. It does not name its subject.
type Hold struct {
	ID    string    `json:"id"`
	Label string    `json:"label,omitzero"`
	At    time.Time `json:"at"`
}

// Holds are what keeps a tenant's verdicts from erasure.
type Holds struct {
	LeastAgeDays uint32 `json:"least_age_days"`
	Holds        []Hold `json:"holds"`
}

// LeastAge is how old a verdict must be before an erasure covers it.
type LeastAge struct {
	Days uint32 `json:"days" member:"required"`
}

// Redaction marks a verdict whose subject has been erased. Of the rest of the verdict, only its
// challenge, tenant, number, time, region and outcome are left.
type Redaction struct {
	At time.Time `json:"at"`
	// By is the ID of the API key that asked for the erasure.
	By string `json:"by"`
	// Token is a JWT of the RedactionClaims, of type RedactionType. No gate accepts it.
	Token string `json:"token,omitzero"`
}

// RedactionClaims are the service's word for what a redacted verdict said, since it cannot be judged again.
type RedactionClaims struct {
	Issuer    string  `json:"iss"`
	Challenge string  `json:"challenge"`
	Tenant    string  `json:"tenant"`
	Seq       uint64  `json:"seq"`
	Region    string  `json:"region"`
	Outcome   Outcome `json:"outcome"`
	// SavedMs, EvidenceHash and Chain are as in the verdict's own Claims.
	SavedMs      int64  `json:"saved_ms"`
	EvidenceHash string `json:"evidence_hash"`
	Chain        string `json:"chain"`
	RedactedMs   int64  `json:"redacted_ms"`
	RedactedBy   string `json:"redacted_by"`
}

// Sentence says what became of the verdict.
func (r *Redaction) Sentence() string {
	return "Its subject was erased at " + r.At.Format(time.RFC3339) + " by the API key " + r.By + "."
}
