package load

import (
	"context"
	"math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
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

// measured is what a job earned.
type measured struct {
	Submissions       []api.Submission
	Links             []history.Link
	Copies            []geo.Point
	BeganMs, FlightMs float64
	QueuedMs          float64 // set by play
	// VerifierMs and ProverMs are those of history.Check.
	VerifierMs, ProverMs float64
	// Took is the prover's time, and Crossed what the way to its line or station and back added to that.
	Took, Crossed time.Duration
	// unheard has the verifiers of stations that were visited and gave no reply. They may have measured all the same.
	unheard []string
}

// measure runs in a line's process.
func measure(network *link.Network, challenge *api.Challenge, j job) (m measured, err error) {
	ctx, key := context.Background(), j.Key.Signer() // every session ends by itself
	origin := link.FromWall(time.Unix(0, j.OriginNs))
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
		return m, err
	}
	var line history.Check
	attempt.Call.Record(&line, origin)
	return measured{
		Submissions: attempt.Submissions, Links: line.Links, Copies: attempt.Copies, BeganMs: link.Millis(began - origin),
		FlightMs: line.FlightMs, VerifierMs: line.VerifierMs, ProverMs: line.ProverMs, Took: attempt.Call.Ended() - began,
	}, nil
}
