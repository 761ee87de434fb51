package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
)

// roundTrip checks that whatever decodes is the one encoding of its value.
func roundTrip[T any](t *testing.T, b []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	t.Helper()
	if value, err := decode(b); err == nil {
		require.Equal(t, b, encode(value))
	}
}

func FuzzPayloads(f *testing.F) {
	saved := entry.Saved{Tenant: "north", Seq: 3, TimeMs: 4, Body: []byte("body")}
	f.Add(Announcement{Term: 1, Leader: true, View: entry.View{Membership: entry.Membership{Replicas: []entry.Replica{{Name: "a"}}}}}.Encode())
	f.Add(EncodePage(entry.Page{Saved: []entry.Saved{saved}, Next: 3}))
	f.Add(EncodeQuery(entry.Query{Tenant: "north", Limit: -1}))
	f.Add(EncodeChanges(entry.Changes{Put: []entry.Entry{{Key: "a"}}, Deleted: []string{"b"}}, true))
	f.Add(EncodeResults([]entry.Result{{Saved: saved}, {Saved: entry.Saved{First: true}}, {Err: entry.ErrExpired}}))
	f.Add(EncodeResults([]entry.Result{{Saved: saved, Head: 300}, {Saved: saved, Tail: 1}, {Saved: saved}}))
	f.Add(Frame{Kind: KindSave, Marks: []entry.Mark{{TimeMs: 4}}}.appendHeader(nil, version.V1))
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, b, DecodeAnnouncement, Announcement.Encode)
		roundTrip(t, b, DecodeHead, EncodeHead)
		roundTrip(t, b, DecodeQuery, EncodeQuery)
		roundTrip(t, b, DecodePage, EncodePage)
		roundTrip(t, b, DecodePosition, EncodePosition)
		roundTrip(t, b, DecodeReport, Report.Encode)
		roundTrip(t, b, DecodeNumber, EncodeNumber)
		roundTrip(t, b, DecodeEntries, Entries.Encode)
		roundTrip(t, b, DecodeChangesRequest, ChangesRequest.Encode)
		roundTrip(t, b, DecodeRange, EncodeRange)
		roundTrip(t, b, DecodeRows, EncodeRows)
		if changes, more, err := DecodeChanges(b); err == nil {
			require.Equal(t, b, EncodeChanges(changes, more))
		}
		if results, err := DecodeResults(b, 3); err == nil {
			require.Len(t, results, 3)
		}
		known := new(version.Known)
		if frame, err := readFrame(bytes.NewReader(b), known); err == nil {
			require.LessOrEqual(t, headerSize+len(frame.Payload), len(b))
			require.True(t, bytes.HasPrefix(b, append(frame.appendHeader(nil, known.Active()), frame.Payload...)))
		}
	})
}

func TestFrameRefusals(t *testing.T) {
	_, err := readFrame(bytes.NewReader(append([]byte{1}, make([]byte, 15)...)), new(version.Known))
	require.ErrorContains(t, err, "first install release 0.8.0")
	_, err = readFrame(bytes.NewReader(append([]byte{6}, bytes.Repeat([]byte{255}, 15)...)), new(version.Known))
	require.ErrorContains(t, err, "over the limit")
}
