package verifier

import (
	"crypto/ed25519"
	"fmt"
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
	// read fetches a probe's blocks, and wait says when its answer arrives. They start as honest.
	read func(probe wire.Packet, numbers []uint64, into []dataproof.Block)
	wait func(probe wire.Packet) time.Duration
}

// holder makes its first answer late, or not, so that the verifier chooses that sampling.
func (r *rig) holder(sampling dataproof.Sampling) *holder {
	h := &holder{
		client: r.client(0), wait: func(wire.Packet) time.Duration { return ms / 2 },
		read: func(_ wire.Packet, numbers []uint64, into []dataproof.Block) { _ = testData.Read(numbers, into) },
	}
	h.pass.Data = true
	h.misses = func(p wire.Packet) bool { // A prover ignores a second copy.
		return h.pass.Count && p.Kind == wire.KindProbe && int(p.Number) <= len(h.got)
	}
	h.onProbe = func(p wire.Packet) {
		digest, _ := new(dataproof.Sample).Digest(testData.Commitment, p.Nonce, int(p.Blocks), func(numbers []uint64, into []dataproof.Block) error {
			h.read(p, numbers, into)
			return nil
		})
		wait := h.wait(p)
		if p.Number == 1 && sampling == dataproof.Far {
			wait += probeBudget / nearShare
		}
		p.Kind, p.Signature = wire.KindAnswer, subject.Sign(wire.AppendDataAnswerSigned(nil, p.Challenge, name, p.Nonce, &digest))
		h.send(p, wait)
	}
	return h
}

func eachSampling(t *testing.T, test func(*holder, dataproof.Sampling)) {
	t.Helper()
	for _, sampling := range []dataproof.Sampling{dataproof.Far, dataproof.Near} {
		test(newRig(t).holder(sampling), sampling)
	}
}

// time runs the timed part, and returns the verifier's last packet.
func (h *holder) time() wire.Packet {
	hello := h.hello()
	hello.Data, hello.Wanted = testData.Append(nil), wire.MaxWanted
	h.send(hello, 0)
	h.rig.run(400 * ms)
	return h.last()
}

func (h *holder) demand() []uint8 {
	p := h.time()
	require.Equal(h.rig.tb, wire.KindDemand, p.Kind)
	return p.Data
}

func (h *holder) openings(d []uint8) (all []wire.Packet) {
	for _, number := range d {
		probe := h.got[number-1]
		for place := range int(probe.Blocks) {
			opening, _ := testData.AppendOpening(nil, testData.Pick(probe.Nonce, place))
			all = append(all, wire.Packet{Kind: wire.KindOpening, Challenge: h.pass.Challenge, Number: number, Place: uint8(place), Data: opening})
		}
	}
	return all
}

func (h *holder) open(d []uint8, except ...int) {
	for index, opening := range h.openings(d) {
		if !slices.Contains(except, index) {
			h.send(opening, 0)
		}
	}
	h.rig.run(10 * ms)
}

// dataReport returns the last reply, which must be a report that is signed over the commitment.
func (h *holder) dataReport() wire.Report {
	report, err := wire.ParseReport(h.last().Report)
	require.NoError(h.rig.tb, err)
	key := h.rig.account.signer.Public()
	signed := report.AppendSignedOver(nil, h.pass.Challenge, h.pass.SubjectKey, &testData.Commitment)
	require.True(h.rig.tb, report.Data && ed25519.Verify(key[:], signed, report.Signature[:]))
	return report
}

func TestAProofOfDataIsBoundByTheSlowestAnswerThatCounts(t *testing.T) {
	const step = 100 * time.Microsecond
	eachSampling(t, func(h *holder, sampling dataproof.Sampling) {
		// Each is slower than the last, so a near verifier must leave out its fastest: the first had other blocks.
		h.wait = func(p wire.Packet) time.Duration { return step * time.Duration(p.Number) }
		d := h.demand()
		assert.Len(t, h.got, map[dataproof.Sampling]int{dataproof.Far: 8, dataproof.Near: 32}[sampling]+1, "whatever the hello wants")
		assert.Len(t, d, sampling.Counted)
		h.open(d)
		requireMeasured(t, step*time.Duration(1+sampling.Counted), h.dataReport())
		assert.Less(t, h.bytesGot, h.bytesSent)
	})
}

func TestAnAnswerThatDidNotComeFromTheBlocksProvesNothing(t *testing.T) {
	for _, wrong := range []func(last *dataproof.Block){
		func(last *dataproof.Block) { last[dataproof.BlockSize-1]++ },
		func(last *dataproof.Block) {
			leaf := dataproof.Leaf(last)
			*last = dataproof.Block{}
			copy(last[:], leaf[:])
		},
	} {
		for _, fastest := range []bool{true, false} {
			eachSampling(t, func(h *holder, sampling dataproof.Sampling) {
				honest := h.read
				h.wait = func(p wire.Packet) time.Duration { return 50 * time.Microsecond * time.Duration(p.Number) }
				h.read = func(p wire.Packet, numbers []uint64, into []dataproof.Block) {
					if honest(p, numbers, into); fastest && p.Number == 2 || !fastest && int(p.Number) == 1+sampling.Counted {
						wrong(&into[len(into)-1])
					}
				}
				h.open(h.demand()) // It has fetched the true block by now.
				assert.Equal(t, wire.NoData, h.dataReport().Status)
			})
		}
	}
}

func TestBlocksThatAreNotTheCommittedOnesProveNothing(t *testing.T) {
	eachSampling(t, func(h *holder, _ dataproof.Sampling) {
		h.read = func(wire.Packet, []uint64, []dataproof.Block) {}
		for _, p := range h.openings(h.demand()) {
			clear(p.Data[:dataproof.BlockSize])
			h.send(p, 0)
		}
		h.rig.run(10 * ms)
		assert.Equal(t, wire.NoData, h.dataReport().Status)
	})
}

func TestEveryBlockMustBeOpened(t *testing.T) {
	h := newRig(t).holder(dataproof.Near)
	answer := h.onProbe
	h.onProbe = func(p wire.Packet) { p.Blocks = 0; answer(p) } // the digest of no block
	h.demand()
	h.rig.run(exchangeLife + time.Second)
	h.time()
	assert.Equal(t, wire.NoData, h.dataReport().Status)
}

func TestLostBlocksAreDemandedAgainAndRepeatedOnesCountOnce(t *testing.T) {
	eachSampling(t, func(h *holder, sampling dataproof.Sampling) {
		other, d := h.rig.client(0), h.demand()
		h.open(d, 1, 20)
		h.open(d, 1, 20)
		again := wire.Packet{Kind: wire.KindAnswer, Challenge: h.pass.Challenge, Number: wire.MaxProbes + 1}
		other.send(again, 0)
		other.send(wire.Packet{Kind: wire.KindOpening, Challenge: h.pass.Challenge, Number: d[0], Place: 1}, 0)
		h.send(wire.Packet{Kind: wire.KindOpening, Challenge: h.pass.Challenge, Number: d[0], Place: uint8(sampling.Blocks)}, 0)
		h.send(wire.Packet{Kind: wire.KindOpening, Challenge: h.pass.Challenge, Number: 1}, 0) // It does not count.
		h.send(again, 0)
		h.rig.run(10 * ms)
		assert.Equal(t, []uint8{d[0], d[20/sampling.Blocks]}, h.last().Data)
		assert.Empty(t, other.got)
		h.open(d)
		requireMeasured(t, ms/2, h.dataReport())
	})
}

func TestNoProbeIsOutstandingWhileBlocksAreAwaited(t *testing.T) {
	h := newRig(t).holder(dataproof.Far)
	d := h.demand()
	h.time()                                                                           // a late copy of its hello
	h.rig.engine.departed([]stamp.Datagram{{Data: h.got[0].Append(nil), Timed: true}}) // from a worker that was slow to tell
	h.open(d)
	requireMeasured(t, ms/2, h.dataReport())
}

func TestOnlyAPassThatAllowsItBuysAProofOfData(t *testing.T) {
	h := newRig(t).holder(dataproof.Near)
	h.pass.Data = false
	h.time()
	assert.False(t, h.report().Data)
}

// counting has the holder's slow answers counted: those over 15 ms, so that a far verifier's budget covers two at most.
func (h *holder) counting() {
	h.pass.Count, h.pass.Needed = true, 15*ms
}

func TestSlowAnswersAreCountedInTheSignedReport(t *testing.T) {
	for slow := range uint8(4) {
		eachSampling(t, func(h *holder, _ dataproof.Sampling) {
			h.counting()
			h.wait = func(p wire.Packet) time.Duration {
				if p.Number > 1 && p.Number <= 1+slow {
					return 16 * ms
				}
				return 3 * ms
			}
			h.open(h.demand())
			report := h.dataReport()
			requireMeasured(t, 3*ms, report)
			assert.Equal(t, []any{15 * ms, slow}, []any{report.Limit, report.Slow})
		})
	}
}

func TestALostProbeIsNoSlowAnswer(t *testing.T) {
	eachSampling(t, func(h *holder, _ dataproof.Sampling) {
		h.counting()
		copies := map[uint8]int{}
		h.misses = func(p wire.Packet) bool {
			if p.Kind != wire.KindProbe {
				return false
			}
			copies[p.Number]++
			return p.Number > 1 && copies[p.Number] == 1
		}
		h.open(h.demand())
		assert.Zero(t, h.dataReport().Slow)
		assert.Equal(t, 1, copies[1], "its address may be forged until it has answered")
		assert.Equal(t, 2, copies[2])
		for number, sent := range copies {
			assert.LessOrEqual(t, sent, 2, "probe %d", number)
		}
	})
}

func TestTheCopyOfAProbeWaitsUntilTheProbeHasLeft(t *testing.T) {
	var out outbox
	probe := wire.Packet{Kind: wire.KindProbe, Number: 2, Blocks: 3}
	out.send(peer{}, wire.Packet{Kind: wire.KindProbe, Number: 1}, true)
	out.send(peer{}, probe, true)
	out.repeatLast()
	assert.Len(t, out.packets, 2)
	out.sent()
	out.send(peer{}, wire.Packet{Kind: wire.KindProbe, Number: 3}, true)
	assert.Equal(t, stamp.Datagram{Data: probe.Append(nil)}, out.packets[0])
	out.sent()
	assert.Empty(t, out.packets)
}

// Round trips just under the limit are marginal, for which a proof of the key alone would get further probes.
func TestNoFurtherProbeChangesTheCountOfSlowAnswers(t *testing.T) {
	const limit = 800 * time.Microsecond
	for _, late := range []uint8{0, 6} {
		h := newRig(t).holder(dataproof.Far)
		h.pass.Count, h.pass.Needed = true, limit
		probes := 0
		h.wait = func(p wire.Packet) time.Duration {
			if probes++; p.Number > 1 && p.Number <= 1+late {
				return limit + 20*time.Microsecond
			}
			return limit - 7*time.Microsecond
		}
		h.open(h.demand())
		assert.Equal(t, late, h.dataReport().Slow)
		assert.Equal(t, dataproof.Far.Probes, probes)
	}
}

func TestAQuickGuessDoesNotHideASlowAnswer(t *testing.T) {
	eachSampling(t, func(h *holder, _ dataproof.Sampling) {
		h.counting()
		honest := h.read
		h.wait = func(p wire.Packet) time.Duration { return ms/2 + time.Duration(p.Number/8)*ms }
		h.read = func(p wire.Packet, numbers []uint64, into []dataproof.Block) {
			if p.Number != 32 && (p.Number != 8 || p.Blocks == 3) { // the last, which is not among the fastest
				honest(p, numbers, into)
			}
		}
		h.open(h.demand())
		assert.Equal(t, wire.NoData, h.dataReport().Status)
	})
}

func TestTheLongestOpeningIsNotCut(t *testing.T) {
	assert.LessOrEqual(t, wire.MaxOpening, min(stamp.MaxDatagram, 1280-40-8))
}

// passes plays exchanges for the best cheater that keeps a share of the blocks: it answers a probe at once if it has
// all of its blocks, and a little later if not, so that it gets every probe and its lucky ones count first.
func passes(tb testing.TB, sampling dataproof.Sampling, kept float64, exchanges int) (passed int) {
	tb.Helper()
	for range exchanges {
		h := newRig(tb).holder(sampling)
		var wait time.Duration
		h.wait = func(wire.Packet) time.Duration { return wait }
		h.read = func(_ wire.Packet, numbers []uint64, into []dataproof.Block) {
			if wait = ms; float64(slices.Max(numbers)) < kept*float64(testData.Blocks) {
				wait, _ = ms/2, testData.Read(numbers, into)
			}
		}
		if h.open(h.demand()); h.dataReport().Status == wire.Measured {
			passed++
		}
	}
	return passed
}

// chance is that of enough lucky probes in one exchange.
func chance(s dataproof.Sampling, kept float64) (sum float64) {
	probes, lucky, ways := s.Probes, math.Pow(kept, float64(s.Blocks)), 1.0
	for n := 1; n <= probes; n++ {
		if ways *= float64(probes-n+1) / float64(n); n >= s.Counted {
			sum += ways * math.Pow(lucky, float64(n)) * math.Pow(1-lucky, float64(probes-n))
		}
	}
	return sum
}

func TestKeepingHalfTheDataDoesNotPass(t *testing.T) {
	eachSampling(t, func(_ *holder, s dataproof.Sampling) {
		assert.Less(t, chance(s, 0.5), 5e-10)
		assert.Less(t, chance(s, 0.5+dataproof.MaxGuessable), 3e-8, "with all that it may guess")
		assert.Zero(t, passes(t, s, 0.5, 20))
		assert.Equal(t, 2, passes(t, s, 1, 2))
	})
}

// BenchmarkKept counts the passes of a host that keeps a share. Making a verifier far spoils one of its probes, so fewer pass there.
func BenchmarkKept(b *testing.B) {
	for _, s := range []dataproof.Sampling{dataproof.Near, dataproof.Far} {
		for _, kept := range []float64{0.5, 0.7, 0.8, 0.9, 0.99} {
			b.Run(fmt.Sprintf("%d-blocks/%v", s.Blocks, kept), func(b *testing.B) {
				b.ReportMetric(float64(passes(b, s, kept, b.N)), "passed")
				b.ReportMetric(chance(s, kept)*float64(b.N), "expected")
			})
		}
	}
}
