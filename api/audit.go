package api

import "time"

// Limits on one audit read.
const (
	DefaultAuditLimit = 100
	MaxAuditLimit     = 1000
	MaxAuditWait      = 30 * time.Second
)

// AuditQuery selects a tenant's verdicts. The zero value starts at the first.
type AuditQuery struct {
	// After is the cursor: only verdicts with a higher Seq are returned.
	After uint64
	Limit int
	// Subject keeps one subject's verdicts.
	Subject string
	// Context keeps the verdicts with exactly that context. It has no index, so narrow the search by subject or time.
	Context string
	// Region keeps the verdicts about that region. It has no index either.
	Region string
	// Label keeps the verdicts of watched servers that had it then. Only an extract takes it.
	Label string
	// From and To keep the verdicts saved in that time.
	From, To time.Time
	// Wait is how long to wait for a verdict when there is none yet.
	Wait time.Duration
}

// AuditPage is a run of a tenant's verdicts, in the order that they were saved.
type AuditPage struct {
	Verdicts []Verdict `json:"verdicts"`
	// Next is the cursor for the following page.
	Next uint64 `json:"next"`
	// More says that the following page is worth reading at once.
	More bool `json:"more"`
}

// RecordPage is a run of a tenant's verdicts as the ledger stores them. They are unsigned, and
// so far cheaper to read than an AuditPage. A Head vouches for them through the chain.
type RecordPage struct {
	Records []Record `json:"records"`
	Next    uint64   `json:"next"`
	More    bool     `json:"more"`
}

// Record is one stored verdict and its place in the tenant's log.
type Record struct {
	Seq     uint64 `json:"seq"`
	SavedMs int64  `json:"saved_ms"`
	// Chain is the tenant's hash chain up to and including this verdict, in hexadecimal.
	Chain string `json:"chain"`
	// Body is the same as Evidence.Record.
	Body Bytes `json:"record"`
	// Redacted is set if the subject has been erased. Body then has only the record's hash, region and outcome.
	Redacted *Redaction `json:"redacted,omitzero"`
}

// Head is where a tenant's log ended when it was read.
type Head struct {
	HeadClaims
	// Token is a JWT of the claims, of type HeadType.
	Token string `json:"token"`
}

// HeadClaims are the signed contents of a Head.
type HeadClaims struct {
	Issuer string `json:"iss"`
	Tenant string `json:"tenant"`
	// Seq is 0 if the log is empty.
	Seq   uint64 `json:"seq"`
	Chain string `json:"chain"`
	// ReadMs is the ledger's time at the read, in Unix milliseconds. No later verdict is saved earlier.
	ReadMs int64 `json:"read_ms"`
	// Expired is the last verdict that has passed the tenant's retention period, if any has. The log now starts after it.
	Expired      uint64 `json:"expired,omitzero"`
	ExpiredChain string `json:"expired_chain,omitzero"`
}
