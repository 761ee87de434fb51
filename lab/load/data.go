package load

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/agent/dataset"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/prover"
)

// jobReads is how many read times a job takes along: enough for each answer to a verifier to have its own.
const jobReads = 16

// TimeReads returns how long real answers' reads take on the disk of the temporary folder, if a stream needs to know.
func TimeReads(ctx context.Context, s *scenario.Scenario) (_ []time.Duration, err error) {
	const size, answers = 256 << 20, 1000
	if !slices.ContainsFunc(s.Load, func(stream scenario.Stream) bool { return stream.Data && stream.ReadUs == nil }) {
		return nil, nil
	}
	dir, err := os.MkdirTemp("", "regionlab-data")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	f, err := os.Create(filepath.Join(dir, "data"))
	if err != nil {
		return nil, err
	}
	_, err = io.CopyN(f, rand.Reader, size)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return nil, err
	}
	files := []string{f.Name()}
	summary, err := dataset.Commit(ctx, f.Name()+dataset.Suffix, files, files, func(_, _ int64) {})
	if err != nil {
		return nil, err
	}
	index, err := dataset.Find(dir, summary.Commitment)
	if err != nil {
		return nil, err
	}
	data, err := dataset.Open(index)
	if err != nil {
		return nil, err
	}
	defer data.Close()
	return data.Time(ctx, answers)
}

// reads draws the times of an honest prover's reads.
func (c *check) reads() []time.Duration {
	measured := c.generator.config.Reads
	switch {
	case c.ReadUs != nil:
		return []time.Duration{time.Duration(*c.ReadUs * float64(time.Microsecond))}
	case !c.Data || len(measured) <= jobReads:
		return nil
	}
	// A disk is slow for a while at a time, so neighbours stay together.
	return measured[c.rng.IntN(len(measured)-jobReads):][:jobReads]
}

// proveData is Network.Measure for an honest prover with data.
func proveData(ctx context.Context, network *link.Network, challenge *api.Challenge, key prover.Signer, j job) ([][]byte, *link.Call, error) {
	call, err := network.Dial(*j.Path, challenge)
	if err != nil {
		return nil, nil, err
	}
	answers := 0
	read := func() time.Duration {
		if answers++; len(j.Reads) == 0 {
			return 0
		}
		return time.Duration(float64(j.Reads[answers%len(j.Reads)]) * j.Path.Slow)
	}
	reports, err := call.Prove(ctx, challenge, key, read, func(wait time.Duration, verifier int, packet []byte) {
		call.SendAfter(wait+j.Path.Signing(), verifier, packet)
	})
	return reports, call, err
}
