package recordtest

import (
	"encoding/binary"
	"net/netip"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/challenge"
)

// OlderBody returns a challenge's body as release 0.3.0 wrote it, under the number of any format from 1 to 3.
// Format 1 differs only if an address is expected.
func OlderBody(format byte, t challenge.Terms) []byte {
	b := append(binary.BigEndian.AppendUint64([]byte{format}, t.Epoch), t.Random[:]...)
	b = codec.AppendFloat(codec.AppendUvarints(b, uint64(t.IssuedMs), uint64(t.FreshSeconds)), t.Speed)
	b = append(codec.AppendBytes(codec.AppendBytes(b, t.Tenant), t.Region), t.RegionHash[:]...)
	b = codec.AppendBytes(append(codec.AppendBytes(b, t.Subject), t.SubjectKey[:]...), t.Context)
	b = append(b, byte(t.Spares<<4)|codec.Flag(t.Hint != nil, 1)|codec.Flag(t.Data != nil, 2)|codec.Flag(t.Slot, 4))
	if t.Hint != nil {
		b = codec.AppendFloat(codec.AppendFloat(b, t.Hint.Lat), t.Hint.Lon)
	}
	if t.Data != nil {
		b = t.Data.Append(b)
	}
	b = codec.AppendList(b, t.Expect, func(b []byte, p netip.Prefix) []byte {
		return append(codec.AppendBytes(b, p.Addr().AsSlice()), byte(p.Bits()))
	})
	b = append(codec.AppendBool(append(b, byte(t.Policy.MinVerifiers)), t.Policy.SurvivesLiar()), byte(t.Policy.Anchors()))
	return codec.AppendList(b, t.Picks, func(b []byte, pick challenge.Pick) []byte {
		b = binary.BigEndian.AppendUint64(append(codec.AppendBytes(b, pick.Verifier), pick.Listing[:]...), pick.Run)
		return codec.AppendUvarints(b, uint64(pick.Clock))
	})
}

// InOlderFormat returns the challenge that has OlderBody. It panics if that format cannot hold the terms.
func InOlderFormat(format byte, t challenge.Terms) challenge.Challenge {
	c, err := challenge.Decode(OlderBody(format, t))
	if err != nil {
		panic(err)
	}
	return c
}
