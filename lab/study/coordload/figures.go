package coordload

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"regioncheck/lab/study/rig"
)

// A reading is the totals so far, of the coordinator and of the driver.
type reading struct {
	at             time.Time
	cpu, own       time.Duration
	ticks          rig.Ticks
	wakings, calls int64
}

// wakings counts how often the threads of some processes have gone to sleep.
func wakings(pids []int) (total int64) {
	for _, pid := range pids {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is sound.
		for _, thread := range threads {
			var count int64
			status, _ := os.ReadFile(thread) // One that has ended counts as none.
			_, rest, _ := bytes.Cut(status, []byte("\nvoluntary_ctxt_switches:"))
			_, _ = fmt.Fscan(bytes.NewReader(rest), &count)
			total += count
		}
	}
	return total
}

// A tally is what the backends saw in one span. It is safe for concurrent use.
type tally struct {
	mu                         sync.Mutex
	checks, confirmed, reports int
	asking, submitting         []time.Duration
	refusals                   map[string]int // by code
}

func newTally() *tally { return &tally{refusals: map[string]int{}} }

func (t *tally) challenged(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asking = append(t.asking, took)
}

func (t *tally) judged(took time.Duration, reports int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.submitting = append(t.submitting, took)
	t.reports += reports
}

func (t *tally) refused(code string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refusals[code]++
}

func (t *tally) finished(confirmed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.checks++
	if confirmed {
		t.confirmed++
	}
}

// figures divides by the checks that got every verdict, so the work of refusing counts against those.
func (t *tally) figures(before, after reading) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	seconds, cpu := after.at.Sub(before.at).Seconds(), after.cpu-before.cpu
	line := fmt.Sprintf("checks_per_s=%.0f cores=%.2f", float64(t.checks)/seconds, cpu.Seconds()/seconds)
	if checks := float64(t.checks); checks > 0 {
		ms := func(times []time.Duration, share float64) float64 { return 1e3 * rig.Quantile(times, share).Seconds() }
		line += fmt.Sprintf(" cpu_us=%.0f ask_p50_ms=%.1f ask_p99_ms=%.1f submit_p50_ms=%.1f submit_p99_ms=%.1f confirmed_percent=%.1f reports=%.1f roll_calls=%.1f wakings=%.2f",
			rig.Each(cpu, t.checks), ms(t.asking, 0.5), ms(t.asking, 0.99), ms(t.submitting, 0.5), ms(t.submitting, 0.99), 100*float64(t.confirmed)/checks,
			float64(t.reports)/checks, float64(after.calls-before.calls)/checks, float64(after.wakings-before.wakings)/checks)
	}
	var refusals []byte
	for _, code := range slices.Sorted(maps.Keys(t.refusals)) {
		refusals = fmt.Appendf(refusals, " refused_%s=%d", code, t.refusals[code])
	}
	return fmt.Sprintf("%s%s driver_cores=%.2f stolen_percent=%.0f", line, refusals, (after.own-before.own).Seconds()/seconds, after.ticks.StolenSince(before.ticks))
}
