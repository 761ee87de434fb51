package wire_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
)

// together returns so many unchecked reports with one signature. Their round trips count up from 1,234 µs.
func together(count int, name, address string) []wire.Report {
	reports, leaves, carried := make([]wire.Report, count), make([]dataproof.Hash, count), make([]*wire.Carried, count)
	for i := range reports {
		carried[i] = new(wire.Carried)
		for n, nonce := range []wire.Nonce{nonce, wire.Nonce(counting(0x90, 16))} {
			carried[i].Answers[n] = wire.Answer{Nonce: nonce, Signature: subject.Sign(wire.AppendAnswerSigned(nil, challenge, name, nonce))}
		}
		reports[i] = wire.Report{
			Verifier: name, Run: run, Status: wire.Unchecked, RTT: time.Duration(1234+i) * time.Microsecond,
			Addr: netip.MustParseAddr(address), Carried: carried[i],
		}
		leaves[i] = reports[i].Leaf(challenge, subject.Public())
	}
	signature := reporter.Sign(wire.AppendTogether(nil, leaves, carried))
	for i := range reports {
		reports[i].Signature = signature
	}
	return reports
}

func TestASharedSignatureCoversEveryBitOfEachReport(t *testing.T) {
	key := reporter.Public()
	signed := func(b []byte) bool {
		r, err := wire.ParseReport(b)
		return err == nil && ed25519.Verify(key[:], r.AppendSigned(nil, challenge, subject.Public()), r.Signature[:])
	}
	for count := 1; count <= wire.MaxTogether; count++ {
		for place, report := range together(count, verifier, "192.0.2.7") {
			b := report.Append(nil)
			require.True(t, signed(b), "%d of %d", place, count)
			require.False(t, signed(b[:len(b)-1]) || signed(append(b, 0)))
			for bit := 0; place == count/2 && count%3 == 2 && bit < 8*len(b); bit++ {
				b[bit/8] ^= 1 << (bit % 8)
				require.False(t, signed(b), "bit %d", bit)
				b[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func TestAnUncheckedReportIsSignedAsDocumented(t *testing.T) {
	b, key := together(2, verifier, "192.0.2.7")[0].Append(nil), subject.Public()
	const body, answers = 25, 25 + 64
	leaf := sha256.Sum256(slices.Concat([]byte{0}, challenge[:], key[:], b[:body], b[answers:answers+160]))
	require.Equal(t, byte(0*8+1), b[answers+160])
	root := sha256.Sum256(slices.Concat([]byte{1}, leaf[:24], b[answers+161:]))
	key = reporter.Public()
	assert.True(t, ed25519.Verify(key[:], slices.Concat([]byte("regioncheck unchecked reports v1\x00"), root[:24], []byte{0, 0, 0, 0, 0, 0, 0, 2}), b[body:answers]))
}

func TestAnUncheckedReportNeedsTwoNoncesAndNoData(t *testing.T) {
	for _, edit := range []func(*wire.Report){
		func(r *wire.Report) { r.Carried.Answers[1] = r.Carried.Answers[0] },
		func(r *wire.Report) { r.Data = true },
	} {
		report := together(1, verifier, "192.0.2.7")[0]
		edit(&report)
		_, err := wire.ParseReport(report.Append(nil))
		assert.ErrorIs(t, err, wire.ErrMalformed)
	}
}

func TestTheLongestUncheckedReportFitsAPacket(t *testing.T) {
	p := wire.Packet{Kind: wire.KindReport, Report: together(wire.MaxTogether, strings.Repeat("v", wire.MaxName), "2001:db8::1")[0].Append(nil)}
	assert.Len(t, p.Append(nil), 419)
	_, err := wire.ParsePacket(p.Append(nil))
	assert.NoError(t, err)
}
