package roster

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/witness"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// marks stands in for a ledger's client.
type marks struct {
	sync.Mutex
	own      string
	required []string
}

func (m *marks) Mark() []byte { return []byte(m.own) }

func (m *marks) Require(mark []byte) {
	m.Lock()
	defer m.Unlock()
	m.required = append(m.required, string(mark))
}

func (m *marks) all() []string {
	m.Lock()
	defer m.Unlock()
	return m.required
}

// become gives the rig what it needs to write and read notes.
func (r *rig) become(id *identity.Identity, m *marks) {
	r.cfg.Identity, r.cfg.Marks = id, m
	r.book = witness.New(r.cfg, fleet{r.Roster})
}

// notes returns those that the rig has signed, by topic.
func (r *rig) notes() [][]byte {
	notes, _ := r.book.Unsent(witness.Versions{})
	return notes[:]
}

// learntRig is newRig for a coordinator that leaves notes.
func learntRig(t *testing.T, id *identity.Identity) *rig {
	t.Helper()
	r := newRig(t, 5)
	r.become(id, &marks{own: "mark of " + id.Name})
	r.Learn(t.Context(), nil)
	r.run(time.Second)
	return r
}

// next returns a coordinator over the same verifiers that has yet to run.
func (r *rig) next(id *identity.Identity) *rig {
	next := coldRig(r.t, len(r.fleet))
	next.become(id, &marks{})
	next.clock = r.clock
	for i, f := range r.fleet {
		next.fleet[i].status, next.fleet[i].born, next.fleet[i].silent = f.status, f.born, f.silent
	}
	return next
}

// successor starts such a coordinator. The verifiers bring it the given notes.
func (r *rig) successor(id *identity.Identity, notes ...[]byte) *rig {
	next := r.next(id)
	for _, note := range notes {
		require.NoError(r.t, next.book.Read(&next.fleet[0].stream.carrier, note))
	}
	next.run(2 * time.Second)
	next.Learn(r.t.Context(), nil)
	return next
}

func (r *rig) blameClock(f *fake, slow bool) {
	f.gauges[0].slow = slow
	r.noteClock(f.Member, "loses_percent", 0)
	r.notesDue = 0
	r.writeNotes(r.clock)
}

func TestANewCoordinatorLearnsWhatAnEarlierOneFound(t *testing.T) {
	id := identitytest.New(t).Issue(identity.Coordinator, "c1")
	old := learntRig(t, id)
	cut, slow, good := old.lease(old.fleet[0]), old.lease(old.fleet[1]), old.lease(old.fleet[2])
	old.fleet[0].silent = true
	old.run(time.Second)
	old.fleet[0].silent = false
	old.run(time.Second)
	old.blameClock(old.fleet[1], true)

	r := old.successor(id, old.notes()...)
	require.Equal(t, []string{"mark of c1"}, r.cfg.Marks.(*marks).all())
	require.Equal(t, api.DiscardDown, r.fleet[0].since(cut))
	require.Empty(t, r.fleet[0].since(r.lease(r.fleet[0])))
	require.Empty(t, r.fleet[2].since(good))
	r.run(5 * time.Second)
	require.Equal(t, api.DiscardClockJumped, r.fleet[1].since(slow))
	require.False(t, r.fleet[1].pickable())
	r.run(20 * time.Second)
	require.True(t, r.fleet[1].pickable(), "it has been seen to keep time")
}

func TestAVerifierThatMissedTheStartVoidsItsEarlierPasses(t *testing.T) {
	id := identitytest.New(t).Issue(identity.Coordinator, "c1")
	old := learntRig(t, id)
	before := old.lease(old.fleet[0])
	old.fleet[0].silent = true
	r := old.successor(id)
	f := r.fleet[0]
	f.silent = false
	r.run(time.Second)
	require.Equal(t, api.DiscardDown, f.since(before))
	require.Empty(t, f.since(r.lease(f)))
}

func TestOnlyACoordinatorsLatestNoteCounts(t *testing.T) {
	authority := identitytest.New(t)
	id := authority.Issue(identity.Coordinator, "c1")
	blaming := func(writer *identity.Identity) *rig {
		r := learntRig(t, writer)
		r.blameClock(r.fleet[1], true)
		return r
	}
	altered := blaming(id).notes()
	for _, note := range altered {
		note[len(note)-2] ^= 1
	}
	revoked := authority.Issue(identity.Coordinator, "c2")
	id.SetRevoked(func(fingerprint string) bool { return fingerprint == revoked.Self().Fingerprint })
	old := learntRig(t, id)
	for name, notes := range map[string][][]byte{
		"a verifier's":      blaming(authority.Issue(identity.Verifier, "liar")).notes(),
		"another cluster's": blaming(identitytest.New(t).Issue(identity.Coordinator, "c1")).notes(),
		"revoked":           blaming(revoked).notes(),
		"altered":           altered,
	} {
		r := old.successor(id, notes...)
		require.True(t, r.fleet[1].pickable(), name)
		require.Empty(t, r.cfg.Marks.(*marks).all(), name)
	}

	old = blaming(id)
	outdated := old.notes()[witness.TopicFindings]
	old.blameClock(old.fleet[1], false)
	require.True(t, old.successor(id, old.notes()[witness.TopicFindings], outdated).fleet[1].pickable())

	r := old.successor(id)
	r.run(gracePeriodLimit)
	require.NoError(t, r.book.Read(&r.fleet[0].stream.carrier, outdated))
	require.True(t, r.fleet[1].pickable(), "a running coordinator sees for itself")
}

func TestNotesReachANewCoordinatorDirectlyOrThroughAVerifier(t *testing.T) {
	authority := identitytest.New(t)
	start := func(name string) (*Roster, *marks, string) {
		m, id := &marks{own: "mark of " + name}, authority.Issue(identity.Coordinator, name)
		r, addr := serve(t, Config{Identity: id, Marks: m})
		return r, m, addr
	}
	first, _, firstAddr := start("c1")
	first.Expect(nil)
	first.Learn(t.Context(), nil)

	second, told, _ := start("c2")
	second.Expect(nil)
	second.Learn(t.Context(), []string{firstAddr})
	require.Equal(t, []string{"mark of c1"}, told.all())

	third, told, thirdAddr := start("c3")
	first.SetCoordinators([]string{firstAddr, thirdAddr})
	go beating(t.Context(), authority.Issue(identity.Verifier, "den-1"), 1, firstAddr)
	require.Eventually(t, func() bool { return isUp(third.Member("den-1")) }, patience, poll)
	require.Equal(t, []string{"mark of c1"}, told.all())

	third.Learn(t.Context(), nil)
	firstTold, _ := first.cfg.Marks.(*marks)
	require.Eventually(t, func() bool { return slices.Contains(firstTold.all(), "mark of c3") }, patience, poll, "on a stream that was open")
}

func TestACoordinatorThatHearsNoWitnessWaits(t *testing.T) {
	authority := identitytest.New(t)
	learn := func(name string, peers ...string) (addr string, learnt chan struct{}) {
		r, addr := serve(t, Config{Identity: authority.Issue(identity.Coordinator, name), Marks: &marks{own: name}})
		r.Expect(nil)
		r.book.RequireWitness()
		learnt = make(chan struct{})
		go func() {
			defer close(learnt)
			r.Learn(t.Context(), peers)
			r.book.TellAtStart(t.Context(), peers) // Only then does it vouch for another.
		}()
		return addr, learnt
	}
	firstAddr, first := learn("c1")
	_, second := learn("c2", firstAddr)
	select {
	case <-first:
		t.Fatal("it heard nobody")
	case <-second:
		t.Fatal("it heard only a coordinator that had heard nobody")
	case <-time.After(2 * gracePeriodQuiet):
	}
	go beating(t.Context(), authority.Issue(identity.Verifier, "den-1"), 1, firstAddr)
	<-first
	<-second
}

func TestNoDateIsLaterThanMostVerifiersClocks(t *testing.T) {
	const day = 24 * time.Hour
	r := newRig(t, 5)
	refused := func(ahead time.Duration) bool {
		r.run(time.Second)
		got, err := r.NoLater((today + r.clock + ahead).Milliseconds())
		if err != nil {
			require.Less(t, got, (today + r.clock + ahead - dateSlack).Milliseconds())
		}
		return err != nil
	}
	require.False(t, refused(dateSlack-time.Second))
	require.False(t, refused(-day))
	require.True(t, refused(dateSlack+time.Second))
	r.fleet[0].wrong, r.fleet[1].wrong = day, day
	require.True(t, refused(day), "two liars allow no date")
	r.fleet[0].wrong, r.fleet[1].wrong = -day, -day
	require.False(t, refused(0), "nor stop the service")
	r.fleet[2].wrong = -day
	require.True(t, refused(0))
}

func TestWithTooFewVerifiersADateNeedsOneClockThatBearsItOut(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		heard       int
		own, ledger time.Duration // their errors
		refused     bool
	}{
		"none is heard":                  {0, 0, 0, false},
		"none, and the ledger is ahead":  {0, 0, day, true},
		"two, and the ledger is ahead":   {2, 0, day, true},
		"one, and this clock is behind":  {1, -day, 0, false},
		"none, and the ledger is behind": {0, 0, -day, false},
	} {
		r := coldRig(t, 5)
		r.wall = func() time.Time { return time.Unix(0, int64(today+r.clock+c.own)) }
		for _, f := range r.fleet[c.heard:] {
			f.silent = true
		}
		r.run(3 * time.Second)
		dateMs := (today + r.clock + c.ledger).Milliseconds()
		got, err := r.NoLater(dateMs)
		require.Equal(t, c.refused, err != nil, name)
		require.Equal(t, dateMs, got, "so few clocks set no date")
	}
}

func TestVerifiersThatStopLeaveTheDateToNoMinority(t *testing.T) {
	const day = 24 * time.Hour
	for name, wrong := range map[string][5]time.Duration{
		"two that run are behind":    {0, 0, 0, -day, -day},
		"those that stop are behind": {-day, -day, -day, 0, 0},
		"those that stop are ahead":  {day, day, 0, 0, 0},
	} {
		r := newRig(t, 5)
		for i, f := range r.fleet {
			f.wrong = wrong[i]
		}
		r.run(time.Second)
		r.fleet[0].silent, r.fleet[1].silent = true, true
		r.run(5 * time.Second)
		require.InDelta(t, (today + r.clock).Milliseconds(), r.DateMs(), 1000, name)
	}
}

func TestAFindingAboutAVerifierThatNeverReturnsIsDropped(t *testing.T) {
	id := identitytest.New(t).Issue(identity.Coordinator, "c1")
	old := learntRig(t, id)
	old.fleet[0].silent = true
	old.run(2 * time.Second)
	r := old.successor(id, old.notes()...)
	r.run(api.ChallengeLife)
	require.Len(t, r.findings(r.clock), 1)
	r.run(findingLife)
	require.Empty(t, r.findings(r.clock))
}

func TestANoteFromTheFutureHidesNoLaterOne(t *testing.T) {
	authority := identitytest.New(t)
	id := authority.Issue(identity.Coordinator, "c1")
	writer := learntRig(t, id)
	writer.wall = func() time.Time { return time.Now().Add(time.Hour) }
	writer.blameClock(writer.fleet[0], true)
	future := writer.notes()[witness.TopicFindings]
	writer.wall = time.Now

	restarted, unaware := writer.successor(id, future), writer.successor(id)
	for name, r := range map[string]*rig{"the same run": writer, "the next": restarted} {
		r.blameClock(r.fleet[1], true)
		require.False(t, r.successor(id, future, r.notes()[witness.TopicFindings]).fleet[1].pickable(), name)
	}

	unaware.blameClock(unaware.fleet[1], true)
	l, err := id.Listen("127.0.0.1:0", identity.Coordinator)
	require.NoError(t, err)
	defer l.Close()
	go func() {
		if conn, err := l.Accept(); err == nil {
			unaware.serveConn(t.Context(), conn)
		}
	}()
	reader := writer.successor(authority.Issue(identity.Coordinator, "c2"), future, unaware.notes()[witness.TopicFindings])
	reader.book.Ask(t.Context(), l.Addr().String())
	require.Equal(t, "v1", reader.told["c1"].findings[0].verifier, "a run that never saw that note is believed first-hand")
}
