// Package redaction defines what the ledger keeps in place of a record whose subject was erased.
// It has the record's hash, so the chain and all that was signed over it stay true.
package redaction

import (
	"bytes"
	"crypto/sha256"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/record"
)

// magic starts no record. Its last byte is the format's version.
const magic = "\xffredacted\x01"

// A Redaction is what is left of a record.
type Redaction struct {
	// BodyHash is the SHA-256 of the record. That held random bytes, so no guess can be tested against it.
	BodyHash [32]byte
	Region   string
	Outcome  api.Outcome
	// AtMs is the ledger's time of the erasure, and By the id of the API key that asked for it.
	AtMs int64
	By   string
}

// Of returns what an erasure leaves of a record, less its time and key. Of a redaction it returns that.
func Of(body []byte) Redaction {
	if r, redacted := Decode(body); redacted {
		return r
	}
	r := Redaction{BodyHash: sha256.Sum256(body)}
	if rec, err := record.Decode(body); err == nil { // What is not a record must be erased all the same.
		r.Region, r.Outcome = rec.Challenge.Region, rec.Judgement.Outcome
	}
	return r
}

// Encode returns the body that stands in place of the record.
func (r Redaction) Encode() []byte {
	b := codec.AppendBytes(codec.AppendBytes(append([]byte(magic), r.BodyHash[:]...), r.Region), string(r.Outcome))
	return codec.AppendBytes(codec.AppendUvarints(b, uint64(r.AtMs)), r.By)
}

// Decode reads what Encode wrote. It returns false for any other body.
func Decode(body []byte) (r Redaction, redacted bool) {
	rest, redacted := bytes.CutPrefix(body, []byte(magic))
	if !redacted {
		return r, false
	}
	fields := codec.NewReader(rest)
	fields.Fill(r.BodyHash[:])
	r.Region, r.Outcome, r.AtMs, r.By = string(fields.Bytes()), api.Outcome(fields.Bytes()), int64(fields.Uvarint()), string(fields.Bytes())
	return r, fields.Close() == nil
}

// Is reports whether a body is a redaction.
func Is(body []byte) bool {
	_, redacted := Decode(body)
	return redacted
}

// BodyHash returns the SHA-256 of the record that was saved, whether or not it has been redacted since.
func BodyHash(body []byte) [32]byte {
	if r, redacted := Decode(body); redacted {
		return r.BodyHash
	}
	return sha256.Sum256(body)
}
