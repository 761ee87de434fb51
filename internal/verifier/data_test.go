package verifier

import (
	"crypto/ed25519"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/dataproof/dataprooftest"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

var testData = dataprooftest.New(1, 1000)

// holder is a client that proves testData. It opens blocks only when told to.
type holder struct {
	*client
	// digest returns what it signs for a nonce, and when. It starts as honest.
	digest func(wire.Nonce) (dataproof.Digest, time.Duration)
}

func trueDigest(nonce wire.Nonce) dataproof.Digest {
	digest, _ := new(dataproof.Sample).Digest(testData.Commitment, nonce, testData.Read)
	return digest
}

func (r *rig) holder(rtt time.Duration) *holder {
	h := &holder{client: r.client(0), digest: func(nonce wire.Nonce) (dataproof.Digest, time.Duration) { return trueDigest(nonce), rtt }}
	h.pass.Data = true
	h.onProbe = func(p wire.Packet) {
		digest, after := h.digest(p.Nonce)
		p.Kind, p.Signature = wire.KindAnswer, subject.Sign(wire.AppendDataAnswerSigned(nil, p.Challenge, name, p.Nonce, &digest))
		h.send(p, after)
	}
	return h
}

// time runs the timed part, and returns the verifier's last packet.
func (h *holder) time() wire.Packet {
	hello := h.hello()
	hello.Data, hello.Wanted = testData.Append(nil), wire.MaxWanted
	h.send(hello, 0)
	h.rig.run(100 * ms)
	return h.last()
}

func (h *holder) demand() wire.Demand {
	p := h.time()
	require.Equal(h.rig.tb, wire.KindDemand, p.Kind)
	return p.Demand()
}

func (h *holder) opening(d wire.Demand, index int) wire.Packet {
	opening, _ := testData.AppendOpening(nil, d.Block(testData.Commitment, index))
	return wire.Packet{Kind: wire.KindOpening, Challenge: h.pass.Challenge, Number: uint8(index), Data: opening}
}

func (h *holder) open(d wire.Demand, except ...int) {
	for index := range wire.Opened {
		if !slices.Contains(except, index) {
			h.send(h.opening(d, index), 0)
		}
	}
	h.rig.run(10 * ms)
}

// dataReport returns the last reply, which must be a report that is signed over the commitment.
func (h *holder) dataReport() wire.Report {
	report, err := wire.ParseReport(h.last().Report)
	require.NoError(h.rig.tb, err)
	key := h.rig.engine.signer.Public()
	signed := report.AppendSignedOver(nil, h.pass.Challenge, h.pass.SubjectKey, &testData.Commitment)
	require.True(h.rig.tb, report.Data && ed25519.Verify(key[:], signed, report.Signature[:]))
	return report
}

func TestAProofOfDataHasEightProbesAndOpensTheFastestTwo(t *testing.T) {
	h := newRig(t).holder(0)
	waits := []int{900, 300, 800, 500, 100, 700, 600, 400}
	h.digest = func(nonce wire.Nonce) (dataproof.Digest, time.Duration) {
		return trueDigest(nonce), time.Duration(waits[len(h.got)-1]) * time.Microsecond
	}
	d := h.demand()
	assert.Len(t, h.got, wire.MaxProbes+1, "though the hello wants more")
	assert.Equal(t, [2]wire.Nonce{h.got[4].Nonce, h.got[1].Nonce}, d.Nonces)
	h.open(d)
	requireMeasured(t, 300*time.Microsecond, h.dataReport())
	assert.Less(t, h.bytesGot, h.bytesSent)
}

func TestAnAnswerThatDidNotComeFromTheBlocksProvesNothing(t *testing.T) {
	for about, digest := range map[string]func(wire.Nonce) dataproof.Digest{
		"none":            func(wire.Nonce) dataproof.Digest { return dataproof.Digest{} },
		"another nonce's": func(wire.Nonce) dataproof.Digest { return trueDigest(wire.Nonce{}) },
		"of the hashes": func(nonce wire.Nonce) (d dataproof.Digest) {
			d, _ = new(dataproof.Sample).Digest(testData.Commitment, nonce, func(numbers []uint64, into []dataproof.Block) error {
				err := testData.Read(numbers, into)
				for i := range into {
					leaf := dataproof.Leaf(&into[i])
					into[i] = dataproof.Block(append(leaf[:], make([]byte, dataproof.BlockSize)...))
				}
				return err
			})
			return d
		},
	} {
		for honest := range 2 {
			h := newRig(t).holder(0)
			h.digest = func(nonce wire.Nonce) (dataproof.Digest, time.Duration) {
				if len(h.got) <= honest {
					return trueDigest(nonce), ms / 2
				}
				return digest(nonce), ms
			}
			h.open(h.demand()) // It has fetched the true blocks by now.
			assert.Equal(t, wire.NoData, h.dataReport().Status, about)
		}
	}
}

func TestBlocksThatAreNotTheCommittedOnesProveNothing(t *testing.T) {
	h := newRig(t).holder(0)
	h.digest = func(nonce wire.Nonce) (dataproof.Digest, time.Duration) {
		d, _ := new(dataproof.Sample).Digest(testData.Commitment, nonce, func([]uint64, []dataproof.Block) error { return nil })
		return d, ms
	}
	d := h.demand()
	for index := range wire.Opened {
		p := h.opening(d, index)
		clear(p.Data[:dataproof.BlockSize])
		h.send(p, 0)
	}
	h.rig.run(10 * ms)
	assert.Equal(t, wire.NoData, h.dataReport().Status)
}

func TestEveryBlockMustBeOpened(t *testing.T) {
	h := newRig(t).holder(0)
	h.digest = func(wire.Nonce) (dataproof.Digest, time.Duration) { return dataproof.Digest{}, ms } // of no block
	h.demand()
	h.rig.run(exchangeLife + time.Second)
	h.time()
	assert.Equal(t, wire.NoData, h.dataReport().Status)
}

func TestLostBlocksAreDemandedAgainAndRepeatedOnesCountOnce(t *testing.T) {
	r := newRig(t)
	h, other := r.holder(ms), r.client(0)
	d := h.demand()
	h.open(d, 3, 20)
	h.open(d, 3, 20)
	again := wire.Packet{Kind: wire.KindAnswer, Challenge: h.pass.Challenge, Number: wire.MaxProbes + 1} // its nonce is not drawn
	other.send(again, 0)
	other.send(wire.Packet{Kind: wire.KindOpening, Challenge: h.pass.Challenge, Number: 3}, 0)
	h.send(again, 0)
	r.run(10 * ms)
	last := h.last()
	assert.Equal(t, wire.Demand{Nonces: d.Nonces, Missing: 1<<3 | 1<<20}, last.Demand())
	assert.Empty(t, other.got)
	h.open(d)
	requireMeasured(t, ms, h.dataReport())
}

func TestNoProbeIsOutstandingWhileBlocksAreAwaited(t *testing.T) {
	h := newRig(t).holder(ms)
	d := h.demand()
	h.time()                                                                           // a late copy of its hello
	h.rig.engine.departed([]stamp.Datagram{{Data: h.got[0].Append(nil), Timed: true}}) // from a worker that was slow to tell
	h.open(d)
	requireMeasured(t, ms, h.dataReport())
}

func TestOnlyAPassThatAllowsItBuysAProofOfData(t *testing.T) {
	h := newRig(t).holder(ms)
	h.pass.Data = false
	h.time()
	assert.False(t, h.report().Data)
}

func TestTheLongestOpeningIsNotCut(t *testing.T) {
	assert.LessOrEqual(t, wire.MaxOpening, min(stamp.MaxDatagram, 1280-40-8))
}

// passes plays exchanges for the best cheater that keeps a share of the blocks: it answers a probe at once if it has
// all of its blocks, and a little later if not, so that it gets every probe and only its lucky ones are opened.
func passes(tb testing.TB, kept float64, exchanges int) (passed int) {
	tb.Helper()
	for range exchanges {
		h := newRig(tb).holder(0)
		h.digest = func(nonce wire.Nonce) (dataproof.Digest, time.Duration) {
			for place := range dataproof.Sampled {
				if float64(testData.Pick(nonce, place)) >= kept*float64(testData.Blocks) {
					return dataproof.Digest{}, ms
				}
			}
			return trueDigest(nonce), ms / 2
		}
		if h.open(h.demand()); h.dataReport().Status == wire.Measured {
			passed++
		}
	}
	return passed
}

// chance is that of two or more lucky probes in one exchange.
func chance(kept float64) (sum float64) {
	lucky, ways := math.Pow(kept, dataproof.Sampled), float64(wire.MaxProbes)
	for n := 2.0; n <= wire.MaxProbes; n++ {
		ways *= (wire.MaxProbes - n + 1) / n
		sum += ways * math.Pow(lucky, n) * math.Pow(1-lucky, wire.MaxProbes-n)
	}
	return sum
}

func TestKeepingHalfTheDataDoesNotPass(t *testing.T) {
	assert.Zero(t, passes(t, 0.5, 30))
	assert.Equal(t, 3, passes(t, 1, 3))
}

// BenchmarkKept measures the table in docs/data.md.
func BenchmarkKept(b *testing.B) {
	for name, kept := range map[string]float64{"50": 0.5, "70": 0.7, "80": 0.8, "90": 0.9, "99": 0.99} {
		b.Run(name, func(b *testing.B) {
			b.ReportMetric(float64(passes(b, kept, b.N)), "passed")
			b.ReportMetric(chance(kept)*float64(b.N), "expected")
		})
	}
}
