// Package verdict signs what the ledger holds. It takes only the ledger's own answers, so nothing
// is signed before it is saved.
package verdict

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/buffers"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/quickjson"
	"regioncheck/internal/protocol/record"
)

// Decode returns the record that the ledger holds.
func Decode(saved ledger.Saved) (*record.Record, error) {
	rec, err := record.Decode(saved.Body)
	if err != nil {
		return nil, fmt.Errorf("verdict %d of %s: %w", saved.Seq, saved.Tenant, err)
	}
	return rec, nil
}

// Unsigned returns a saved record as a verdict with no token, and what its token would claim.
func Unsigned(saved ledger.Saved, decoded *record.Record, withEvidence bool) (*api.Verdict, api.Claims) {
	claims := decoded.Claims(saved.Body, record.Place{Seq: saved.Seq, TimeMs: saved.TimeMs, Chain: saved.Chain})
	verdict := &api.Verdict{Finding: claims.Finding, Subject: claims.Subject, SavedAt: time.UnixMilli(saved.TimeMs).UTC()}
	if withEvidence {
		verdict.Evidence = decoded.Evidence(saved.Body)
	}
	return verdict, claims
}

// Of returns a saved record as a signed verdict. decoded is saved.Body's record, or nil.
func Of(saved ledger.Saved, decoded *record.Record, keys *keyring.Ring, withEvidence bool) (_ *api.Verdict, err error) {
	if left := Redacted(saved); left != nil {
		return signRedacted(left, saved, keys)
	} else if decoded == nil {
		if decoded, err = Decode(saved); err != nil {
			return nil, err
		}
	}
	verdict, claims := Unsigned(saved, decoded, withEvidence)
	if verdict.Token, err = sign(&claims, api.VerdictType, keys); err != nil {
		return nil, err
	}
	return verdict, nil
}

// Head returns the signed end of a tenant's log.
func Head(tenant string, head ledger.Head, keys *keyring.Ring) (*api.Head, error) {
	claims := api.HeadClaims{Issuer: api.Issuer, Tenant: tenant, Seq: head.Seq, Chain: hex.EncodeToString(head.Chain[:]), ReadMs: head.TimeMs}
	if head.Expired != 0 {
		claims.Expired, claims.ExpiredChain = head.Expired, hex.EncodeToString(head.ExpiredChain[:])
	}
	token, err := sign(&claims, api.HeadType, keys)
	return &api.Head{HeadClaims: claims, Token: token}, err
}

// sign writes the JWT itself, since a library would sign with the slower crypto/ed25519.
// Tokens are only ever read through a library.
func sign(claims any, tokenType string, keys *keyring.Ring) (string, error) {
	scratch := buffers.Get()
	defer buffers.Put(scratch)
	if err := quickjson.Write(scratch, claims); err != nil {
		return "", err
	}
	kid, signer := keys.Signer()
	encoding := base64.RawURLEncoding
	scratch.Grow(encoding.EncodedLen(scratch.Len()) + 256)
	payload, token := scratch.Bytes(), scratch.AvailableBuffer()
	token = encoding.AppendEncode(token, []byte(`{"alg":"EdDSA","typ":"`+tokenType+`","kid":"`+kid+`"}`))
	token = encoding.AppendEncode(append(token, '.'), payload)
	signature := signer.Sign(token)
	return string(encoding.AppendEncode(append(token, '.'), signature[:])), nil
}
