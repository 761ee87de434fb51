package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/challenge"
)

// A record is its format, the challenge's body with its length, each measurement, the judgement and any tag.

// These words are stored as their positions, so a new one goes at the end of its list.
var (
	outcomes = []api.Outcome{api.Inconclusive, api.Confirmed, api.Rejected}
	reasons  = []api.Reason{
		"", api.ReasonOutside, api.ReasonTooFewVerifiers, api.ReasonNotSurrounded, api.ReasonNearBorder,
		api.ReasonTooSlow, api.ReasonDiscsDisagree, api.ReasonAddressMismatch, api.ReasonNoAnchor,
		api.ReasonRestsOnOneVerifier, api.ReasonDataNotProven, api.ReasonVerifiersDown,
	}
	discards = []api.Discard{
		"", api.DiscardMissing, api.DiscardBadSignature, api.DiscardDown, api.DiscardRestarted, api.DiscardPaused,
		api.DiscardRevoked, api.DiscardSetAside, api.DiscardClockJumped, api.DiscardTooFewAnswers, api.DiscardTooSlow,
		api.DiscardNoData, api.DiscardNotCalled, api.DiscardLate, api.DiscardBadAnswers,
	}
	decisions = []api.Decision{"", api.DecisionConfirmed, api.DecisionNear, api.DecisionNeither}
	doubts    = []api.Doubt{
		"", api.DoubtOtherAddress, api.DoubtUnmeasured, api.DoubtTooFar, api.DoubtNoDevice,
		api.DoubtDeviceOutside, api.DoubtDeviceVague, api.DoubtDeviceContradicted,
		api.DoubtInZone, api.DoubtZonesUnproven, api.DoubtImpossibleTravel, api.DoubtDeviceFlagged, api.DoubtDeviceStale,
		api.DoubtTCPGap,
	}
)

// The judgement's first byte has the outcome below these flags.
const (
	isAnchored = 4 << iota
	hasWithin
	isDeviceExcluded
	hasAnswersApart
	endOfFlags
)

func codeOf[T ~string](list []T, word T) byte {
	i := slices.Index(list, word)
	if i < 0 {
		panic("record: the stored format has no code for " + string(word))
	}
	return byte(i)
}

func wordOf[T any](r *codec.Reader, list []T, code int) (word T) {
	if r.Require(code < len(list)); code < len(list) {
		word = list[code]
	}
	return word
}

func readWord[T any](r *codec.Reader, list []T) T { return list[r.Below(len(list))] }

// Encode returns the record as the ledger stores it.
func (rec *Record) Encode() []byte {
	terms := &rec.Challenge
	b := append(make([]byte, 0, len(terms.Body)+70*len(rec.Measurements)+74), byte(rec.Format()))
	if b = codec.AppendBytes(b, terms.Body); terms.Format() < challenge.CompactFormat {
		return rec.appendOlder(b)
	}
	b = rec.appendJudgement(rec.appendMeasurements(b))
	if rec.Format() >= CurrentFormat {
		b = binary.BigEndian.AppendUint16(b, rec.Tag)
	}
	return b
}

// Decode reads what Encode wrote. The result shares memory with body.
func Decode(body []byte) (_ *Record, err error) {
	if len(body) > 0 && (body[0] < challenge.FirstFormat || body[0] > CarriedFormat) {
		return nil, fmt.Errorf("record format %d is unknown to this version", body[0])
	}
	rec, r := new(Record), codec.NewReader(body)
	format := r.Below(CarriedFormat + 1)
	if rec.Challenge, err = challenge.Decode(r.Bytes()); err != nil {
		return nil, err
	}
	r.Require(min(format, challenge.CompactFormat) == rec.Challenge.Format())
	rec.carries = format == CarriedFormat
	r.Require(!rec.carries || MayCarry(&rec.Challenge.Terms))
	if rec.Measurements = make([]Measurement, len(rec.Challenge.Picks)); format < challenge.CompactFormat {
		rec.readOlder(&r)
	} else {
		rec.readMeasurements(&r)
		rec.readJudgement(&r, format)
	}
	if format >= CurrentFormat {
		var tag [2]byte
		r.Fill(tag[:])
		rec.Tag = binary.BigEndian.Uint16(tag[:])
		r.Require(rec.Tag != 0)
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("the record is %w", err)
	}
	return rec, nil
}

// isTerse reports whether a judgement leaves out its reason and its distance outside, which CONFIRMED never has.
func isTerse(format int, outcome api.Outcome) bool {
	return format >= CurrentFormat && outcome == api.Confirmed
}

func (rec *Record) appendJudgement(b []byte) []byte {
	j := &rec.Judgement
	flags := codec.Flag(j.Anchored, isAnchored) | codec.Flag(j.Within != nil, hasWithin) | codec.Flag(j.DeviceExcluded, isDeviceExcluded) |
		codec.Flag(rec.answersApart, hasAnswersApart)
	b = append(b, codeOf(outcomes, j.Outcome)|flags)
	terse := isTerse(rec.Format(), j.Outcome)
	if !terse {
		b = append(b, codeOf(reasons, j.Reason))
	}
	if j.Within != nil {
		b = appendCircle(b, j.Within)
	}
	if j.Within != nil && !terse {
		b = codec.AppendDecimal(b, j.MaxKmOutside)
	}
	if rec.hasDepth() {
		b = codec.AppendDecimal(b, j.MinKmInside)
	}
	if rec.Challenge.NearKm != nil {
		b = append(b, codeOf(decisions, j.Decision), codeOf(doubts, j.Doubt))
	}
	if rec.Challenge.Device != nil {
		b = codec.AppendDecimal(b, j.DeviceKmInside)
	}
	if rec.Challenge.HasZones() {
		b = j.Zones.append(b)
	}
	return b
}

func (rec *Record) readJudgement(r *codec.Reader, format int) {
	j, head := &rec.Judgement, r.Below(endOfFlags)
	j.Outcome, j.Anchored = wordOf(r, outcomes, head%isAnchored), head&isAnchored != 0
	j.DeviceExcluded = head&isDeviceExcluded != 0
	r.Require(!j.DeviceExcluded || rec.Challenge.ByDiscs && rec.Challenge.Device != nil)
	rec.answersApart = head&hasAnswersApart != 0
	r.Require(!rec.answersApart || rec.carries)
	terse := isTerse(format, j.Outcome)
	if !terse {
		j.Reason = readWord(r, reasons)
	}
	if head&hasWithin != 0 {
		j.Within = readCircle(r)
	}
	if head&hasWithin != 0 && !terse {
		j.MaxKmOutside = r.Decimal()
	}
	if rec.hasDepth() {
		j.MinKmInside = r.Decimal()
	}
	if rec.Challenge.NearKm != nil {
		j.Decision, j.Doubt = readWord(r, decisions), readWord(r, doubts)
	}
	if rec.Challenge.Device != nil {
		j.DeviceKmInside = r.Decimal()
	}
	if rec.Challenge.HasZones() {
		j.Zones = readZones(r)
	}
}

func appendCircle(b []byte, c *api.Circle) []byte {
	return codec.AppendFloat(codec.AppendFloat(codec.AppendFloat(b, c.Centre.Lat), c.Centre.Lon), c.RadiusKm)
}

func readCircle(r *codec.Reader) *api.Circle {
	return &api.Circle{Centre: api.Point{Lat: r.Float(), Lon: r.Float()}, RadiusKm: r.Float()}
}
