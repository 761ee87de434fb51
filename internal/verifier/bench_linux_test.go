package verifier

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/internal/protocol/beat"
)

const (
	childVariable = "REGIONCHECK_TEST_VERIFIER"
	benchWarm     = time.Second // not counted
	benchSpan     = 3 * time.Second
	benchDelay    = 2 * time.Millisecond // the provers' link
)

// childState is what a verifier in a child process says when it is sent a line.
type childState struct {
	Addr   netip.AddrPort
	Status beat.Status
	CPU    time.Duration
}

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		m.Run()
		return
	}
	_, key, _ := ed25519.GenerateKey(nil)
	v, err := newSingle(name, key, Config{UDP: "127.0.0.1:0"})
	if err != nil {
		panic(err)
	}
	go func() { _ = v.Run(context.Background()) }()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
		_ = json.NewEncoder(os.Stdout).Encode(childState{v.UDPAddr(), v.Status(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano())})
	}
}

// startChild runs a verifier in its own process, and returns a way to ask after it.
func startChild(tb testing.TB, cmd *exec.Cmd) (*os.Process, func() childState) {
	tb.Helper()
	cmd.Env = append(os.Environ(), childVariable+"=1")
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	require.NoError(tb, err)
	out, err := cmd.StdoutPipe()
	require.NoError(tb, err)
	require.NoError(tb, cmd.Start())
	tb.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	states := json.NewDecoder(out)
	return cmd.Process, func() (s childState) {
		fmt.Fprintln(in)
		require.NoError(tb, states.Decode(&s))
		return s
	}
}

// setApart keeps this process off so many cores until the benchmark ends, and lists them for taskset.
func setApart(b *testing.B, count int) string {
	b.Helper()
	var all unix.CPUSet
	require.NoError(b, unix.SchedGetaffinity(0, &all))
	if all.Count() <= count {
		b.Skip("the provers need a core too")
	}
	var own []string
	rest := all
	for core := 0; len(own) < count; core++ {
		if rest.IsSet(core) {
			rest.Clear(core)
			own = append(own, strconv.Itoa(core))
		}
	}
	keepTo := func(cores *unix.CPUSet) {
		threads, err := os.ReadDir("/proc/self/task")
		require.NoError(b, err)
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			require.NoError(b, unix.SchedSetaffinity(id, cores))
		}
	}
	keepTo(&rest)
	b.Cleanup(func() { keepTo(&all) })
	return strings.Join(own, ",")
}

// BenchmarkServe offers a verifier process, on cores of its own, Poisson arrivals that never wait for
// it, over loopback. The provers need about four times the verifier's CPU.
func BenchmarkServe(b *testing.B) {
	for _, cores := range []int{1, 2, 4} {
		for _, rate := range []float64{30, 100, 300, 1000, 3000, 10000, 18000, 36000, 54000} {
			b.Run(fmt.Sprintf("cores=%d/rate=%.0f", cores, rate), func(b *testing.B) { benchmarkServe(b, cores, rate) })
		}
	}
}

func benchmarkServe(b *testing.B, cores int, rate float64) {
	b.Helper()
	_, ask := startChild(b, exec.Command("taskset", "-c", setApart(b, cores), os.Args[0]))
	first := ask()
	crowds := make([]*crowd, 1+int(rate/3000))
	var running sync.WaitGroup
	for i := range crowds {
		crowds[i] = newCrowd(b, uint64(i), first)
		running.Go(func() { crowds[i].run(rate / float64(len(crowds))) })
	}
	time.Sleep(benchWarm)
	before := ask()
	time.Sleep(benchSpan)
	after := ask()
	running.Wait()

	var all tally
	for _, c := range crowds {
		all.added, all.took = append(all.added, c.added...), append(all.took, c.took...)
		all.void, all.priorityAsked, all.priorityServed = all.void+c.void, all.priorityAsked+c.priorityAsked, all.priorityServed+c.priorityServed
	}
	require.NotEmpty(b, all.added)
	quantile := func(d []time.Duration, q float64) float64 {
		slices.Sort(d)
		return d[int(q*float64(len(d)))].Seconds()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(all.added))/benchSpan.Seconds(), "measured/s")
	b.ReportMetric(float64(all.void)/benchSpan.Seconds(), "void/s")
	b.ReportMetric(float64(after.Status.Refused-before.Status.Refused)/benchSpan.Seconds(), "busy/s")
	b.ReportMetric(float64((after.CPU-before.CPU).Microseconds())/float64(len(all.added)), "cpu-µs")
	b.ReportMetric(1e6*quantile(all.added, 0.5), "added-p50-µs")
	b.ReportMetric(1e6*quantile(all.added, 0.99), "added-p99-µs")
	b.ReportMetric(1e3*quantile(all.took, 0.99), "took-p99-ms")
	b.ReportMetric(100*float64(all.priorityServed)/float64(max(1, all.priorityAsked)), "priority-%")
}
