package serving

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/excuse"
	"regioncheck/internal/worker/watch/state"
)

var (
	errFull       = api.RetryLater(api.CodeOverloaded, time.Second, "full")
	errUnforeseen = errors.New("nobody has thought of this")
)

func TestAnyFailureToGiveAChallengeThatIsOwedIsAnExcuse(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"overload":  func(context.Context) error { return errFull },
		"an error":  func(context.Context) error { return errUnforeseen },
		"a refusal": func(context.Context) error { return api.Refuse(api.CodeForbidden, "no") },
		"a panic":   func(context.Context) error { panic("a bug") },
	} {
		for _, asker := range []string{"db", "web"} {
			r := newRig(t, 60)
			slot := r.untilMoment()
			s, _ := r.Server(nil, cobalt, asker)
			r.two.during = fail
			refusedMs := r.nowMs()
			_, err := r.two.ask(s)
			require.Error(t, err)
			r.pass(slowestBeat)
			assert.True(t, covers(r.excuses(excuse.Refusing, s.Stamp), refusedMs), name)
			assert.Empty(t, r.excuses(excuse.Refusing, ""), "no other server is excused")
			assert.Empty(t, r.excuses(excuse.Down, ""), name)
			lost := r.excuses(excuse.Down, s.Stamp)
			assert.Equal(t, s == r.db, covers(lost, refusedMs), name)
			assert.False(t, covers(lost, slot.StartMs-1) || covers(lost, slot.endMs), "no other slot is excused")
		}
	}
}

func TestAHostEarnsNoExcuse(t *testing.T) {
	for name, try := range map[string]func(*rig, *Server){
		"by asking again": func(r *rig, s *Server) {
			_, err := r.one.ask(s)
			require.NoError(t, err)
			r.one.refusal = errFull
		},
		"by asking twice at once": func(r *rig, s *Server) {
			r.one.during = func(context.Context) error {
				r.one.during = func(context.Context) error { return errFull }
				_, err := r.one.ask(s)
				require.Error(t, err)
				assert.False(t, r.one.last.Owed)
				return nil
			}
		},
		"by having a second ask served while the first is refused": func(r *rig, s *Server) {
			r.one.during = func(context.Context) error {
				r.one.during = nil
				_, err := r.one.ask(s)
				require.NoError(t, err)
				return errFull
			}
		},
		"with an enrolment that no challenge can be made for": func(r *rig, _ *Server) { r.one.refusal = api.Refuse(api.CodeBadKey, "weak") },
		"by asking in a loop": func(r *rig, _ *Server) {
			r.one.refusal = api.RetryLater(api.CodeSubjectLimit, time.Second, "slow down")
		},
		"at a coordinator that is not ready":     func(r *rig, _ *Server) { r.one.refusal, r.one.unready = errUnforeseen, errUnforeseen },
		"at one that names a better coordinator": func(r *rig, _ *Server) { r.one.refusal = coordinator.ElsewhereError{} },
		"by hanging up":                          func(r *rig, _ *Server) { r.one.during = context.Context.Err },
		"by drawing borders while its challenge is made": func(r *rig, _ *Server) {
			r.one.during = func(context.Context) error {
				r.draw(cobalt, 1)
				return context.DeadlineExceeded
			}
		},
		"with a border that nobody covers": func(r *rig, _ *Server) {
			r.draw(cobalt, 1)
			r.one.refusal = api.RetryLater(api.CodeNoCoverage, time.Second, "none")
		},
	} {
		for _, asker := range []string{"db", "web"} {
			for _, probed := range []error{nil, errUnforeseen} {
				r := newRig(t, 60)
				r.untilMoment()
				r.one.unanswered = probed
				s, _ := r.Server(nil, cobalt, asker)
				try(r, s)
				gone, hangUp := context.WithCancel(t.Context())
				hangUp()
				_, _, _ = r.one.Issue(gone, s, r.dateMs)
				r.one.unready = nil
				r.pass(slowestBeat)
				assert.Empty(t, r.all(), name)
			}
		}
	}
}

func TestASlotThatWasGivenOutIsNotExcusedForARefusal(t *testing.T) {
	for _, refusedFirst := range []bool{false, true} {
		r := newRig(t, 60)
		r.untilMoment()
		r.two.refusal = errFull
		order := []*node{r.one, r.two}
		if refusedFirst {
			order = []*node{r.two, r.one}
		}
		for _, n := range order {
			_, _ = n.ask(r.db)
			r.pass(2 * time.Second)
		}
		assert.Empty(t, r.excuses(excuse.Down, r.db.Stamp))
		assert.Empty(t, r.excuses(excuse.LostSlots, ""))
	}
}

func TestARefusalOfALongSlotExcusesLittleOfIt(t *testing.T) {
	r := newRig(t, 600)
	r.untilMoment()
	r.one.refusal = errFull
	assert.Error(t, func() error { _, err := r.one.ask(r.db); return err }())
	r.pass(2 * time.Second)
	lost := r.excuses(excuse.Down, r.db.Stamp)
	require.Len(t, lost, 1)
	assert.LessOrEqual(t, lost[0].ToMs-lost[0].FromMs, int64(10_000))
}

func TestNoSubjectLimitKeepsAnAgentFromItsNextSlot(t *testing.T) {
	r := newRig(t, 10)
	r.one.refusal = api.RetryLater(api.CodeSubjectLimit, time.Hour, "slow down")
	_, err := r.one.ask(r.web)
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	assert.Equal(t, r.web.slotAt(r.nowMs()).endMs-r.nowMs(), problem.RetryAfterMs)
}

func TestASubmissionWithNoVerdictIsAnExcuseUnlessItIsTheAgentsDoing(t *testing.T) {
	for name, c := range map[string]struct {
		answer                    error
		unanswered, saved, excuse bool
		ageMs                     int64
	}{
		"it is answered":           {},
		"it fails":                 {answer: errUnforeseen, excuse: true},
		"it is never answered":     {unanswered: true, excuse: true},
		"it is saved all the same": {answer: context.DeadlineExceeded, saved: true},
		"it is late":               {answer: api.Refuse(api.CodeExpired, "late")},
		"it is nearly late":        {answer: context.DeadlineExceeded, ageMs: 28_500},
		"the agent hangs up":       {answer: context.Canceled},
	} {
		r := newRig(t, 60)
		r.untilMoment()
		_, err := r.one.ask(r.db)
		require.NoError(t, err)
		submittedMs, id := r.nowMs(), wire.ChallengeID{1}
		answered := r.one.Submits(&challenge.Challenge{ID: id, Terms: challenge.Terms{
			Tenant: cobalt, Region: region, Subject: "db", Context: api.ServerContext + r.db.Stamp, Slot: true, Epoch: r.epoch, IssuedMs: submittedMs - state.LeadMs - c.ageMs,
		}})
		if r.saved[id] = c.saved; !c.unanswered && answered != nil {
			answered(c.answer)
		}
		r.pass(slowestBeat)
		assert.Equal(t, c.excuse, covers(r.excuses(excuse.Down, r.db.Stamp), submittedMs), name)
		assert.Equal(t, c.excuse, len(r.excuses(excuse.Refusing, r.db.Stamp)) > 0, name)
	}
}

func TestBeforeVersion2RefusedSlotsExcuseTheRegionsLaterOnes(t *testing.T) {
	r := newRigAt(t, version.V1, 60)
	seen := r.untilMoment()
	r.one.refusal, r.two.refusal = errFull, errFull
	for range 4 {
		assert.Empty(t, r.ids())
	}
	lost := r.excuses(excuse.LostSlots, "")
	assert.False(t, covers(lost, seen.StartMs))
	lengthMs := seen.endMs - seen.StartMs
	for _, startMs := range []int64{seen.endMs + lengthMs, seen.endMs + 2*lengthMs} {
		assert.True(t, slices.ContainsFunc(lost, func(e excuse.Excuse) bool { return e.FromMs <= startMs && startMs-lengthMs <= e.ToMs }))
	}
	assert.Zero(t, lostRows.Revision(r.one.Catalog.Snapshot()))
}

func TestBeforeVersion2AHostEarnsNoExcuseByDrawingABorder(t *testing.T) {
	for name, excused := range map[string]bool{"border": false, "fresh_seconds": true} {
		r := newRigAt(t, version.V1, 60)
		r.untilMoment()
		changes[name](r, 0)
		_, err := r.two.ask(r.db)
		require.Error(t, err)
		r.pass(slowestBeat)
		assert.Equal(t, excused, len(r.all()) > 0, name)
	}
}

func TestRefusedSlotsThatAreNotKeptStayExcused(t *testing.T) {
	refusedSlotsStayExcused(t, version.V2, "")
	refusedSlotsStayExcused(t, version.Newest, "old")
}

func refusedSlotsStayExcused(t *testing.T, active version.Cluster, stamp string) {
	t.Helper()
	r := newRigAt(t, active, 60)
	r.update(func(tx *catalog.Tx) {
		for i := range int64(keptRows) {
			lostRows.Put(tx, fmt.Sprintf("%s/%015d", cobalt, i), lostRow{Slots: []lostSlot{{slotID{"old", 100 * i}, region, 100*i + 5, 100*i + 9, loss{}}}})
		}
		full := slices.Repeat([]lostSlot{{slotID: slotID{Stamp: "another"}}}, slotsPerRow)
		full[0].Stamp = "old"
		lostRows.Put(tx, fmt.Sprintf("%s/%015d", cobalt, keptRows-1), lostRow{Slots: full})
	})
	r.untilMoment()
	r.one.refusal = errFull
	_, err := r.one.ask(r.db)
	require.Error(t, err)
	r.pass(2 * time.Second)
	assert.Len(t, r.excuses(excuse.Down, "old"), keptRows-1)
	assert.Equal(t, []excuse.Excuse{{Kind: excuse.LostSlots, Region: region, Stamp: stamp, FromMs: 0, ToMs: 9}}, r.excuses(excuse.LostSlots, stamp))
}
