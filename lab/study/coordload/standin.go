package coordload

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/load/keys"
	"regioncheck/lab/world"
)

// A stand-in says that it is as busy as a verifier with verifierCores would be, at exchangeCost each, up to mostBusy.
const verifierCores, exchangeCost, mostBusy = 4, 80 * time.Microsecond, 0.9

// A strained one has strainedCores, and says that it turns away what those cannot serve. Its load swings by that share
// from beat to beat. One in laggards is heard lag late.
const strainedCores, swing, laggards, lag = 0.4, 0.2, 10, 40 * time.Millisecond

// columbus is where the coordinator is.
var columbus = geo.Point{Lat: 39.96, Lon: -83}

// flight is the round trip over fibre that is so many times as long as the great circle.
func flight(a, b geo.Point, stretch float64) time.Duration {
	return time.Duration(2 * geo.DistanceKm(a, b) * stretch / world.FibreKmPerMs * float64(time.Millisecond))
}

// A standIn is all of a verifier that a coordinator can see. It is safe for concurrent use.
type standIn struct {
	world.Verifier
	trip    time.Duration // to the coordinator and back
	socket  int           // for UDP
	run     uint64
	passKey wire.PassKey
	rollKey wire.RollKey
	public  sig.PublicKey
	signer  keys.Signer
	urgent  chan struct{}

	exchanges, refused atomic.Uint64
	load               atomic.Uint64 // the bits of what it says of that
}

func (v *standIn) busy() float64 { return math.Float64frombits(v.load.Load()) }

// bear takes the exchanges a second that the whole cluster would give it, and the number that it has just had.
func (v *standIn) bear(rate float64, fresh uint64, strained bool) {
	cores := rate * exchangeCost.Seconds()
	busy := min(mostBusy, cores/verifierCores)
	if strained {
		busy = cores / strainedCores * (1 + swing*(2*rand.Float64()-1))
		v.refused.Add(uint64(float64(fresh) * max(busy-1, 0)))
	}
	v.load.Store(math.Float64bits(min(busy, 1)))
}

// status never rests again after an exchange, since other coordinators' checks would keep it awake.
func (v *standIn) status() beat.Status {
	exchanges := v.exchanges.Load()
	return beat.Status{
		Run: v.run, PassKey: v.passKey, Key: v.public, Clock: now(),
		Busy: v.busy(), Exchanges: exchanges, Refused: v.refused.Load(), Resting: exchanges == 0,
	}
}

// measure returns the report of a prover's exchange.
func (v *standIn) measure(id wire.ChallengeID, subject sig.PublicKey, rtt time.Duration, seen netip.Addr) []byte {
	if v.exchanges.Add(1) == 1 {
		v.urgent <- struct{}{}
	}
	return v.report(id, subject, rtt, seen)
}

func (v *standIn) report(id wire.ChallengeID, subject sig.PublicKey, rtt time.Duration, seen netip.Addr) []byte {
	report := wire.Report{Verifier: v.ID, Run: v.run, Status: wire.Measured, RTT: rtt, Addr: seen}
	buffer := make([]byte, 0, 192)
	report.Signature = v.signer.Sign(report.AppendSigned(buffer, id, subject))
	return report.Append(buffer)
}

// testReply plays a verifier's part in a route test, and checks nothing.
func (v *standIn) testReply(packet []byte, from netip.Addr) []byte {
	p, err := wire.ParsePacket(packet)
	if err != nil {
		return nil
	}
	reply := wire.Packet{Kind: wire.KindProbe, Challenge: p.Challenge, Number: p.Number + 1}
	if p.Kind == wire.KindHello && bytes.Equal(p.Pass, make([]byte, wire.PassSize)) {
		reply.Kind, reply.Refusal = wire.KindRefusal, wire.BadPass
	} else if p.Number >= wire.UsualProbes {
		reply.Kind, reply.Report = wire.KindReport, v.report(p.Challenge, sig.PublicKey{}, v.trip, from)
	}
	return reply.Append(nil)
}

// ServeHTTP answers route tests over WebSocket.
func (v *standIn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{wire.Subprotocol}})
	if err != nil {
		return
	}
	defer func() { _ = conn.CloseNow() }()
	from := netip.MustParseAddrPort(r.RemoteAddr).Addr()
	for {
		_, packet, err := conn.Read(r.Context())
		if err != nil {
			return
		}
		time.Sleep(v.trip)
		if conn.Write(r.Context(), websocket.MessageBinary, v.testReply(packet, from)) != nil {
			return
		}
	}
}
