// Package recordpage is the binary form of a page of records, which costs a small part of what JSON does.
//
// A page is its version (1), next, more, and a list of records. Each is its seq, saved_ms, chain as text, body, and
// its redaction as JSON or nothing. Numbers, lengths and counts are varints.
package recordpage

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
)

// MediaType asks for this form in a request's Accept. A service of 0.5.1 or earlier answers with JSON anyway.
const MediaType = "application/vnd.regioncheck.records"

const version = 1

// Encode returns the page in this form.
func Encode(page *api.RecordPage) (_ []byte, err error) {
	size := 32
	for i := range page.Records {
		size += 96 + len(page.Records[i].Body)
	}
	b := codec.AppendBool(codec.AppendUvarints(append(make([]byte, 0, size), version), page.Next), page.More)
	b = codec.AppendList(b, page.Records, func(b []byte, r api.Record) []byte {
		var redaction []byte
		if r.Redacted != nil && err == nil {
			redaction, err = json.Marshal(r.Redacted)
		}
		b = codec.AppendBytes(codec.AppendUvarints(b, r.Seq, uint64(r.SavedMs)), r.Chain)
		return codec.AppendBytes(codec.AppendBytes(b, r.Body), redaction)
	})
	return b, err
}

// Decode reads what Encode wrote, or JSON. The records share memory with it.
func Decode(encoded []byte) (*api.RecordPage, error) {
	if bytes.HasPrefix(encoded, []byte("{")) {
		page := new(api.RecordPage)
		return page, json.Unmarshal(encoded, page)
	}
	r := codec.NewReader(encoded)
	r.Require(r.Below(256) == version)
	page := &api.RecordPage{Next: r.Uvarint(), More: r.Bool()}
	count := r.Uvarint()
	r.Require(count <= api.MaxAuditLimit)
	page.Records = make([]api.Record, min(count, api.MaxAuditLimit))
	for i := range page.Records {
		page.Records[i] = api.Record{Seq: r.Uvarint(), SavedMs: int64(r.Uvarint()), Chain: string(r.Bytes()), Body: r.Bytes()}
		if redaction := r.Bytes(); len(redaction) > 0 {
			r.Require(json.Unmarshal(redaction, &page.Records[i].Redacted) == nil)
		}
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("the page of records is %w", err)
	}
	return page, nil
}
