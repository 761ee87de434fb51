package ledger_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/wire"
)

const slowNote = 100 * time.Millisecond

// slowLedger returns one whose saves are long on their way, and two coordinators' clients. It refuses what was judged by revision 0.
func slowLedger(t *testing.T) (cluster *ledgertest.Cluster, c, other *ledger.Client) {
	t.Helper()
	cluster = ledgertest.Start(t, 3)
	c, other = cluster.Client(), cluster.NewClient(identity.Coordinator)
	save(t, other, proposal(c, "south", "ann"))
	noteRevocation(t, c)
	for _, n := range cluster.Nodes {
		n.CredentialsSync.Store(int64(slowNote))
	}
	time.Sleep(time.Second)
	return cluster, c, other
}

func noteRevocation(t *testing.T, c *ledger.Client) {
	t.Helper()
	_, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: entry.LastRevocationKey, Value: []byte{1}}}})
	require.NoError(t, err)
}

// rivalOf returns another verdict for the same challenge, which is not stale and has not expired.
func rivalOf(p ledger.Proposal, body string) ledger.Proposal {
	p.Body, p.CatalogRev, p.ExpiresMs = []byte(body), math.MaxUint64, p.ID.IssuedMs()+600_000
	return p
}

func submitted(c *ledger.Client, p ledger.Proposal) <-chan ledger.Result {
	done := make(chan ledger.Result, 1)
	c.SubmitUntil([]ledger.Proposal{p}, time.Now().Add(ledgertest.Patience), func(results []ledger.Result) { done <- results[0] })
	return done
}

func TestADuplicateOfASaveOnItsWayAddsNothingToTheLog(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, c, other := slowLedger(t)
		p := rivalOf(proposal(c, "north", "ann"), "the original")
		original := submitted(c, p)
		time.Sleep(slowNote / 2)
		fresh := rivalOf(proposal(c, "north", "bob"), "another challenge's")
		results := other.SaveAll(patient(t), []ledger.Proposal{rivalOf(p, "a duplicate"), fresh, rivalOf(fresh, "a duplicate")})

		all := audit(t, c)
		require.Len(t, all, 2)
		require.True(t, (<-original).Saved.First && results[1].Saved.First)
		require.Equal(t, all, []ledger.Saved{results[0].Saved, results[2].Saved})
		require.Equal(t, [][]byte{p.Body, fresh.Body}, [][]byte{all[0].Body, all[1].Body})
		stored := storedIn(t, cluster, nil)
		require.NotEmpty(t, stored.Holding(p.Body))
		require.Empty(t, stored.Holding([]byte("a duplicate")))
	})
}

func TestADuplicateIsSavedIfItsOriginalIsRefused(t *testing.T) {
	t.Parallel()
	for _, refusal := range []error{entry.ErrStale, entry.ErrExpired} {
		simtest.Run(t, refusal.Error(), func(t *testing.T) {
			_, c, other := slowLedger(t)
			p := proposal(c, "north", "ann")
			if errors.Is(refusal, entry.ErrExpired) {
				p.ExpiresMs = c.NowMs() - 100 // Only its own entry moves the idle ledger's time past that.
			}
			original := submitted(c, p)
			time.Sleep(slowNote / 2)
			results := other.SaveAll(patient(t), []ledger.Proposal{p, rivalOf(p, "the second"), rivalOf(p, "the third")})

			require.ErrorIs(t, (<-original).Err, refusal)
			require.ErrorIs(t, results[0].Err, refusal)
			require.True(t, results[1].Saved.First)
			require.Equal(t, "the second", string(results[2].Saved.Body))
			require.Equal(t, []ledger.Saved{results[2].Saved}, audit(t, c))
		})
	}
}

func TestASaveThatWasRefusedHoldsUpNoLaterOne(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		_, c, _ := slowLedger(t)
		p := proposal(c, "north", "ann")
		_, err := c.Save(patient(t), p)
		require.ErrorIs(t, err, entry.ErrStale)
		began := time.Now()
		save(t, c, rivalOf(p, "judged again"))
		require.Less(t, time.Since(began), 5*slowNote/2, "it waits for one entry, and for the note of its commit")
	})
}

// The followers have the entry, but have not heard that it is committed.
func TestARepeatAtANewLeaderAddsNothingToTheLog(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, c, other := slowLedger(t)
		leader := cluster.Leader()
		p := rivalOf(proposal(c, "north", "ann"), "the original")
		submitted(c, p)
		time.Sleep(slowNote / 2)
		c.Close() // or it would repeat the save itself
		leader.Kill()
		repeat := save(t, other, rivalOf(p, "a duplicate"))

		require.Equal(t, p.Body, repeat.Body)
		require.Equal(t, []ledger.Saved{repeat}, audit(t, other))
		require.Empty(t, storedIn(t, cluster, nil).Holding([]byte("a duplicate")))
	})
}

// A duplicateTrial records what rivals were told, while verdicts are removed and leaders fail.
type duplicateTrial struct {
	t *testing.T
	// stored has each verdict as the audit log showed it.
	stored   map[wire.ChallengeID]ledger.Saved
	removals []endedRemoval

	mu      sync.Mutex
	answers []rivalAnswer
}

type endedRemoval struct {
	subject string // empty for the end of retention
	upTo    uint64
	ended   time.Time
}

type rivalAnswer struct {
	ledger.Result
	asked ledger.Proposal
	began time.Time
}

func (d *duplicateTrial) ask(c *ledger.Client, p ledger.Proposal) {
	began := time.Now()
	result := <-submitted(c, p)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answers = append(d.answers, rivalAnswer{result, p, began})
}

// read returns the last verdict.
func (d *duplicateTrial) read(c *ledger.Client) (last ledger.Saved) {
	for _, last = range readAll(d.t, c, ledger.Query{Tenant: "north"}) {
		if known, seen := d.stored[last.ID]; seen {
			require.Equal(d.t, known.Seq, last.Seq, "a second verdict")
		}
		d.stored[last.ID] = last
	}
	return last
}

func (d *duplicateTrial) remove(c *ledger.Client, subject string) {
	last := d.read(c)
	if last.Seq == 0 {
		return
	}
	r := ledger.Removal{ID: fmt.Sprint("removal", len(d.removals)), Tenant: "north", UpTo: last.Seq, Chain: last.Chain, AtMs: last.TimeMs}
	if subject != "" {
		r.Subject = entry.SubjectHash("north", subject)
	}
	kv, err := r.KV()
	require.NoError(d.t, err)
	_, err = c.Txn(patient(d.t), ledger.Txn{Put: []ledger.KV{kv}})
	require.NoError(d.t, err)
	d.removals = append(d.removals, endedRemoval{subject, r.UpTo, time.Now()})
}

func (d *duplicateTrial) check(a *rivalAnswer, epoch uint64) {
	t := d.t
	stored, has := d.stored[a.asked.ID]
	if a.Err != nil {
		// A verdict that is packed or no longer retained is said to have expired.
		mayExpire := a.asked.ExpiresMs < a.asked.ID.IssuedMs()+600_000 || has || a.asked.Epoch != epoch
		assert.True(t, a.asked.CatalogRev == 0 && errors.Is(a.Err, entry.ErrStale) || mayExpire && errors.Is(a.Err, entry.ErrExpired), a.Err)
		return
	}
	require.True(t, has, "an answer that is not in the log")
	placing := func(s ledger.Saved) []any {
		return []any{s.ID, s.Tenant, s.Seq, s.TimeMs, s.Chain, redaction.BodyHash(s.Body)}
	}
	require.Equal(t, placing(stored), placing(a.Saved))
	for _, r := range d.removals {
		if r.ended.Before(a.began) && stored.Seq <= r.upTo {
			require.NotEmpty(t, r.subject, "an answer that is no longer retained")
			require.True(t, r.subject != a.asked.Subject || redaction.Is(a.Saved.Body), "an answer that is erased")
		}
	}
}

func TestEveryDuplicateGetsTheStoredVerdict(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		simtest.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, cluster := rand.New(rand.NewPCG(seed, 0)), ledgertest.Start(t, 3)
			c := cluster.Client()
			clients := []*ledger.Client{cluster.NewClient(identity.Coordinator), cluster.NewClient(identity.Coordinator)}
			noteRevocation(t, c)
			for _, n := range cluster.Nodes {
				n.CredentialsSync.Store(int64(20 * time.Millisecond))
			}
			d := &duplicateTrial{t: t, stored: map[wire.ChallengeID]ledger.Saved{}}
			subjects := []string{"ann", "bob", "cy"}
			var asking sync.WaitGroup
			defer asking.Wait()
			for range 16 {
				for range 12 {
					p := proposal(c, "north", subjects[random.IntN(len(subjects))])
					start := random.IntN(200)
					for n := range 4 {
						rival := rivalOf(p, fmt.Sprint(string(p.Body), " of rival ", n))
						switch random.IntN(6) {
						case 0:
							rival.CatalogRev = 0
						case 1:
							rival.ExpiresMs = p.ID.IssuedMs() + int64(start)
						}
						from, wait := clients[random.IntN(len(clients))], start+random.IntN(1<<(3*n+3))
						asking.Go(func() {
							time.Sleep(time.Duration(wait) * time.Millisecond)
							d.ask(from, rival)
						})
					}
				}
				time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
				switch fault := random.IntN(8); fault {
				case 0:
					leader := cluster.Leader()
					leader.Kill()
					leader.Start()
					cluster.AwaitReady()
				case 1:
					leader := cluster.Leader()
					leader.Freeze()
					d.remove(c, subjects[0])
					leader.Thaw()
				case 2:
					d.remove(c, "")
				default:
					d.remove(c, subjects[fault%len(subjects)])
				}
			}
			asking.Wait()
			d.read(c)
			for i := range d.answers {
				d.check(&d.answers[i], ledgertest.Now(c).Epoch)
			}
		})
	}
}
