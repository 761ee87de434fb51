package ledger_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/chain"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/wire"
)

var challenges atomic.Uint64

// proposal returns a proposal for a new challenge, issued now by the ledger's time.
func proposal(c *ledger.Client, tenant, subject string) ledger.Proposal {
	var id wire.ChallengeID
	now, n := ledgertest.Now(c), challenges.Add(1)
	binary.BigEndian.PutUint64(id[:], uint64(now.Ms)<<16)
	binary.BigEndian.PutUint64(id[8:], n)
	return ledger.Proposal{
		ID: id, Tenant: tenant, Subject: subject, Epoch: now.Epoch, ExpiresMs: now.Ms + 600_000, Body: fmt.Appendf(nil, "verdict %08d", n),
	}
}

func within(t *testing.T, d time.Duration) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func patient(t *testing.T) context.Context {
	t.Helper()
	return within(t, ledgertest.Patience)
}

func save(t *testing.T, c *ledger.Client, p ledger.Proposal) ledger.Saved {
	t.Helper()
	saved, err := c.Save(patient(t), p)
	require.NoError(t, err)
	saved.First = false
	return saved
}

func readAll(t *testing.T, c *ledger.Client, q ledger.Query) []ledger.Saved {
	t.Helper()
	var all []ledger.Saved
	for {
		page, err := c.Read(patient(t), q)
		require.NoError(t, err)
		if all, q.After = append(all, page.Saved...), page.Next; !page.More {
			return all
		}
	}
}

// audit reads the whole log of the tenant north, and checks its numbers, times and chain.
func audit(t *testing.T, c *ledger.Client) []ledger.Saved {
	t.Helper()
	all := readAll(t, c, ledger.Query{Tenant: "north"})
	var before ledger.Saved
	seen := map[wire.ChallengeID]bool{}
	for _, s := range all {
		if s.Seq < chain.FirstRestoredSeq {
			require.Equal(t, before.Seq+1, s.Seq)
		}
		require.GreaterOrEqual(t, s.TimeMs, before.TimeMs)
		require.Equal(t, chain.Next(before.Chain, s.Seq, s.TimeMs, redaction.BodyHash(s.Body)), s.Chain)
		require.False(t, seen[s.ID], "a second verdict")
		before, seen[s.ID] = s, true
	}
	return all
}

func TestFirstVerdictWins(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	clients := []*ledger.Client{cluster.Client(), cluster.NewClient(identity.Coordinator)}
	for range 20 {
		p := proposal(clients[0], "north", "ann")
		answers := make([]ledger.Saved, 6)
		var racing sync.WaitGroup
		for i := range answers {
			racing.Go(func() {
				rival := p
				rival.Body = fmt.Appendf(nil, "rival %d", i)
				var err error
				answers[i], err = clients[i%2].Save(patient(t), rival)
				assert.NoError(t, err)
			})
		}
		racing.Wait()
		found, ok, err := clients[1].Find(patient(t), p.ID)
		require.NoError(t, err)
		require.True(t, ok)
		firsts := 0
		for _, a := range answers {
			if a.First {
				firsts++
			}
			a.First = false
			require.Equal(t, found, a)
		}
		require.Equal(t, 1, firsts)
	}
	require.Len(t, audit(t, clients[0]), 20)
}

func TestExpiryStopsOnlyANewVerdict(t *testing.T) { simtest.Test(t, testExpiryStopsOnlyANewVerdict) }

func testExpiryStopsOnlyANewVerdict(t *testing.T) {
	c := ledgertest.Start(t, 1).Client()
	late := proposal(c, "north", "ann")
	late.ExpiresMs = c.NowMs() - 1
	for range 2 {
		_, err := c.Save(patient(t), late)
		require.ErrorIs(t, err, ledger.ErrExpired)
	}
	_, found, err := c.Find(patient(t), late.ID)
	require.NoError(t, err)
	require.False(t, found)

	p := proposal(c, "north", "ann")
	saved := save(t, c, p)
	p.ExpiresMs = 1
	require.Equal(t, saved, save(t, c, p))
}

func TestQueries(t *testing.T) { simtest.Test(t, testQueries) }

func testQueries(t *testing.T) {
	c := ledgertest.Start(t, 1).Client()
	var all, anns []ledger.Saved
	for i := range 30 {
		save(t, c, proposal(c, "nort", "ann"))
		subject := []string{"ann", "bob", "cy"}[i%3]
		if all = append(all, save(t, c, proposal(c, "north", subject))); subject == "ann" {
			anns = append(anns, all[i])
		}
		time.Sleep(2 * time.Millisecond)
	}
	require.Equal(t, all, audit(t, c))
	from, to := all[7].TimeMs, all[21].TimeMs
	for _, limit := range []int{0, 1, 4} {
		read := func(q ledger.Query) []ledger.Saved {
			q.Tenant, q.Limit = "north", limit
			return readAll(t, c, q)
		}
		require.Equal(t, all[10:], read(ledger.Query{After: 10}))
		require.Equal(t, anns, read(ledger.Query{Subject: "ann"}))
		require.Equal(t, all[7:21], read(ledger.Query{FromMs: from, ToMs: to}))
		require.Equal(t, anns[3:7], read(ledger.Query{Subject: "ann", FromMs: from, ToMs: to}))
		require.Empty(t, read(ledger.Query{Subject: "dee"}))
		require.Empty(t, read(ledger.Query{After: 1<<64 - 1}))
		require.Empty(t, read(ledger.Query{ToMs: 1}))
	}
	head, err := c.Head(patient(t), "north")
	require.NoError(t, err)
	require.Equal(t, ledger.Head{Seq: 30, Chain: all[29].Chain, TimeMs: head.TimeMs}, head)
	head, err = c.Head(patient(t), "nobody")
	require.NoError(t, err)
	require.Zero(t, head.Seq)
}

func TestReadFollowsTheTail(t *testing.T) { simtest.Test(t, testReadFollowsTheTail) }

func testReadFollowsTheTail(t *testing.T) {
	c := ledgertest.Start(t, 1).Client()
	page, err := c.Read(patient(t), ledger.Query{Tenant: "north", Wait: time.Millisecond})
	require.NoError(t, err)
	require.Empty(t, page.Saved)

	pages := make(chan ledger.Page)
	go func() {
		page, err := c.Read(patient(t), ledger.Query{Tenant: "north", Subject: "bob", Wait: time.Minute})
		assert.NoError(t, err)
		pages <- page
	}()
	time.Sleep(50 * time.Millisecond)
	save(t, c, proposal(c, "north", "ann"))
	bob := save(t, c, proposal(c, "north", "bob"))
	require.Equal(t, ledger.Page{Saved: []ledger.Saved{bob}, Next: 2}, <-pages)
}

func TestCatalog(t *testing.T) {
	t.Parallel()
	c := ledgertest.Start(t, 3).Client()
	txn := func(txn ledger.Txn) uint64 {
		rev, err := c.Txn(patient(t), txn)
		require.NoError(t, err)
		return rev
	}
	changes := func(after uint64) ledger.Changes {
		changes, err := c.Changes(patient(t), after, 0, entry.VersionKey)
		require.NoError(t, err)
		return changes
	}
	create := ledger.Txn{If: []ledger.Cond{{Key: "a"}}, Put: []ledger.KV{{Key: "a", Value: []byte("1")}, {Key: "b", Value: []byte("2")}}}
	first := txn(create)
	_, err := c.Txn(patient(t), create)
	require.ErrorIs(t, err, ledger.ErrConflict)
	second := txn(ledger.Txn{If: []ledger.Cond{{Key: "a", Rev: first}}, Delete: []string{"a"}})

	onlyB := ledger.Changes{Rev: second, Full: true, Put: []ledger.Entry{{Key: "b", Value: []byte("2"), Rev: first}}}
	require.Equal(t, onlyB, changes(0))
	require.Equal(t, onlyB, changes(second+1))
	require.Equal(t, ledger.Changes{Rev: second, Deleted: []string{"a"}}, changes(first))
	require.Equal(t, ledger.Changes{Rev: second}, changes(second))

	time.AfterFunc(50*time.Millisecond, func() { _, _ = c.Txn(t.Context(), create) })
	waited, err := c.Changes(patient(t), second, time.Minute)
	require.NoError(t, err)
	require.Len(t, waited.Put, 2)
}

func TestCatalogOfSeveralPages(t *testing.T) { simtest.Test(t, testCatalogOfSeveralPages) }

func testCatalogOfSeveralPages(t *testing.T) {
	c := ledgertest.Start(t, 1).Client()
	for i, size := range []int{16 << 20, 5 << 20, 1} {
		_, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: fmt.Sprint(i), Value: make([]byte, size)}}})
		require.NoError(t, err)
	}
	changes, err := c.Changes(patient(t), 0, 0, entry.VersionKey)
	require.NoError(t, err)
	require.True(t, changes.Full)
	require.Equal(t, 3, len(changes.Put))
	require.Equal(t, 16<<20, len(changes.Put[0].Value))
}

func TestLimitsAndRights(t *testing.T) { simtest.Test(t, testLimitsAndRights) }

func testLimitsAndRights(t *testing.T) {
	cluster := ledgertest.Start(t, 1)
	c := cluster.Client()
	large := proposal(c, "north", "ann")
	large.Body = make([]byte, entry.MaxBody+1)
	results := c.SaveAll(patient(t), []ledger.Proposal{large, proposal(c, "", "ann"), proposal(c, "north", "")})
	require.ErrorIs(t, results[0].Err, ledger.ErrInvalid)
	require.ErrorIs(t, results[1].Err, ledger.ErrInvalid)
	require.NoError(t, results[2].Err)
	_, err := c.Txn(patient(t), ledger.Txn{Put: []ledger.KV{{Key: ""}}})
	require.ErrorIs(t, err, ledger.ErrInvalid)

	require.ErrorIs(t, c.ForceRecovery(patient(t), []string{"ledger-1"}, nil), ledger.ErrInvalid)
	_, err = c.Entries(patient(t), "ledger-1", 1)
	require.ErrorIs(t, err, ledger.ErrInvalid)
	_, err = cluster.NewClient(identity.Ledger).Save(patient(t), proposal(c, "north", "ann"))
	require.ErrorIs(t, err, ledger.ErrInvalid)
	_, err = cluster.NewClient(identity.Verifier).Head(within(t, 300*time.Millisecond), "north")
	require.ErrorContains(t, err, "no ledger replica is in reach")
}
