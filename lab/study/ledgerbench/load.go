package ledgerbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"regioncheck/internal/ledger"
)

const (
	tenant   = "northline"
	subjects = 1_000_000
	// At full speed, each client keeps so many batches of this size open.
	openBatches, fullBatch = 40, 32
)

// tally is what a load saw.
type tally struct {
	sync.Mutex
	waits   []time.Duration
	last    time.Time
	silence time.Duration
	err     error
}

// propose returns a new verdict for a client to save.
func (b *bench) propose(c *ledger.Client) ledger.Proposal {
	owner, at := tenant, c.Now()
	if b.reader && rand.IntN(100) == 0 {
		owner = neighbour
	}
	at.Ms -= rand.Int64N(50) // A challenge is a little older than its verdict.
	return b.verdicts.Propose(at, owner, "bettor-"+strconv.Itoa(rand.IntN(subjects)))
}

// note counts each wait from when the save was due, so that a late generator counts too.
func (t *tally) note(due []time.Time, results []ledger.Result) {
	t.Lock()
	defer t.Unlock()
	now := time.Now()
	for i, r := range results {
		t.waits, t.err = append(t.waits, now.Sub(due[i])), cmp.Or(t.err, r.Err)
	}
	t.silence, t.last = max(t.silence, now.Sub(t.last)), now
}

// load saves at a rate, or at full speed if that is 0, until stop closes.
func (b *bench) load(rate int, stop <-chan struct{}, t *tally) {
	stopped := func() bool {
		select {
		case <-stop:
			return true
		default:
			return false
		}
	}
	var saving sync.WaitGroup
	defer saving.Wait()
	save := func(c *ledger.Client, due []time.Time, done func()) {
		proposals := make([]ledger.Proposal, len(due))
		for i := range proposals {
			proposals[i] = b.propose(c)
		}
		saving.Add(1)
		c.Submit(proposals, func(results []ledger.Result) {
			t.note(due, results)
			b.saved.Add(int64(len(results)))
			done()
			saving.Done()
		})
	}
	t.last = time.Now()
	for _, c := range b.clients {
		saving.Go(func() {
			open := make(chan struct{}, openBatches)
			for next := time.Now(); !stopped(); time.Sleep(time.Until(next)) {
				var due []time.Time
				switch {
				case rate > 0:
					for now := time.Now(); next.Before(now); next = next.Add(time.Duration(rand.ExpFloat64() * 1e9 * clients / float64(rate))) {
						due = append(due, next)
					}
					// Signing records takes more than one core at a high rate.
					for some := range slices.Chunk(due, fullBatch) {
						saving.Go(func() { save(c, some, func() {}) })
					}
				case b.held.Load():
					next = time.Now().Add(100 * time.Millisecond)
				default:
					open <- struct{}{}
					save(c, slices.Repeat([]time.Time{time.Now()}, fullBatch), func() { <-open })
				}
			}
		})
	}
}

// measure runs a load for as long as during takes, and prints what it cost.
func (b *bench) measure(ctx context.Context, rate int, during func() error) error {
	pids := map[string]int{"clients": os.Getpid()}
	before := map[string]usage{"clients": usageOf(os.Getpid())}
	for name, cmd := range b.replicas {
		pids[name], before[name] = cmd.Process.Pid, usageOf(cmd.Process.Pid)
	}
	var t tally
	var loading sync.WaitGroup
	stop, began := make(chan struct{}), time.Now()
	loading.Go(func() { b.load(rate, stop, &t) })
	if b.reader {
		loading.Go(func() { b.readBeside(ctx, stop) })
	}
	err := during()
	close(stop)
	loading.Wait()
	took := time.Since(began)
	status, statusErr := b.clients[0].Status(ctx)
	if err := errors.Join(err, t.err, statusErr); err != nil || len(t.waits) == 0 {
		return err
	}
	slices.Sort(t.waits)
	n := float64(len(t.waits))
	share := func(q float64) time.Duration { return t.waits[int(q*(n-1))].Round(100 * time.Microsecond) }
	fmt.Printf("  %.0f a second for %.0f s; p50 %v, p99 %v, most %v; longest silence %v\n",
		n/took.Seconds(), took.Seconds(), share(0.5), share(0.99), share(1), t.silence.Round(time.Millisecond))
	fmt.Printf("  clients: %.1f µs of CPU a verdict\n", (usageOf(pids["clients"]).cpuSeconds-before["clients"].cpuSeconds)/n*1e6)
	for _, m := range status.Members {
		if now := usageOf(pids[m.Name]); now.cpuSeconds > 0 {
			fmt.Printf("  %s (leader %t, term %d): %.1f µs of CPU a verdict; %.0f MB written; peak memory %.0f MB; %d stored, %d bytes each; %d packed\n",
				m.Name, m.Name == status.Leader, m.Term, (now.cpuSeconds-before[m.Name].cpuSeconds)/n*1e6,
				(now.writtenBytes-before[m.Name].writtenBytes)/1e6, now.peakBytes/1e6, m.Verdicts, m.DiskBytes/max(m.Verdicts, 1), b.packed(m.Name))
		}
	}
	return nil
}
