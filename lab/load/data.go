package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/agent/dataset"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/prover"
)

// jobReads is how many read times a job takes along: enough for each answer to a verifier to have its own.
const jobReads = wire.MaxWanted

// Reads are the times of answers' reads, one after another, for near verifiers and for far ones.
type Reads struct{ Near, Far []time.Duration }

func (r Reads) String() string {
	median := func(times []time.Duration) int64 {
		return slices.Sorted(slices.Values(times))[len(times)/2].Microseconds()
	}
	return fmt.Sprintf("an answer's reads take %d µs for a near verifier, and %d µs for a far one", median(r.Near), median(r.Far))
}

// TimeReads returns how long real answers' reads take on the disk of the temporary folder, if a stream needs to know.
func TimeReads(ctx context.Context, s *scenario.Scenario) (reads Reads, err error) {
	const size, answers = 256 << 20, 1000
	if !slices.ContainsFunc(s.Load, func(stream scenario.Stream) bool { return stream.Data && stream.ReadUs == nil }) {
		return reads, nil
	}
	dir, err := os.MkdirTemp("", "regionlab-data")
	if err != nil {
		return reads, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	f, err := os.Create(filepath.Join(dir, "data"))
	if err != nil {
		return reads, err
	}
	_, err = io.CopyN(f, rand.Reader, size)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return reads, err
	}
	files := []string{f.Name()}
	summary, err := dataset.Commit(ctx, f.Name()+dataset.Suffix, files, files, func(_, _ int64) {})
	if err != nil {
		return reads, err
	}
	index, err := dataset.Find(dir, summary.Commitment)
	if err != nil {
		return reads, err
	}
	data, err := dataset.Open(index)
	if err != nil {
		return reads, err
	}
	defer data.Close()
	if reads.Near, err = data.Time(ctx, answers, dataproof.Near); err == nil {
		reads.Far, err = data.Time(ctx, answers, dataproof.Far)
	}
	return reads, err
}

// reads draws the times of an honest prover's reads.
func (c *check) reads() Reads {
	measured := c.generator.config.Reads
	switch {
	case c.ReadUs != nil:
		each := []time.Duration{time.Duration(*c.ReadUs * float64(time.Microsecond))}
		return Reads{each, each}
	case !c.Data || len(measured.Near) <= jobReads:
		return Reads{}
	}
	// A disk is slow for a while at a time, so neighbours stay together.
	from := c.rng.IntN(len(measured.Near) - jobReads)
	return Reads{measured.Near[from:][:jobReads], measured.Far[from:][:jobReads]}
}

// proveData is Network.Measure for an honest prover with data.
func proveData(ctx context.Context, network *link.Network, challenge *api.Challenge, key prover.Signer, j job) ([][]byte, *link.Call, error) {
	call, err := network.Dial(*j.Path, challenge)
	if err != nil {
		return nil, nil, err
	}
	answers := 0
	read := func(blocks int) time.Duration {
		times := j.Reads.Far
		if blocks == dataproof.Near.Blocks {
			times = j.Reads.Near
		}
		if answers++; len(times) == 0 {
			return 0
		}
		return time.Duration(float64(times[answers%len(times)]) * j.Path.Slow)
	}
	reports, err := call.Prove(ctx, challenge, key, read, func(wait time.Duration, verifier int, packet []byte) {
		call.SendAfter(wait+j.Path.Signing(), verifier, packet)
	})
	return reports, call, err
}
