package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/load/keys"
)

// Any program that can play a load, a test included, can also be one of its lines.
func init() { link.Serve(measure) }

// job is a prover that holds a challenge. Just one of Path and Cheater is set.
type job struct {
	Path    *link.Path
	Cheater *cheat.Cheater
	Key     keys.Pair
	Seed    uint64
	Browser bool
	// Returning says that the browser has lately been checked by these verifiers.
	Returning bool
	// Slip names the connections that a browser has prepared, or is 0.
	Slip uint64
	// Reads are the times that an honest prover's disk takes, one answer after another.
	Reads Reads
	// OriginNs is what the history's times count from, since the Unix epoch.
	OriginNs int64
}

func (j job) path() link.Path {
	if j.Cheater != nil {
		return j.Cheater.Path()
	}
	return *j.Path
}

// browser is nil for a prover that uses UDP.
func (j job) browser() *link.Browser {
	if !j.Browser {
		return nil
	}
	return &link.Browser{Path: j.path(), Slip: j.Slip, Returning: j.Returning}
}

// altersReports says that it needs its token, and all its reports in one place.
func (j job) altersReports() bool { return j.Cheater != nil && j.Cheater.AltersReports() }

// order is the job as a line gets it.
func (j job) order(challenge *api.Challenge) *link.Order {
	o := &link.Order{Challenge: *challenge, Browser: j.browser(), OriginNs: j.OriginNs, Job: j.appendTo(make([]byte, 0, 160))}
	if !j.altersReports() {
		o.Challenge.Token = ""
	}
	return o
}

// measured is what a job earned.
type measured struct {
	Submissions []api.Submission
	Links       []history.Link
	Copies      []geo.Point
	// These are those of history.Check.
	FlightMs, QueuedMs, VerifierMs, ProverMs float64
	// Took is the prover's time, and Crossed what the way to its line or station and back added to that.
	Took, Crossed time.Duration
	// unheard has the verifiers of stations that were visited and gave no reply. They may have measured all the same.
	unheard []string
}

// measure runs in a line's process.
func measure(network *link.Network, order *link.Order, result []byte) ([]byte, error) {
	j, err := readJob(order.Job)
	if err != nil {
		return nil, err
	}
	ctx, challenge, key := context.Background(), &order.Challenge, j.Key.Signer() // every session ends by itself
	began := link.Now() - network.Connecting()
	var attempt cheat.Attempt
	switch {
	case j.Cheater != nil:
		attempt, err = j.Cheater.Attack(ctx, network, challenge, key, rand.New(rand.NewPCG(j.Seed, 0)))
	case challenge.Data != "":
		attempt.Submissions = []api.Submission{{Token: challenge.Token}}
		attempt.Submissions[0].Reports, attempt.Call, err = proveData(ctx, network, challenge, key, j)
	default:
		attempt.Submissions = []api.Submission{{Token: challenge.Token}}
		attempt.Submissions[0].Reports, attempt.Call, err = network.Measure(ctx, *j.Path, challenge, key)
	}
	if err != nil {
		return nil, err
	}
	first := &attempt.Submissions[0]
	first.Reports = slices.DeleteFunc(first.Reports, func(b []byte) bool {
		r, _ := wire.ParseReport(b) // the session has accepted it
		v := network.Fleet().Find(r.Verifier)
		return v != nil && v.Elsewhere
	})
	var line history.Check
	attempt.Call.Record(&line, link.FromWall(time.Unix(0, order.OriginNs)))
	m := measured{
		Submissions: attempt.Submissions, Links: line.Links, Copies: attempt.Copies, Took: attempt.Call.Ended() - began,
		FlightMs: line.FlightMs, VerifierMs: line.VerifierMs, ProverMs: line.ProverMs,
		QueuedMs: link.Millis(max(0, began-link.FromWall(time.Unix(0, order.GivenNs)))),
	}
	return m.appendTo(result, network.Fleet()), nil
}
