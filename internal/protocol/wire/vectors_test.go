package wire_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
)

// counting returns n bytes that count up from first.
func counting(first byte, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = first + byte(i)
	}
	return b
}

const (
	verifier = "den-1"
	run      = 0x0102030405060708
)

var (
	subjectSeed, verifierSeed = counting(0x00, 32), counting(0x20, 32)

	subject   = sig.NewSigner(ed25519.NewKeyFromSeed(subjectSeed))
	reporter  = sig.NewSigner(ed25519.NewKeyFromSeed(verifierSeed))
	passKey   = wire.PassKey(counting(0x40, 32))
	challenge = wire.ChallengeID(counting(0x60, 24))
	nonce     = wire.Nonce(counting(0x80, 16))
	pass      = wire.Pass{Challenge: challenge, SubjectKey: subject.Public(), Run: run, Deadline: 90 * time.Second, Priority: true, Needed: 1250 * time.Microsecond}
)

// vectors returns what the code makes of the inputs in docs/protocol.md.
func vectors() map[string][]byte {
	packet := func(p wire.Packet) []byte {
		p.Challenge = challenge
		return p.Append(nil)
	}
	subjectKey, verifierKey := subject.Public(), reporter.Public()
	issued := wire.NewPassIssuer(passKey).Issue(pass)
	answerSigned := wire.AppendAnswerSigned(nil, challenge, verifier, nonce)
	report := wire.Report{Verifier: verifier, Run: run, Status: wire.Measured, RTT: 1234 * time.Microsecond, Addr: netip.MustParseAddr("192.0.2.7")}
	reportSigned := report.AppendSigned(nil, challenge, subjectKey)
	report.Signature = reporter.Sign(reportSigned)
	return map[string][]byte{
		"subject_seed": subjectSeed, "subject_key": subjectKey[:],
		"verifier_seed": verifierSeed, "verifier_key": verifierKey[:],
		"pass_key": passKey[:], "challenge": challenge[:], "nonce": nonce[:], "pass": issued,
		"hello":         packet(wire.Packet{Kind: wire.KindHello, SubjectKey: subjectKey, Pass: issued}),
		"probe":         packet(wire.Packet{Kind: wire.KindProbe, Number: 2, Nonce: nonce}),
		"answer_signed": answerSigned,
		"answer":        packet(wire.Packet{Kind: wire.KindAnswer, Number: 2, Nonce: nonce, Signature: subject.Sign(answerSigned)}),
		"report_signed": reportSigned,
		"report":        report.Append(nil),
		"report_packet": packet(wire.Packet{Kind: wire.KindReport, Report: report.Append(nil)}),
		"unchecked":     together(2, verifier, "192.0.2.7")[0].Append(nil),
		"refusal":       packet(wire.Packet{Kind: wire.KindRefusal, Refusal: wire.Busy}),
	}
}

func TestTheDocumentedVectorsAreWhatTheCodeMakes(t *testing.T) {
	page, err := os.ReadFile("../../../docs/protocol.md")
	require.NoError(t, err)
	_, block, _ := strings.Cut(string(page), "```vectors\n")
	block, _, _ = strings.Cut(block, "```")

	documented, name := map[string]string{}, ""
	for line := range strings.Lines(block) {
		fields := strings.Fields(line)
		if len(fields) == 2 {
			name = fields[0]
		}
		documented[name] += fields[len(fields)-1]
	}
	made := map[string]string{}
	for name, b := range vectors() {
		made[name] = hex.EncodeToString(b)
	}
	assert.Equal(t, made, documented)
}
