package evidence

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/signed"
)

// A redacted verdict cannot be judged again, and the chain covers only its hash. So the service signs what
// is left, or anyone could turn a verdict of an export into a redacted one with another outcome.

// A keyID names the signing key that a redaction needs.
type keyID string

// redactedEntry returns the entry of a record that is redacted, and its key. Verify checks what it takes from the token.
func redactedEntry(stored api.Record) (*entry, keyID, error) {
	claims, id, err := signed.Peek[api.RedactionClaims](stored.Redacted.Token)
	if err != nil {
		return nil, "", fmt.Errorf("verdict %d: %w", stored.Seq, err)
	}
	return &entry{gist: redactedGist(claims), Record: stored}, keyID(id), nil
}

func redactedGist(c *api.RedactionClaims) gist {
	return gist{Challenge: c.Challenge, Region: c.Region, Outcome: c.Outcome}
}

// redactedRecord returns the record of a verdict that is redacted.
func redactedRecord(v *api.Verdict) (api.Record, error) {
	claims, _, err := signed.Peek[api.RedactionClaims](v.Redacted.Token)
	if err != nil {
		return api.Record{}, err
	}
	return api.Record{Seq: v.Seq, SavedMs: claims.SavedMs, Chain: claims.Chain, Body: redactedBody(claims), Redacted: v.Redacted}, nil
}

func redactedBody(c *api.RedactionClaims) []byte {
	left := redaction.Redaction{Region: c.Region, Outcome: c.Outcome, AtMs: c.RedactedMs, By: c.RedactedBy}
	hash, _ := hex.DecodeString(c.EvidenceHash) // What is not a hash breaks the chain.
	copy(left.BodyHash[:], hash)
	return left.Encode()
}

func (id keyID) fetch(ctx context.Context, service *client.Client) (*api.JWK, error) {
	set, err := service.Keys(ctx)
	if i := slices.IndexFunc(set.Keys, func(k api.JWK) bool { return k.ID == string(id) }); i >= 0 {
		return &set.Keys[i], nil
	}
	return nil, errors.Join(err, fmt.Errorf("the service does not list its signing key %.40q", id))
}

// checkRedacted holds all of a redacted verdict to its token.
func (b *batch) checkRedacted(e *entry) error {
	c, err := signed.Open[api.RedactionClaims](e.Redacted.Token, b.keys, api.RedactionType)
	switch {
	case err != nil:
		return fmt.Errorf("the service did not sign its redaction: %w", err)
	case c.Tenant != b.tenant, c.Seq != e.Seq, c.SavedMs != e.SavedMs, c.Chain != e.Chain, e.gist != redactedGist(c), e.Basis != nil, !reflect.ValueOf(e.weighing).IsZero(),
		!bytes.Equal(e.Body, redactedBody(c)), !e.Redacted.At.Equal(time.UnixMilli(c.RedactedMs)), e.Redacted.By != c.RedactedBy:
		return errors.New("it is not what its redaction was signed for")
	}
	return nil
}
