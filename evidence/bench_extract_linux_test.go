package evidence_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
)

var logSize = flag.Int("verdicts", 4_000_000, "the length of a benchmark's log; for BenchmarkExtract it must be more than a window holds")

// BenchmarkExtract spreads real checks of one subject through a long log in a real cluster. The rest
// are copies under other challenges and subjects, of which one in ten names another region.
func BenchmarkExtract(b *testing.B) {
	const checks = 200
	lab := labtest.Start(b, sandbox.Config{Coordinators: 1, Replicas: 1, Slow: 1})
	service, saver := lab.As(lab.APIKeys[sandbox.Tenant]), ledgerOf(b, lab)
	timed := func(name string, work func() error) {
		began := time.Now()
		require.NoError(b, work())
		b.ReportMetric(time.Since(began).Seconds(), "s-"+name)
	}
	filling := time.Now()
	for range checks {
		_, err := lab.Provers.One(b.Context(), load.Prover{
			Tenant: sandbox.Tenant, Region: "US-CO", Subject: "alice", Kind: history.Honest, Position: labtest.Denver, Hint: true,
		})
		require.NoError(b, err)
		latest, err := saver.Latest(b.Context(), ledger.Query{Tenant: sandbox.Tenant, Limit: 1})
		require.NoError(b, err)
		saveCopies(b, saver, latest.Saved[0].Body, *logSize/checks)
	}
	awaitPacking(b, saver)
	b.Log("filled and packed in", time.Since(filling))

	var checkpoint *api.Checkpoint
	for _, name := range []string{"first-checkpoint", "checkpoint"} {
		timed(name, func() (err error) {
			checkpoint, err = service.Checkpoint(b.Context())
			return err
		})
	}
	timed("consistency", func() error {
		_, err := service.Consistency(b.Context(), 1000, checkpoint.Size)
		return err
	})
	var file bytes.Buffer
	timed("subject", func() error {
		_, err := evidence.Extract(b.Context(), service, &file, evidence.ExtractOptions{Selection: ofAlice})
		return err
	})
	b.ReportMetric(float64(file.Len())/checks, "bytes/verdict")
	timed("verify", func() error {
		summary, err := evidence.Verify(b.Context(), &file, evidence.VerifyOptions{AuditKey: lab.AuditKey, Lab: true})
		require.NoError(b, err)
		require.EqualValues(b, checks, summary.Outcomes[api.Confirmed]+summary.Outcomes[api.Inconclusive])
		return nil
	})
	timed("region", func() error {
		done, err := evidence.Extract(b.Context(), service, io.Discard, evidence.ExtractOptions{Selection: evidence.Selection{Region: "US-UT"}})
		require.Equal(b, *logSize/10, done.Verdicts)
		return err
	})
}

// BenchmarkCompare times `regioncheck audit compare` and `audit feed`, and one reader of signed pages, on a real cluster, whose log has copies of one check with
// a device. It needs -benchtime 1x.
func BenchmarkCompare(b *testing.B) {
	lab := labtest.Start(b, sandbox.Config{Coordinators: 1, Replicas: 1, Slow: 1})
	colorado := recordtest.NewColorado(b)
	c := colorado.Check(wellington, withDevice(wellington))
	record.Decide(c)
	saver := ledgerOf(b, lab)
	_, err := saver.Head(b.Context(), sandbox.Tenant) // It learns the ledger's time.
	require.NoError(b, err)
	saveCopies(b, saver, c.Record.Encode(), *logSize)

	key, err := lab.Admin().CreateAPIKey(b.Context(), api.NewAPIKey{Tenant: sandbox.Tenant, Scopes: []api.Scope{api.ScopeFeed}, Regions: []string{"US-CO"}})
	require.NoError(b, err)

	run := func(b *testing.B, apiKey string, out io.Writer, args ...string) {
		b.Helper()
		command := lab.Command(lab.Env(apiKey), args...)
		command.Stdout = out
		require.NoError(b, command.Start())
		peakKiB := watchPeak(command.Process.Pid)
		require.NoError(b, command.Wait())
		b.ReportMetric(float64(*logSize)/b.Elapsed().Seconds(), "verdicts/s")
		b.ReportMetric((command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), "CPU-s")
		b.ReportMetric(peakKiB/1024, "peak-MiB")
	}
	for range 3 {
		b.Run("compare", func(b *testing.B) {
			var out strings.Builder
			run(b, lab.APIKeys[sandbox.Tenant], &out, "audit", "compare")
			require.Contains(b, out.String(), fmt.Sprintf("has %d verdicts", *logSize))
		})
		b.Run("feed", func(b *testing.B) {
			var lines lineCounter
			run(b, key.Secret, &lines, "audit", "feed", "--cursor", filepath.Join(b.TempDir(), "cursor"))
			require.EqualValues(b, *logSize/10*9, lines)
		})
		b.Run("list", func(b *testing.B) {
			read, service := 0, lab.As(lab.APIKeys[sandbox.Tenant])
			for page := (&api.AuditPage{More: true}); page.More && read < 100_000; read += len(page.Verdicts) {
				page, err = service.Audit(b.Context(), api.AuditQuery{After: page.Next, Limit: api.MaxAuditLimit})
				require.NoError(b, err)
			}
			b.ReportMetric(float64(read)/b.Elapsed().Seconds(), "verdicts/s")
		})
	}
}

type lineCounter int

func (c *lineCounter) Write(text []byte) (int, error) {
	*c += lineCounter(bytes.Count(text, []byte("\n")))
	return len(text), nil
}

// watchPeak returns a child's peak memory once it has exited. The figure from wait4 would include this process's.
func watchPeak(pid int) (kiB float64) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		_, rest, _ := strings.Cut(string(status), "VmHWM:")
		if _, err := fmt.Sscan(rest, &kiB); err != nil {
			return kiB
		}
	}
}

func ledgerOf(b *testing.B, lab *labtest.Lab) *ledger.Client {
	b.Helper()
	dir, _ := lab.CredentialsDir("coordinator-1")
	id, state, err := credentials.Load(dir)
	require.NoError(b, err)
	c := ledger.NewClient(id, slices.Collect(maps.Values(state.Cluster.Replicas)))
	b.Cleanup(c.Close)
	return c
}

func saveCopies(b *testing.B, saver *ledger.Client, body []byte, count int) {
	b.Helper()
	original, err := record.Decode(body)
	require.NoError(b, err)
	var saving errgroup.Group
	saving.SetLimit(4)
	for batch := range slices.Chunk(make([]ledger.Proposal, count), 500) {
		saving.Go(func() error {
			for i := range batch {
				rec, terms, now := *original, original.Challenge.Terms, saver.Now()
				if terms.IssuedMs, terms.Subject = now.Ms, fmt.Sprint("bettor-", rand.IntN(1e6)); i%10 == 0 {
					terms.Region = "US-UT"
				}
				binary.BigEndian.PutUint64(terms.Random[:], rand.Uint64())
				rec.Challenge = challenge.New(terms)
				batch[i] = ledger.Proposal{
					ID: rec.Challenge.ID, Tenant: terms.Tenant, Subject: terms.Subject, Epoch: now.Epoch, ExpiresMs: terms.ExpiresMs(), Body: rec.Encode(),
				}
			}
			for _, result := range saver.SaveAll(b.Context(), batch) {
				if result.Err != nil {
					return result.Err
				}
			}
			return nil
		})
	}
	require.NoError(b, saving.Wait())
}

// awaitPacking waits until something has been packed, and then nothing for a while.
func awaitPacking(b *testing.B, c *ledger.Client) {
	b.Helper()
	var packed uint64
	for changed := time.Now(); packed == 0 || time.Since(changed) < 8*time.Second; time.Sleep(100 * time.Millisecond) {
		status, err := c.Status(b.Context())
		require.NoError(b, err)
		if m := status.Members[0]; m.Packed != packed {
			packed, changed = m.Packed, time.Now()
		}
	}
}
