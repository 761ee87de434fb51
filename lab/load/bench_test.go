package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/protocol/calls"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// With this in its environment, the test program plays a zone's coordinators, whose answers are canned.
const cannedCoordinators = "LAB_TEST_CANNED_COORDINATORS"

const benchSeconds, measuring = 6, 25 * time.Millisecond

func init() {
	if os.Getenv(cannedCoordinators) == "" {
		return
	}
	var all canned
	for range 4 {
		server := httptest.NewTLSServer(http.HandlerFunc(serveCanned))
		all.URLs, all.Certificate = append(all.URLs, server.URL), server.Certificate().Raw
	}
	line, _ := json.Marshal(all)
	fmt.Printf("%s\n", line)
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

type canned struct {
	URLs        []string
	Certificate []byte
}

var cannedTokens atomic.Uint64

// serveCanned answers in turns of a millisecond: asks in the next, and submissions 20 later. The sizes are real ones.
func serveCanned(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != calls.Path {
		return
	}
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{calls.Subprotocol}})
	if err != nil {
		return
	}
	conn.SetReadLimit(calls.MaxMessageBytes)
	id, at, km := strings.Repeat("01a2", 12), api.Point{Lat: 39.83758227285113, Lon: -84.96490162162632}, 54.10142741315564
	target := api.Target{ID: "cmh-13", UDP: "192.0.2.100:11402", WebSocket: "wss://192.0.2.100:11403", Pass: make([]byte, 48), ExpectMicros: 2389, BoundMicros: 9000}
	challenge, _ := json.Marshal(api.Challenge{
		ID: id, Token: strings.Repeat("x", 500) + "#", SubjectKey: id, ExpiresAt: time.Now().UTC(), Verifiers: slices.Repeat([]api.Target{target}, 7),
	})
	verdict, _ := json.Marshal(api.Verdict{Subject: "s1-bettor-829357", SavedAt: time.Now().UTC(), Token: strings.Repeat("x", 1200), Finding: api.Finding{
		Challenge: id, Tenant: "northline", Seq: 123456, Region: "US-OH", Outcome: api.Confirmed, Rule: 3, Proof: api.ProofKey,
		Within: &api.Circle{Centre: at, RadiusKm: km}, MaxKmOutside: new(0.0), MinKmInside: &km, Addresses: []string{"127.0.0.1"},
	}})
	before, after, _ := bytes.Cut(challenge, []byte("#"))
	var mu sync.Mutex
	var turns [21][]byte
	go func() {
		for range time.Tick(time.Millisecond) {
			mu.Lock()
			due := turns[0]
			copy(turns[:], turns[1:])
			turns[len(turns)-1] = nil
			mu.Unlock()
			if len(due) > 0 && conn.Write(context.Background(), websocket.MessageText, due) != nil {
				return
			}
		}
	}()
	for err == nil {
		var message []byte
		_, message, err = conn.Read(r.Context())
		mu.Lock()
		for line := range bytes.Lines(message) {
			if word, id, _, _ := calls.Parse(line); string(word) == calls.Submit {
				turns[len(turns)-1] = calls.Append(turns[len(turns)-1], calls.OK, id, verdict)
			} else {
				turns[0] = calls.Append(turns[0], calls.OK, id, fmt.Appendf(nil, "%s%016x%s", before, cannedTokens.Add(1), after))
			}
		}
		mu.Unlock()
	}
}

func startCanned(b *testing.B) (urls []string, roots *x509.CertPool) {
	b.Helper()
	cmd := exec.CommandContext(b.Context(), os.Args[0])
	cmd.Env = append(os.Environ(), cannedCoordinators+"=1", "GOMAXPROCS=2")
	_, err := cmd.StdinPipe()
	require.NoError(b, err)
	out, err := cmd.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, cmd.Start())
	b.Cleanup(func() { _ = cmd.Wait() })
	line, err := bufio.NewReader(out).ReadBytes('\n')
	require.NoError(b, err)
	var said canned
	require.NoError(b, json.Unmarshal(line, &said))
	certificate, err := x509.ParseCertificate(said.Certificate)
	require.NoError(b, err)
	roots = x509.NewCertPool()
	roots.AddCert(certificate)
	return said.URLs, roots
}

// timeChecks reports this process's CPU for each check that play makes, and their waits. None may fail.
func timeChecks(b *testing.B, play func(ended func(wait time.Duration, ok bool))) {
	b.Helper()
	cpu := func() float64 {
		var used syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return float64(used.Utime.Nano()+used.Stime.Nano()) / 1000
	}
	var mu sync.Mutex
	var waits []time.Duration
	failed, before := 0, cpu()
	play(func(wait time.Duration, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		if waits = append(waits, wait); !ok {
			failed++
		}
	})
	b.ReportMetric((cpu()-before)/float64(len(waits)), "cpu-µs/check")
	require.Zero(b, failed)
	slices.Sort(waits)
	b.ReportMetric(history.Ms(waits[len(waits)/2]), "p50-ms")
	b.ReportMetric(history.Ms(waits[len(waits)*99/100]), "p99-ms")
	b.ReportMetric(0, "ns/op")
}

func atRates(b *testing.B, bench func(b *testing.B, rate int)) {
	b.Helper()
	for _, rate := range []int{5000, 20_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) { bench(b, rate) })
	}
}

var cannedReports = slices.Repeat([][]byte{make([]byte, 90)}, 5)

// timeBackend keeps its goroutines for later checks, as a server keeps one for each connection.
func timeBackend(b *testing.B, rate int, check func() error) {
	b.Helper()
	waker, err := newWaker()
	require.NoError(b, err)
	defer waker.Close()
	timeChecks(b, func(ended func(time.Duration, bool)) {
		var all sync.WaitGroup
		var idle players[link.Time]
		for n, began := 0, link.Now(); n < benchSeconds*rate; n++ {
			due := new(began + time.Duration(n)*time.Second/time.Duration(rate))
			if waker.sleepUntil(b.Context(), *due); !idle.offer(due) {
				all.Go(func() {
					for next := make(chan *link.Time, 1); due != nil; due = idle.await(next) {
						err := check()
						ended(link.Now()-*due, err == nil)
					}
				})
			}
		}
		idle.close()
		all.Wait()
	})
}

// BenchmarkBackend is a tenant's backend that does nothing but check. Run it with -benchtime 1x.
func BenchmarkBackend(b *testing.B) {
	atRates(b, func(b *testing.B, rate int) {
		b.Helper()
		urls, roots := startCanned(b)
		c, err := client.New(client.Config{URLs: urls, RootCAs: roots, APIKey: "key"})
		require.NoError(b, err)
		defer c.Close()
		ask := api.Ask{Region: "US-OH", Subject: "bettor-829357", SubjectKey: strings.Repeat("k", 51), Hint: &api.Point{Lat: 39.83758227285113, Lon: -84.96490162162632}}
		timeBackend(b, rate, func() error {
			_, err := c.Check(context.Background(), ask, func(context.Context, *api.Challenge) (api.Submission, error) {
				time.Sleep(measuring)
				return api.Submission{Reports: cannedReports}, nil
			})
			return err
		})
	})
}

// BenchmarkNoClient is the part of BenchmarkBackend that is not the client's.
func BenchmarkNoClient(b *testing.B) {
	atRates(b, func(b *testing.B, rate int) {
		b.Helper()
		timeBackend(b, rate, func() error { time.Sleep(measuring); return nil })
	})
}

// BenchmarkGenerator plays the herd's largest tenant, with all but the exchanges. Run it with -benchtime 1x.
func BenchmarkGenerator(b *testing.B) {
	atRates(b, func(b *testing.B, rate int) {
		b.Helper()
		urls, roots := startCanned(b)
		s, err := scenario.Load("herd")
		require.NoError(b, err)
		s.Seconds, s.Load = benchSeconds, s.Load[:1]
		s.Load[0].Rate = scenario.Rate{{0, float64(rate)}}
		sites, err := world.Fleet(s.Fleet)
		require.NoError(b, err)
		var verifiers []link.Verifier
		for _, v := range sites {
			verifiers = append(verifiers, link.Verifier{ID: v.ID, Metro: v.Metro, Position: v.Position})
		}
		g, err := New(Config{Fleet: link.NewFleet(verifiers), URLs: urls, RootCAs: roots, APIKeys: map[string]string{s.Load[0].Tenant: "key"}})
		require.NoError(b, err)
		defer g.Close()
		g.exchanges = func(_ context.Context, challenge *api.Challenge, _ job) (measured, error) {
			time.Sleep(measuring)
			return measured{Submissions: []api.Submission{{Token: challenge.Token, Reports: cannedReports}}}, nil
		}
		_, err = Regions(s) // which reads the borders
		require.NoError(b, err)
		timeChecks(b, func(ended func(time.Duration, bool)) {
			_, err := g.Run(b.Context(), Plan{Scenario: s, Start: time.Now().Add(time.Second), Ended: func(c *history.Check) {
				last := c.Answers[len(c.Answers)-1]
				if first := c.Verdict(); first != nil {
					last = *first
				}
				ended(scenario.Duration((last.GotMs-c.StartMs)/1000), last.IsVerdict())
			}})
			require.NoError(b, err)
		})
	})
}
