package run

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"

	"regioncheck/lab/check/history"
	"regioncheck/lab/run/bulletin"
	"regioncheck/lab/run/report"
)

// A fact is one thing that hosts tell each other on the board.
type fact[T any] string

// The facts, in the order that they are posted. Those that take a subject are posted once for each.
const (
	factRun     fact[string]        = "run"     // an id, so that no host takes up the data of an earlier try
	factOpen    fact[bool]          = "open"    // of a host: its replicas and coordinators have started
	factWelcome fact[welcome]       = "welcome" // the cluster runs, and verifiers may join
	factReady   fact[bool]          = "ready"   // of a host
	factStart   fact[time.Duration] = "start"   // when the load starts, from the board's epoch
	factVictims fact[[]string]      = "victims" // of a fault
	factSecret  fact[[]byte]        = "secret"  // of a verifier that lies
	factPlayed  fact[bool]          = "played"  // of a host: its last check has ended
	factQuiet   fact[bool]          = "quiet"   // all load has ended
	factEnd     fact[bool]          = "end"     // the nodes may stop, or the run has failed
	factResult  fact[result]        = "result"  // of a host
)

type welcome struct {
	// APIKeys are by tenant, and JoinTokens by verifier.
	APIKeys, JoinTokens map[string]string
}

// result is what one host saw.
type result struct {
	Checks  []history.Check
	Faults  []history.Fault
	Usage   report.Usage
	Stages  report.StageCounts
	Packing report.PackingLog
	// ProxiesLate is a sample of its proxies' lateness at the peak.
	ProxiesLate []time.Duration
	Broken      []history.Violation
	Cores       int
	// Doubt bounds how far its times are from the first host's.
	Doubt time.Duration
}

// envelope carries a fact, or why there is none.
type envelope[T any] struct {
	Value   T
	Failure string
}

func (f fact[T]) of(subject any) fact[T] { return fact[T](fmt.Sprint(f, " ", subject)) }

// post tells the other hosts a value, or that failure kept this one from it. It returns failure too.
func (f fact[T]) post(ctx context.Context, board bulletin.Board, value T, failure error) error {
	e := envelope[T]{Value: value}
	if failure != nil {
		e.Failure = failure.Error()
	}
	var packed bytes.Buffer
	packer, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err == nil {
		err = errors.Join(gob.NewEncoder(packer).Encode(&e), packer.Close())
	}
	if err == nil {
		err = board.Post(ctx, string(f), packed.Bytes())
	}
	return errors.Join(failure, err)
}

func (f fact[T]) await(ctx context.Context, board bulletin.Board) (T, error) {
	var e envelope[T]
	packed, err := board.Await(ctx, string(f))
	if err != nil {
		return e.Value, fmt.Errorf("waiting for %q: %w", string(f), err)
	}
	unpacker, err := zstd.NewReader(bytes.NewReader(packed))
	if err != nil {
		return e.Value, err
	}
	defer unpacker.Close()
	if err = gob.NewDecoder(unpacker).Decode(&e); err == nil && e.Failure != "" {
		err = errors.New(e.Failure)
	}
	return e.Value, err
}
