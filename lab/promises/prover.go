package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// The packets of docs/protocol.md.
const (
	kindHello = iota + 1
	kindProbe
	kindAnswer
	kindReport
	kindRefusal
	kindDemand
	kindOpening

	headerSize = 26
	helloSize  = 192
	probeSize  = 43
	nonceSize  = 16

	wantsStatus = 1   // a hello's flag
	statusUnit  = 64  // in a probe's number
	stopBit     = 128 // in an answer's

	statusMeasured = 1
	rttOffset      = 10 // in a report
)

// A prover stands at a position by holding each answer for as long as the signal would take.
// Real delays come on top, so it is never nearer to a verifier than it says.
type prover struct {
	key ed25519.PrivateKey
	// Each probe is answered by the nearest holder of the key, and no sooner than from where it wants to seem.
	holders []point
	seems   point
	// guesses makes it also send each answer ahead of its probe, signed over the nonce before.
	guesses bool
	// stops makes it set the stop bit in every answer to a verifier that heeds it.
	stops bool
	// jitters makes it hold most answers longer, as Wi-Fi does.
	jitters bool
	// echoes is how many probes are first answered without the key, from where it wants to seem.
	echoes byte
	// unchecked is the chance that it offers a verifier to take an unchecked report.
	unchecked float64
	data      *holding // if it answers from data
}

// places gives where the key is.
func (p prover) places() []point {
	if p.data != nil && p.data.kept < len(p.data.blocks) {
		return append(slices.Clone(p.holders), p.data.elsewhere)
	}
	return p.holders
}

func (p *prover) stand(at point) { p.holders, p.seems = []point{at}, at }

func (p prover) roundTrip(verifier point) time.Duration {
	nearest := slices.MinFunc(p.holders, func(a, b point) int { return cmp.Compare(a.km(verifier), b.km(verifier)) })
	return max(nearest.roundTrip(verifier), p.seems.roundTrip(verifier))
}

func (p prover) measure(c challenge) []exchange {
	id, _ := hex.DecodeString(c.ID) // a bad id gets no replies, and the rules then miss the reports
	exchanges := make([]exchange, len(c.Verifiers))
	var all sync.WaitGroup
	for i, t := range c.Verifiers {
		all.Go(func() { exchanges[i] = p.exchange(id, t) })
	}
	all.Wait()
	return exchanges
}

// exchange waits much longer than the docs advise, to collect what a paused verifier says on waking.
func (p prover) exchange(id []byte, t target) exchange {
	const repeatAfter, tries = 150 * time.Millisecond, 12
	e := exchange{Verifier: t.ID}
	socket, err := net.Dial("udp", t.UDP)
	if err != nil {
		return e
	}
	defer socket.Close()

	send := func(packet []byte) { _, _ = socket.Write(packet) } // a failure is one more lost packet
	last := p.hello(id, t)
	asked := map[byte][]byte{} // each probe of data's nonce and number of places
	send(last)
	buffer, number := make([]byte, 512), byte(0)
	for silences := 0; silences < tries; {
		_ = socket.SetReadDeadline(time.Now().Add(repeatAfter))
		n, err := socket.Read(buffer)
		got, packet := now(), buffer[:n]
		switch {
		case os.IsTimeout(err):
			silences++
			send(last)
		case err != nil || n <= headerSize || !bytes.Equal(packet[2:headerSize], id):
		case packet[1] == kindReport:
			e.Report = bytes.Clone(packet[headerSize:])
			return e
		case packet[1] == kindRefusal:
			return e
		case packet[1] == kindDemand && p.data != nil:
			p.data.open(id, packet[headerSize:], asked, send)
		case packet[1] == kindProbe && n == probeSize+1 && p.data != nil && packet[headerSize] > number:
			number, silences = packet[headerSize], 0
			asked[number] = bytes.Clone(packet[headerSize+1:])
			nonce, wait := asked[number][:nonceSize], p.roundTrip(verifierPlaces[t.ID].point)
			var far bool
			if last, far = p.dataAnswer(id, t.ID, number, nonce, packet[n-1]); far && !p.data.bluffs {
				wait = p.data.elsewhere.roundTrip(verifierPlaces[t.ID].point)
			}
			time.Sleep(wait - time.Duration(now()-got-1)*time.Microsecond)
			if !far || !p.data.bluffs { // A false answer must not be timed.
				e.Probes = append(e.Probes, probe{nonce, got, now()})
			}
			send(last)
		case packet[1] == kindProbe && n == probeSize && packet[headerSize]%statusUnit > number:
			number, silences = packet[headerSize]%statusUnit, 0
			nonce := bytes.Clone(packet[headerSize+1:])
			if last = p.answer(id, t.ID, number, nonce); packet[headerSize] >= statusUnit {
				last[headerSize] += stopBit
			}
			wait := p.roundTrip(verifierPlaces[t.ID].point)
			if number <= p.echoes {
				clear(last[headerSize+1+nonceSize:])
				wait = p.seems.roundTrip(verifierPlaces[t.ID].point)
			} else if p.jitters {
				wait += rand.N(20 * time.Millisecond)
			}
			time.Sleep(wait - time.Duration(now()-got-1)*time.Microsecond)
			if number > p.echoes { // A false answer must not be timed.
				e.Probes = append(e.Probes, probe{nonce, got, now()})
			}
			send(last)
			if p.guesses {
				send(p.answer(id, t.ID, number+1, nonce))
			}
		}
	}
	return e
}

func (p prover) hello(id []byte, t target) []byte {
	packet := make([]byte, helloSize)
	n := copy(packet, slices.Concat([]byte{1, kindHello}, id, p.key.Public().(ed25519.PublicKey), t.Pass))
	if p.data != nil {
		copy(packet[n+1:], p.data.commitment())
	}
	if p.stops {
		packet[n+1+32] = wantsStatus
	}
	if rand.Float64() < p.unchecked {
		packet[n+1+32] |= takesUnchecked
	}
	return packet
}

func (p prover) answer(id []byte, verifier string, number byte, nonce []byte) []byte {
	return slices.Concat([]byte{1, kindAnswer}, id, []byte{number}, nonce, ed25519.Sign(p.key, answerMessage(id, nonce, verifier)))
}

func answerMessage(id, nonce []byte, verifier string) []byte {
	return slices.Concat([]byte("regioncheck answer v1\x00"), id, nonce, []byte(verifier))
}

type report struct {
	status          byte
	rttUs           int64
	verifier        string
	body, signature []byte
	carried         carried // if it is unchecked
}

func parseReport(b []byte) (report, bool) {
	addressOffset := rttOffset + 4
	if len(b) > 0 && b[0] == 3 {
		addressOffset += 5 // the limit and the slow answers
	}
	if len(b) <= addressOffset || b[0] < 1 || b[0] > 3 {
		return report{}, false
	}
	name := addressOffset + 1 + int(b[addressOffset])
	if len(b) <= name {
		return report{}, false
	}
	body := name + 1 + int(b[name])
	rest := len(b) - body - ed25519.SignatureSize
	if b[1] == statusUnchecked && rest <= 2*answerSize || b[1] != statusUnchecked && rest != 0 {
		return report{}, false
	}
	return report{
		status: b[1], rttUs: int64(binary.BigEndian.Uint32(b[rttOffset:])), verifier: string(b[name+1 : body]),
		body: b[:body], signature: b[body:][:ed25519.SignatureSize], carried: b[body+ed25519.SignatureSize:],
	}, true
}

// reportMessage is what a verifier signs for a report's body.
func reportMessage(c *check, verifier string, body []byte) []byte {
	id, _ := hex.DecodeString(c.Challenge.ID)
	purpose := []byte("regioncheck report v1\x00")
	if c.Ask.Data != "" {
		commitment, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(c.Ask.Data, commitmentPrefix))
		purpose = append([]byte("regioncheck report v2\x00"), commitment...)
	}
	const signDeadline = 8 // A time slot's pass has this flag, and its deadline in the next five bytes.
	for _, t := range c.Challenge.Verifiers {
		if t.ID == verifier && len(t.Pass) > 5 && t.Pass[0]&signDeadline != 0 {
			purpose = slices.Concat([]byte("regioncheck deadline v1\x00"), make([]byte, 3), t.Pass[1:6], purpose)
		}
	}
	return slices.Concat(purpose, id, publicKey(c.Ask.SubjectKey), body)
}
