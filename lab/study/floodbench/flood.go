package main

import (
	"context"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/cluster/sandbox"
)

const (
	// measuring is the time from a challenge to its submission.
	measuring = 40 * time.Millisecond
	// patience is how long a check is waited for.
	patience = 10 * time.Second
)

// flood is an open-loop load and its results.
type flood struct {
	big, small *tenant
	signers    map[string]*sig.Signer
	subjectKey string
	start      time.Time

	mu      sync.Mutex
	seconds []tally
}

type tenant struct {
	clients  []*client.Client
	abandons bool
}

func newFlood(box *sandbox.Sandbox, dir string, o options, seconds int) (*flood, error) {
	f := &flood{
		big: &tenant{abandons: o.abandon}, small: &tenant{}, signers: map[string]*sig.Signer{}, seconds: make([]tally, seconds),
		subjectKey: credentials.ReportSigner(credentials.NewSecret()).Public().String(),
	}
	for _, name := range sandbox.Colorado {
		_, state, err := credentials.Load(filepath.Join(dir, "nodes", name, "credentials"))
		if err != nil {
			return nil, err
		}
		f.signers[name] = credentials.ReportSigner(state.Secrets[0])
	}
	for i := range 1 + max(1, o.clients) {
		t, name := f.big, sandbox.Tenant
		if i == 0 {
			t, name = f.small, smallTenant
		}
		c, err := client.New(client.Config{URLs: box.URLs, APIKey: box.APIKeys[name], RootCAs: box.Roots(), Unbatched: o.unbatched})
		if err != nil {
			return nil, err
		}
		t.clients = append(t.clients, c)
	}
	f.start = time.Now()
	return f, nil
}

// offer starts checks as a Poisson process, and returns when all have ended.
func (f *flood) offer(ctx context.Context, t *tenant, rate func(second int) float64) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for at := 0.0; int(at) < len(f.seconds) && ctx.Err() == nil; at += rand.ExpFloat64() / rate(int(at)) {
		due := f.start.Add(time.Duration(at * float64(time.Second)))
		time.Sleep(time.Until(due))
		checks.Go(func() {
			asked, submitted, err := f.check(ctx, t)
			f.count(int(at), t, asked, submitted, err)
		})
	}
}

// check returns how long the ask and the submission took.
func (f *flood) check(ctx context.Context, t *tenant) (asked, submitted time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, began := t.clients[rand.N(len(t.clients))], time.Now()
	issued, err := c.Challenge(ctx, api.Ask{
		Region: "US-CO", Subject: strconv.FormatUint(rand.Uint64(), 36), SubjectKey: f.subjectKey,
		Hint: &api.Point{Lat: 39.5 + rand.Float64()/2, Lon: -105.2 + rand.Float64()/2},
	})
	if asked = time.Since(began); err != nil || t.abandons {
		return asked, 0, err
	}
	reports, err := f.reports(issued)
	if err = errors.Join(err, sleep.For(ctx, measuring)); err != nil {
		return asked, 0, err
	}
	began = time.Now()
	_, err = c.Submit(ctx, api.Submission{Token: issued.Token, Reports: reports})
	return asked, time.Since(began), err
}

// reports returns what the verifiers would say of a prover at the hint.
func (f *flood) reports(issued *api.Challenge) ([][]byte, error) {
	const before, after = 4, 16 // a token's key id and tag, round its body
	const detour = 300 * time.Microsecond
	token, err := base64.RawURLEncoding.DecodeString(issued.Token)
	if err != nil {
		return nil, err
	}
	terms, err := challenge.Decode(token[before : len(token)-after])
	if err != nil {
		return nil, err
	}
	reports := make([][]byte, len(terms.Picks))
	for i, pick := range terms.Picks {
		report := wire.Report{
			Verifier: pick.Verifier, Run: pick.Run, Status: wire.Measured, Addr: netip.AddrFrom4([4]byte{192, 0, 2, 1}),
			RTT: time.Duration(issued.Verifiers[i].ExpectMicros)*time.Microsecond + detour,
		}
		report.Signature = f.signers[pick.Verifier].Sign(report.AppendSigned(nil, terms.ID, terms.SubjectKey))
		reports[i] = report.Append(nil)
	}
	return reports, nil
}
