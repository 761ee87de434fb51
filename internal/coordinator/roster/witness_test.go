package roster

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/coordinator/witness"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
	"regioncheck/internal/protocol/beat"
)

const relearnLimit, witnessPause = 2 * time.Second, 200 * time.Millisecond // as in package witness

func TestAfterAnAbsenceItHearsAllOtherCoordinatorsOrAVerifier(t *testing.T) {
	t.Parallel()
	authority := identitytest.New(t)
	peer, peerAddr := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c1"), Marks: &marks{own: "mark of c1"}})
	peer.Expect(nil)
	peer.Learn(t.Context(), nil)
	_, unlearnt := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c3"), Marks: &marks{}})
	told := &marks{}
	r, addr := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c2"), Marks: told})
	r.Expect([]string{"den-1", "den-2", "den-3", "den-4"})
	r.book.RequireWitness()
	returns := func(within time.Duration, peers ...string) bool {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		r.book.Relearn(ctx, peers)
		return ctx.Err() == nil
	}
	require.True(t, returns(patience), "no other coordinator can have been given a verdict")
	require.True(t, returns(patience, peerAddr))
	require.Equal(t, []string{"mark of c1"}, told.all())
	require.False(t, returns(relearnLimit+2*witnessPause, peerAddr, unlearnt), "nobody speaks for c3")

	for _, name := range []string{"den-1", "den-2", "den-3"} {
		go beating(t.Context(), authority.Issue(identity.Verifier, name), 1, addr)
	}
	require.False(t, returns(relearnLimit/2, unlearnt), "they may have been cut off too")
	require.True(t, returns(patience, unlearnt), "den-4 may be dead")
}

// A third coordinator may have been added since either read the catalog, and only the verifiers would have its marks.
func TestCoordinatorsThatWereAllAbsentNeedAQuorumOfTheVerifiers(t *testing.T) {
	t.Parallel()
	authority := identitytest.New(t)
	var present atomic.Bool
	peer, peerAddr := serve(t, Config{
		Identity: authority.Issue(identity.Coordinator, "c2"), Marks: &marks{own: "mark of c2"}, Absent: func() bool { return !present.Load() },
	})
	peer.Expect(nil)
	peer.Learn(t.Context(), nil)
	told := &marks{}
	r, addr := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c1"), Marks: told})
	r.Expect([]string{"den-1", "den-2", "den-3", "den-4"})
	r.book.RequireWitness()
	returns := func(within time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		r.book.Relearn(ctx, []string{peerAddr})
		return ctx.Err() == nil
	}
	require.False(t, returns(relearnLimit+2*witnessPause), "it serves, and has heard no verifier")

	time.AfterFunc(2*witnessPause, func() { present.Store(true) })
	require.True(t, returns(patience), "c2 has found a witness meanwhile")
	require.Contains(t, told.all(), "mark of c2")

	present.Store(false)
	for _, name := range []string{"den-1", "den-2", "den-3"} {
		go beating(t.Context(), authority.Issue(identity.Verifier, name), 1, addr)
	}
	require.True(t, returns(patience), "den-4 may be dead")
}

func TestACoordinatorThatMayHaveMissedVerdictsIsNoWitness(t *testing.T) {
	t.Parallel()
	authority := identitytest.New(t)
	var serving atomic.Bool
	peer, peerAddr := serve(t, Config{
		Identity: authority.Issue(identity.Coordinator, "c1"), Marks: &marks{own: "mark of c1"}, Absent: func() bool { return !serving.Load() },
	})
	peer.Expect(nil)
	peer.Learn(t.Context(), nil)
	told := &marks{}
	r, _ := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c2"), Marks: told})
	r.book.RequireWitness()
	witnessed := func() bool {
		r.book.Ask(t.Context(), peerAddr)
		return r.book.Witnessed()
	}
	require.Eventually(t, func() bool { return witnessed() || len(told.all()) > 0 }, patience, poll)
	require.False(t, witnessed())
	serving.Store(true)
	require.Eventually(t, witnessed, patience, poll)
}

func TestAVerifierWithMarksUnderALaterAuthorityIsNoWitness(t *testing.T) {
	t.Parallel()
	noteOfAnother := func() []byte {
		return learntRig(t, identitytest.New(t).Issue(identity.Coordinator, "c2")).notes()[beat.TopicMark]
	}
	earlier, authority := noteOfAnother(), identitytest.New(t)
	id := authority.Issue(identity.Coordinator, "c1")
	r, addr := serve(t, Config{Identity: id, Marks: &marks{}})
	r.book.RequireWitness()
	time.Sleep(time.Second) // A certificate's dates are in seconds.
	later := noteOfAnother()
	bring := func(note []byte) {
		conn, err := authority.Issue(identity.Verifier, "den-1").Dial(t.Context(), addr, identity.Coordinator)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, beat.Write(conn, beat.Relay{Note: note}, beat.Beat{Status: beat.Status{Run: 1}}))
		_, _ = beat.Read(conn) // It is called, or hung up on.
	}
	for range 2 {
		bring(later)
		require.False(t, r.book.Witnessed())
	}
	bring(earlier)
	require.Eventually(t, r.book.Witnessed, patience, poll, "a revoked authority's notes stay with the verifiers")
	require.NoError(t, r.book.Read(new(witness.Carrier), later), "the verifier is of use again")
}

func TestAfterAnAbsenceAVerifierWithMarksUnderALaterAuthorityIsNoWitness(t *testing.T) {
	t.Parallel()
	authority := identitytest.New(t)
	r, addr := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c1"), Marks: &marks{}})
	r.Expect([]string{"den-1"})
	time.Sleep(time.Second) // A certificate's dates are in seconds.
	later := learntRig(t, identitytest.New(t).Issue(identity.Coordinator, "c2")).notes()[beat.TopicMark]
	notes, stored := new(beat.Notes), codec.NewReader(codec.AppendBytes(codec.AppendBytes([]byte{1}, "c2"), later))
	notes.ReadMarks(&stored)
	running, stop := context.WithCancel(t.Context())
	defer stop()
	id, born := authority.Issue(identity.Verifier, "den-1"), time.Now()
	go beat.Send(running, beat.Config{
		Identity: id, Coordinators: []string{addr}, Log: quiet, Notes: notes, Status: func() beat.Status { return beat.Status{Run: 1, Clock: time.Since(born)} },
	})
	require.Eventually(t, func() bool { return isUp(r.Member("den-1")) }, patience, poll)
	_, unlearnt := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c3"), Marks: &marks{}})
	returns := func(within time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		r.book.Relearn(ctx, []string{unlearnt})
		return ctx.Err() == nil
	}
	require.False(t, returns(relearnLimit))

	stop()
	go beating(t.Context(), id, 2, addr)
	require.True(t, returns(patience), "it no longer has that note")
}

func TestAVerifierWithNoMarksIsAWitnessOnlyIfNoneIsLikelyToHaveAny(t *testing.T) {
	for name, c := range map[string]struct {
		ownMark         string
		heard, relayed  int
		recovered, want bool
	}{
		"two of five have notes":             {"mark", 2, 1, false, false},
		"three have notes":                   {"mark", 3, 1, false, false},
		"four have notes":                    {"mark", 4, 1, false, true},
		"two have none":                      {"mark", 2, 0, true, false},
		"three have none":                    {"mark", 3, 0, false, false},
		"four have none":                     {"mark", 4, 0, false, true},
		"the coordinator has lost its marks": {"", 1, 0, false, false},
		"a recovered one has no mark yet":    {"", 1, 0, true, true},
	} {
		r := coldRig(t, 5)
		r.cfg.OneWillDo = func() bool { return c.recovered }
		r.become(nil, &marks{own: c.ownMark})
		r.book.RequireWitness()
		for _, f := range r.fleet[:c.heard] {
			f.stream.relayed = c.relayed
			r.beat(f)
		}
		require.Equal(t, c.want, r.book.Witnessed(), name)
	}
}

func TestOneVerifierIsAWitnessOnlyIfAnOperatorHasVouchedForTheLedger(t *testing.T) {
	r, vouched := coldRig(t, 5), false
	r.cfg.OneWillDo = func() bool { return vouched }
	r.become(nil, &marks{own: "mark"})
	r.book.RequireWitness()
	r.fleet[0].stream.relayed = 1
	r.beat(r.fleet[0])
	require.False(t, r.book.Witnessed())
	vouched = true
	require.True(t, r.book.Witnessed())
}

func TestVerifiersThatHaveNeverCheckedInMakeUpNoQuorum(t *testing.T) {
	r := coldRig(t, 8)
	r.become(nil, &marks{own: "mark"})
	r.book.RequireWitness()
	expected := fleet{r.Roster}.Census().Expected
	r.Plan(expected[:4])
	for i, f := range r.fleet[:7] {
		require.False(t, r.book.Witnessed(), "with %d heard", i)
		f.stream.relayed = 1
		r.beat(f)
	}
	require.True(t, r.book.Witnessed())
}
