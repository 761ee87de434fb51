// Package linktest gives tests of the link and its provers real verifiers, and the least of a coordinator.
package linktest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier"
	"regioncheck/lab/link"
	"regioncheck/lab/world"
)

// Slow slows the map enough that a busy machine still confirms a prover in Denver.
const Slow = 10

// Region is the one that the verifiers surround.
const Region = "US-CO"

// Cluster is Colorado's five verifiers, each on its own loopback address, and an API that picks them all.
type Cluster struct {
	Fleet *link.Fleet
	URL   string
	CA    []byte
	Roots *x509.CertPool
	// Intercept, if set, sees each request first, and may answer it with a problem.
	Intercept func(*http.Request) *api.Problem

	verifiers []served
	mu        sync.Mutex
	asks      map[string]api.Ask // by challenge, which is also the token
	verdicts  map[string]*api.Verdict
}

// served is a verifier and its one cell.
type served struct {
	*verifier.Verifier
	*verifier.Cell
}

// Start starts a cluster that lasts until the test ends.
func Start(t *testing.T) *Cluster {
	t.Helper()
	c := &Cluster{asks: map[string]api.Ask{}, verdicts: map[string]*api.Verdict{}, Roots: x509.NewCertPool()}
	server := httptest.NewTLSServer(http.HandlerFunc(c.serve))
	t.Cleanup(server.Close)
	c.URL, c.CA = server.URL, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	c.Roots.AddCert(server.Certificate())

	five, err := world.MatchVerifiers("den-1", "slc-1", "abq-1", "cpr-1", "ict-1")
	require.NoError(t, err)
	var fleet []link.Verifier
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(func() { stop(); running.Wait() })
	for i, at := range five {
		_, key, _ := ed25519.GenerateKey(nil)
		v, err := verifier.New(verifier.Config{
			UDP:       netip.AddrFrom4([4]byte{127, 0, 9, byte(i + 1)}).String() + ":0",
			WebSocket: "127.0.0.1:0", TLS: server.TLS, Log: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		cell, err := v.Join(at.ID, key)
		require.NoError(t, err)
		running.Go(func() { _ = v.Run(ctx) })
		c.verifiers = append(c.verifiers, served{v, cell})
		fleet = append(fleet, link.Verifier{ID: at.ID, Metro: at.Metro, Position: at.Position, UDP: v.UDPAddr()})
	}
	c.Fleet = link.NewFleet(fleet)
	return c
}

// Challenge issues a challenge for a key.
func (c *Cluster) Challenge(ask api.Ask) *api.Challenge {
	var id wire.ChallengeID
	_, _ = rand.Read(id[:])
	key, _ := sig.ParsePublicKey(ask.SubjectKey)
	challenge := &api.Challenge{ID: id.String(), Token: id.String(), SubjectKey: ask.SubjectKey}
	for i, v := range c.verifiers {
		status := v.Status()
		pass := wire.Pass{Challenge: id, SubjectKey: key, Run: status.Run, Deadline: status.Clock + api.ChallengeLife}
		challenge.Verifiers = append(challenge.Verifiers, api.Target{
			ID: c.Fleet.At(i).ID, UDP: v.UDPAddr().String(), WebSocket: webSocketOf(v),
			Pass: wire.NewPassIssuer(status.PassKey).Issue(pass), ExpectMicros: 7000 * Slow, BoundMicros: 15000 * Slow,
		})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asks[challenge.ID] = ask
	return challenge
}

func webSocketOf(v served) string { return "wss://" + v.WebSocketAddr().String() + "/" }

// Undisturbed calls measure again if a verifier stalled or refused a hello meanwhile, as they rightly do on a busy machine.
// What must hold even then, such as that no trip is too short, is to be asserted inside measure.
func (c *Cluster) Undisturbed(measure func()) {
	upsets := func() (sum uint64) {
		for _, v := range c.verifiers {
			status := v.Status()
			sum += status.Refused + uint64(status.StalledUntil)
		}
		return sum
	}
	for range 20 {
		before := upsets()
		if measure(); upsets() == before {
			return
		}
	}
}

// Asked returns what a challenge was asked for with.
func (c *Cluster) Asked(challenge string) (api.Ask, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ask, ok := c.asks[challenge]
	return ask, ok
}

// Judge judges a submission without saving it. Its evidence has the genuine reports. A bad token gives nil.
func (c *Cluster) Judge(submission api.Submission) *api.Verdict {
	ask, ok := c.Asked(submission.Token)
	if !ok {
		return nil
	}
	id, _ := wire.ParseChallengeID(submission.Token)
	subject, _ := sig.ParsePublicKey(ask.SubjectKey)
	colorado, _ := world.Region(Region)
	input, evidence := judge.Input{Region: colorado, Speed: judge.DefaultSpeed / float64(Slow)}, new(api.Evidence)
	for i, v := range c.verifiers {
		at, key := c.Fleet.At(i), v.Status().Key
		var r wire.Report
		if slices.ContainsFunc(submission.Reports, func(b []byte) bool {
			r, _ = wire.ParseReport(b)
			return r.Status == wire.Measured && r.Verifier == at.ID && ed25519.Verify(key[:], r.AppendSigned(nil, id, subject), r.Signature[:])
		}) {
			input.Valid = append(input.Valid, judge.Measurement{
				Metro: at.Metro, Position: at.Position, ErrorKm: world.PositionErrorKm, RTT: r.RTT, Addr: r.Addr,
			})
			evidence.Measurements = append(evidence.Measurements, api.Measurement{
				Verifier: at.ID, RTTMicros: int64(r.RTT / time.Microsecond), Address: r.Addr.String(),
			})
		}
	}
	result := judge.Judge(input)
	return &api.Verdict{Finding: api.Finding{Challenge: submission.Token, Outcome: result.Outcome, Reason: result.Reason}, Evidence: evidence}
}

// Saved returns a challenge's first verdict, or nil.
func (c *Cluster) Saved(challenge string) *api.Verdict {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.verdicts[challenge]
}

func (c *Cluster) serve(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	var items []item
	path, batch := strings.CutSuffix(r.URL.Path, "/batch")
	r.URL.Path = path
	var err error
	if batch {
		err = json.UnmarshalRead(r.Body, &items)
	} else {
		items = make([]item, 1)
		err = json.UnmarshalRead(r.Body, &items[0])
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	results := make([]api.Result[any], len(items))
	for i, body := range items {
		if answer, problem := c.answer(r, body); problem == nil {
			results[i].OK = &answer
		} else {
			results[i].Problem = problem
		}
	}
	switch {
	case batch:
		_ = json.MarshalWrite(w, results)
	case results[0].Problem != nil:
		w.WriteHeader(results[0].Problem.Status)
		_ = json.MarshalWrite(w, results[0].Problem)
	default:
		_ = json.MarshalWrite(w, results[0].OK)
	}
}

// item is an ask or a submission.
type item struct {
	api.Ask
	api.Submission
}

func (c *Cluster) answer(r *http.Request, body item) (any, *api.Problem) {
	if c.Intercept != nil {
		if problem := c.Intercept(r); problem != nil {
			return nil, problem
		}
	}
	switch {
	case body.After != nil:
		return nil, api.Refuse(api.CodeNoSecondLook, "there are no other verifiers")
	case r.URL.Path == "/v1/challenges":
		return c.Challenge(body.Ask), nil
	case r.URL.Path == "/v1/preparations":
		var likely api.Preparation
		for i, v := range c.verifiers {
			likely.Verifiers = append(likely.Verifiers, api.Likely{ID: c.Fleet.At(i).ID, WebSocket: webSocketOf(v)})
		}
		return likely, nil
	}
	verdict := c.Judge(body.Submission)
	if verdict == nil {
		return nil, api.Refuse(api.CodeBadToken, "no such token")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.verdicts[body.Token] == nil {
		verdict.Seq = uint64(len(c.verdicts) + 1)
		c.verdicts[body.Token] = verdict
	}
	return c.verdicts[body.Token], nil
}
