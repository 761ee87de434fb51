package challenge

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/dataproof"
)

// One byte says which optional fields follow it, so those that an ask lacks take no room. Two of its bits hold the reference.
const (
	hasData = 1 << iota
	isSlot
	hasExpect
	hasNearKm
	hasDevice
	referenceShift = iota
	hasExtras      = 1 << 7
)

// The picks begin with their number and that of the spares in one byte, and then these flags.
const (
	verifiersDown = 1 << iota
	// wideRuns says that runs take eight bytes and not four, as those of verifiers before release 0.4.0 do.
	wideRuns
	sparesShift = 4
)

// The policy's byte has the least number of verifiers in its lower half.
const (
	survivesLiar = 1 << 4
	anchorsShift = 5
)

// references are stored as their positions.
var references = [...]api.Reference{"", api.ReferencePass, api.ReferenceFail}

// appendFixed appends the fields that every challenge has. A slot's id covers only these.
func (t *Terms) appendFixed(b []byte) []byte {
	if b = append(b, CurrentFormat); t.Slot {
		b = binary.BigEndian.AppendUint64(b, t.Epoch)
	} else {
		b = append(b, t.Random[:]...)
	}
	b = codec.AppendDecimal(codec.AppendUvarints(b, uint64(t.IssuedMs), uint64(t.FreshSeconds)), t.Speed)
	b = append(codec.AppendBytes(codec.AppendBytes(b, t.Tenant), t.Region), t.RegionHash[:]...)
	b = codec.AppendBytes(append(codec.AppendBytes(b, t.Subject), t.SubjectKey[:]...), t.Context)
	return append(b, byte(t.Policy.MinVerifiers|t.Policy.Anchors()<<anchorsShift)|codec.Flag(t.Policy.SurvivesLiar(), survivesLiar))
}

func (t *Terms) appendOptional(b []byte) []byte {
	b = append(b, codec.Flag(t.Data != nil, hasData)|codec.Flag(t.Slot, isSlot)|codec.Flag(len(t.Expect) > 0, hasExpect)|
		codec.Flag(t.NearKm != nil, hasNearKm)|codec.Flag(t.Device != nil, hasDevice)|codec.Flag(t.HasExtras(), hasExtras)|
		byte(slices.Index(references[:], t.Reference)<<referenceShift))
	if t.Data != nil {
		b = t.Data.Append(b)
	}
	if len(t.Expect) > 0 {
		b = codec.AppendList(b, t.Expect, func(b []byte, p netip.Prefix) []byte {
			return append(codec.AppendBytes(b, p.Addr().AsSlice()), byte(p.Bits()))
		})
	}
	if t.NearKm != nil {
		b = codec.AppendDecimal(b, *t.NearKm)
	}
	if d := t.Device; d != nil {
		b = codec.AppendDecimal(codec.AppendDecimal(codec.AppendDecimal(b, d.Position.Lat), d.Position.Lon), d.AccuracyKm)
	}
	if t.HasExtras() {
		b = codec.AppendBytes(b, t.encodeExtras())
	}
	return b
}

func (t *Terms) hasWideRuns() bool {
	return slices.ContainsFunc(t.Picks, func(p Pick) bool { return p.Run > math.MaxUint32 })
}

func (t *Terms) appendPicks(b []byte) []byte {
	wide := t.hasWideRuns()
	b = append(b, byte(len(t.Picks)|t.Spares<<sparesShift), codec.Flag(t.VerifiersDown, verifiersDown)|codec.Flag(wide, wideRuns))
	for i := range t.Picks {
		pick := &t.Picks[i]
		if b = append(codec.AppendBytes(b, pick.Verifier), pick.Listing[:]...); wide {
			b = binary.BigEndian.AppendUint64(b, pick.Run)
		} else {
			b = binary.BigEndian.AppendUint32(b, uint32(pick.Run))
		}
		if t.Slot {
			b = binary.AppendUvarint(b, uint64(pick.Clock))
		}
	}
	return b
}

// Decode reads a challenge's Body, which the result keeps.
func Decode(body []byte) (c Challenge, _ error) {
	if len(body) > 0 && (body[0] < FirstFormat || body[0] > CurrentFormat) {
		return Challenge{}, fmt.Errorf("challenge format %d is unknown to this version", body[0])
	}
	var unnamed int // how many bytes at the end a slot's id leaves out
	r := codec.NewReader(body)
	if format := r.Below(CurrentFormat + 1); format < CompactFormat {
		unnamed = c.readOlder(&r, format)
	} else {
		whole := string(body) // One copy serves for all the text.
		c.readFixed(&r, whole)
		unnamed = r.Len()
		c.readOptional(&r)
		c.readPicks(&r, whole)
	}
	if err := r.Close(); err != nil {
		return Challenge{}, fmt.Errorf("the challenge is %w", err)
	}
	c.ID, c.Body = c.id(body, len(body)-unnamed), body
	return c, nil
}

// readText reads a field of variable length as a part of whole, which is a copy of all that r reads.
func readText(r *codec.Reader, whole string) string {
	size := len(r.Bytes())
	end := len(whole) - r.Len()
	return whole[end-size : end]
}

func (t *Terms) readFixed(r *codec.Reader, whole string) {
	r.Fill(t.Random[:])
	t.readTimes(r)
	t.Speed, t.Tenant, t.Region = r.Decimal(), readText(r, whole), readText(r, whole)
	r.Fill(t.RegionHash[:])
	t.Subject = readText(r, whole)
	r.Fill(t.SubjectKey[:])
	t.Context = readText(r, whole)
	policy := r.Below(256)
	t.Policy = policyOf(r, policy%survivesLiar, policy&survivesLiar != 0, policy>>anchorsShift)
}

func (t *Terms) readOptional(r *codec.Reader) {
	has := r.Below(256)
	reference := has &^ hasExtras >> referenceShift
	r.Require(reference < len(references))
	t.Reference = references[reference%len(references)]
	if has&hasData != 0 {
		t.Data = readData(r)
	}
	if t.Slot = has&isSlot != 0; t.Slot {
		t.Epoch, t.Random = binary.BigEndian.Uint64(t.Random[:]), [8]byte{}
		r.Require(t.Data != nil)
	}
	if has&hasExpect != 0 {
		t.Expect = readExpect(r)
		r.Require(len(t.Expect) > 0)
	}
	if has&hasNearKm != 0 {
		t.NearKm = new(r.Decimal())
	}
	if has&hasDevice != 0 {
		t.Device = &api.DevicePosition{Position: api.Point{Lat: r.Decimal(), Lon: r.Decimal()}, AccuracyKm: r.Decimal()}
		r.Require(t.NearKm != nil)
	}
	if has&hasExtras != 0 {
		r.Require(t.decodeExtras(r.Bytes()) == nil && !t.Slot)
	}
}

func (t *Terms) readPicks(r *codec.Reader, whole string) {
	counts, flags := r.Below(256), r.Below(2*wideRuns)
	t.Picks, t.Spares, t.VerifiersDown = make([]Pick, counts&(1<<sparesShift-1)), counts>>sparesShift, flags&verifiersDown != 0
	r.Require(len(t.Picks) <= api.MaxVerifiers && t.Spares <= len(t.Picks))
	for i := range t.Picks {
		pick := &t.Picks[i]
		pick.Verifier = readText(r, whole)
		r.Fill(pick.Listing[:])
		var run [8]byte
		if flags&wideRuns != 0 {
			r.Fill(run[:])
		} else {
			r.Fill(run[4:])
		}
		if pick.Run = binary.BigEndian.Uint64(run[:]); t.Slot {
			pick.Clock = time.Duration(r.Uvarint())
		}
	}
	r.Require(t.hasWideRuns() == (flags&wideRuns != 0))
}

func (t *Terms) readTimes(r *codec.Reader) {
	issued, fresh := r.Uvarint(), r.Uvarint()
	r.Require(fresh <= math.MaxUint32)
	t.IssuedMs, t.FreshSeconds = int64(issued), uint32(fresh)
}

func readData(r *codec.Reader) *dataproof.Commitment {
	var encoded [dataproof.CommitmentSize]byte
	r.Fill(encoded[:])
	data, err := dataproof.Decode(encoded[:])
	r.Require(err == nil)
	return &data
}

func readExpect(r *codec.Reader) []netip.Prefix {
	return codec.List(r, func() netip.Prefix { return prefixOf(r, r.Bytes(), r.Below(128+1)) })
}

func prefixOf(r *codec.Reader, raw []byte, bits int) netip.Prefix {
	addr, _ := netip.AddrFromSlice(raw)
	p := netip.PrefixFrom(addr, bits)
	r.Require(p.IsValid())
	return p
}

// policyOf gives each protection as either stated or waived.
func policyOf(r *codec.Reader, minVerifiers int, surviveLiar bool, anchors int) api.Policy {
	p := api.Policy{MinVerifiers: minVerifiers, SurviveLiar: surviveLiar, Anchor: anchors > 0, TwoAnchors: anchors == 2}
	r.Require(minVerifiers <= api.MaxVerifiers && anchors <= 2 && (p.SurviveLiar || !p.TwoAnchors))
	if !p.Anchor {
		p.Waive = append(p.Waive, api.WaiveAnchor)
	}
	if !p.SurviveLiar {
		p.Waive = append(p.Waive, api.WaiveSurviveLiar)
	}
	return p
}
