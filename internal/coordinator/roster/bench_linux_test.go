package roster

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

const (
	benchFleet = 1000
	// These tell a copy of the test binary to be the benchmark's verifiers.
	fleetDirEnv, fleetAddrEnv = "ROSTER_BENCH_DIR", "ROSTER_BENCH_ADDR"
)

// BenchmarkTrackAThousand gives the share of one core that a coordinator
// spends on 1,000 verifiers' beats, over real TLS streams. The verifiers are in
// another process, so that their work is not counted. One operation is a second.
func BenchmarkTrackAThousand(b *testing.B) {
	if dir := os.Getenv(fleetDirEnv); dir != "" {
		beFleet(b, dir, os.Getenv(fleetAddrEnv))
		return
	}
	authority, dir := identitytest.New(b), b.TempDir()
	r, addr := serve(b, Config{Identity: authority.Issue(identity.Coordinator, "c1")})
	members := make([]*Member, benchFleet)
	for i := range members {
		name := strconv.Itoa(i)
		require.NoError(b, authority.Issue(identity.Verifier, name).Save(filepath.Join(dir, name)))
		members[i] = r.Member(name)
	}
	fleet := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=TrackAThousand", "-test.benchtime=1x")
	fleet.Env = append(os.Environ(), fleetDirEnv+"="+dir, fleetAddrEnv+"="+addr)
	_, err := fleet.StdinPipe()
	require.NoError(b, err)
	require.NoError(b, fleet.Start())
	b.Cleanup(func() { _ = fleet.Wait() })

	countUp := func() (up int) {
		for _, m := range members {
			if isUp(m) {
				up++
			}
		}
		return up
	}
	require.Eventually(b, func() bool { return countUp() == benchFleet }, patience, poll)
	fewest, before := benchFleet, cpuTime(b)
	for b.Loop() {
		time.Sleep(time.Second)
		fewest = min(fewest, countUp())
	}
	b.ReportMetric((cpuTime(b)-before).Seconds()/b.Elapsed().Seconds(), "cores")
	b.ReportMetric(float64(fewest), "fewest-up")
}

// beFleet runs the verifiers until the parent goes. Their starts are spread, as
// beats that arrive together are cheaper to read than real ones.
func beFleet(b *testing.B, dir, addr string) {
	b.Helper()
	for i := range benchFleet {
		id, err := identity.Load(filepath.Join(dir, strconv.Itoa(i)))
		require.NoError(b, err)
		go beating(b.Context(), id, 1, addr)
		time.Sleep(time.Millisecond)
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func cpuTime(b *testing.B) time.Duration {
	b.Helper()
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
