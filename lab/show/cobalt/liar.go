package cobalt

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
	"regioncheck/lab/world"
)

// liar is a verifier that signs a false report of every server, with its own key.
type liar struct {
	verifier string
	key      *sig.Signer
	lies     atomic.Int64
}

// startLying turns the verifier that has been picked most in Frankfurt into a liar.
func (s *show) startLying() error {
	there, err := world.Fleet(s.fleet, "fra-*")
	if err != nil {
		return err
	}
	busiest := slices.MaxFunc(there, func(a, b world.Verifier) int { return cmp.Compare(s.Fleet.Exchanges(a.ID), s.Fleet.Exchanges(b.ID)) }).ID
	dir, _ := s.CredentialsDir(busiest)
	_, state, err := credentials.Load(dir)
	if err != nil {
		return err
	}
	s.liar.Store(&liar{verifier: busiest, key: credentials.ReportSigner(state.Secrets[0])})
	fmt.Fprintf(s.out, "      the verifier %s now lies about every server: too quick, too slow, or at another address\n", busiest)
	return nil
}

// rewrite always tells the same lie about one server.
func (l *liar) rewrite(of *server, challenge *api.Challenge, reports [][]byte) {
	// The prover has accepted both already.
	id, _ := wire.ParseChallengeID(challenge.ID)
	subject, _ := sig.ParsePublicKey(challenge.SubjectKey)
	for i, encoded := range reports {
		report, err := wire.ParseReport(encoded)
		if err != nil || report.Verifier != l.verifier || report.Status != wire.Measured {
			continue
		}
		switch int(of.bearing) % 3 {
		case 0:
			report.RTT = time.Microsecond
		case 1:
			report.RTT += time.Second / 10
		default:
			report.Addr = report.Addr.Prev()
		}
		report.Signature = l.key.Sign(report.AppendSignedOver(nil, id, subject, &link.Data().Commitment))
		reports[i] = report.Append(nil)
		l.lies.Add(1)
	}
}
