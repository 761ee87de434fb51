package wire_test

import (
	"bytes"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
)

const flagsAt = 116

var packetNames = []string{"hello", "probe", "answer", "report_packet", "refusal"}

func FuzzParsePacket(f *testing.F) {
	for _, name := range packetNames {
		f.Add(vectors()[name])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		p, err := wire.ParsePacket(b)
		kind, id, ok := wire.Peek(b)
		if err != nil {
			return
		}
		require.True(t, ok && kind == p.Kind && id == p.Challenge)
		again := p.Append(nil)
		require.Len(t, again, len(b))
		if p.Kind == wire.KindHello { // its other flags and its padding may be anything
			again = again[:flagsAt]
		}
		require.True(t, bytes.HasPrefix(b, again))
	})
}

func FuzzParseReport(f *testing.F) {
	f.Add(vectors()["report"])
	f.Add(vectors()["unchecked"])
	f.Add(longestReport().Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := wire.ParseReport(b); err == nil {
			require.Equal(t, b, r.Append(nil), "a report has one encoding")
		}
	})
}

func longestReport() wire.Report {
	return wire.Report{Verifier: strings.Repeat("v", wire.MaxName), Status: wire.Stalled, Addr: netip.MustParseAddr("2001:db8::1"), Data: true, Limit: time.Second, Slow: 7}
}

func TestNoReplyIsLongerThanAHello(t *testing.T) {
	report := longestReport().Append(nil)
	assert.Len(t, report, wire.MaxReport)
	assert.LessOrEqual(t, wire.HeaderSize+len(report), len(vectors()["hello"]))
}

func TestPacketsOfTheWrongShapeAreRefused(t *testing.T) {
	for _, name := range []string{"hello", "probe", "answer", "refusal"} {
		b := vectors()[name]
		for n := range b {
			_, err := wire.ParsePacket(b[:n])
			assert.ErrorIs(t, err, wire.ErrMalformed, "%s cut to %d bytes", name, n)
		}
		_, err := wire.ParsePacket(append(b, 0))
		assert.ErrorIs(t, err, wire.ErrMalformed, "%s with a byte more", name)
		b[0]++
		_, err = wire.ParsePacket(b)
		assert.ErrorIs(t, err, wire.ErrVersion, name)
	}
	for _, number := range []byte{0, wire.MaxWanted + 1} {
		b := vectors()["answer"]
		b[wire.HeaderSize] = number
		_, err := wire.ParsePacket(b)
		assert.ErrorIs(t, err, wire.ErrMalformed)
	}
}

func TestStatusAndStopStandWhereTheyAreDocumented(t *testing.T) {
	for _, c := range []struct {
		name   string
		at     int
		bits   byte
		change func(*wire.Packet)
	}{
		{"hello", flagsAt, 1, func(p *wire.Packet) { p.WantStatus = true }},
		{"probe", wire.HeaderSize, 0x40, func(p *wire.Packet) { p.Progress = wire.Open }},
		{"probe", wire.HeaderSize, 0x80, func(p *wire.Packet) { p.Progress = wire.Enough }},
		{"probe", wire.HeaderSize, 0xc0, func(p *wire.Packet) { p.Progress = wire.Short }},
		{"answer", wire.HeaderSize, 0x80, func(p *wire.Packet) { p.Stop = true }},
	} {
		want, err := wire.ParsePacket(vectors()[c.name])
		require.NoError(t, err)
		c.change(&want)
		b := vectors()[c.name]
		b[c.at] |= c.bits
		got, err := wire.ParsePacket(b)
		require.NoError(t, err)
		assert.Equal(t, want, got)
		assert.Equal(t, b, want.Append(nil))
	}
}

func TestARoundTripIsRoundedUp(t *testing.T) {
	for rtt, want := range map[time.Duration]time.Duration{1: 1000, 1000: 1000, 1001: 2000} {
		r := longestReport()
		r.RTT = rtt
		parsed, err := wire.ParseReport(r.Append(nil))
		require.NoError(t, err)
		assert.Equal(t, want, parsed.RTT)
	}
}

func TestAPassOpensOnlyAsIssued(t *testing.T) {
	issuer := wire.NewPassIssuer(passKey)
	hello := vectors()["hello"]
	open := func(issuer *wire.PassIssuer, b []byte, run uint64) bool {
		p, err := wire.ParsePacket(b)
		require.NoError(t, err)
		opened, ok := issuer.Open(&p, run)
		return ok && assert.Equal(t, pass, opened)
	}
	assert.True(t, open(issuer, hello, run))
	assert.False(t, open(issuer, hello, run+1), "another run")
	assert.False(t, open(wire.NewPassIssuer(wire.PassKey{}), hello, run), "another verifier")
	for bit := 2 * 8; bit < (wire.HeaderSize+32+wire.PassSize)*8; bit++ {
		altered := slices.Clone(hello)
		altered[bit/8] ^= 1 << (bit % 8)
		assert.False(t, open(issuer, altered, run), "bit %d", bit)
	}
}

func TestAPassThatAsksForSparingKeepsItsDeadline(t *testing.T) {
	issuer, sparing := wire.NewPassIssuer(passKey), pass
	sparing.Carry, sparing.Sparingly = true, true
	opened, ok := issuer.Open(&wire.Packet{Challenge: pass.Challenge, SubjectKey: pass.SubjectKey, Pass: issuer.Issue(sparing)}, run)
	require.True(t, ok)
	assert.Equal(t, sparing, opened)
}

func TestChallengeIDText(t *testing.T) {
	id, err := wire.ParseChallengeID(challenge.String())
	require.NoError(t, err)
	assert.Equal(t, challenge, id)
	for _, text := range []string{"", challenge.String()[2:], strings.Repeat("zz", 24)} {
		_, err := wire.ParseChallengeID(text)
		assert.ErrorIs(t, err, wire.ErrChallengeID)
	}
}
