package verdict

import (
	"encoding/hex"
	"time"

	"regioncheck/api"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/redaction"
)

// Redacted returns what is left of a verdict whose subject was erased, with no token. It returns nil for any other.
func Redacted(saved ledger.Saved) *api.Verdict {
	left, redacted := redaction.Decode(saved.Body)
	if !redacted {
		return nil
	}
	return &api.Verdict{
		Finding: api.Finding{Challenge: saved.ID.String(), Tenant: saved.Tenant, Seq: saved.Seq, Region: left.Region, Outcome: left.Outcome},
		SavedAt: time.UnixMilli(saved.TimeMs).UTC(), Redacted: &api.Redaction{At: time.UnixMilli(left.AtMs).UTC(), By: left.By},
	}
}

func signRedacted(v *api.Verdict, saved ledger.Saved, keys *keyring.Ring) (_ *api.Verdict, err error) {
	hash := redaction.BodyHash(saved.Body)
	v.Redacted.Token, err = sign(&api.RedactionClaims{
		Issuer: api.Issuer, Challenge: v.Challenge, Tenant: v.Tenant, Seq: v.Seq, Region: v.Region, Outcome: v.Outcome, SavedMs: saved.TimeMs,
		EvidenceHash: hex.EncodeToString(hash[:]), Chain: hex.EncodeToString(saved.Chain[:]), RedactedMs: v.Redacted.At.UnixMilli(), RedactedBy: v.Redacted.By,
	}, api.RedactionType, keys)
	return v, err
}

// Record returns a verdict as the ledger stores it. Only a redaction needs a signature.
func Record(saved ledger.Saved, keys *keyring.Ring) (stored api.Record, err error) {
	stored = api.Record{Seq: saved.Seq, SavedMs: saved.TimeMs, Chain: hex.EncodeToString(saved.Chain[:]), Body: saved.Body}
	if v := Redacted(saved); v != nil {
		stored.Redacted = v.Redacted
		_, err = signRedacted(v, saved, keys)
	}
	return stored, err
}
