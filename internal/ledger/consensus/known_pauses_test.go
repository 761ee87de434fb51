//go:build known

package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownACutToAFeederPausesSavesSoonAfterAnotherReplicasReturn(t *testing.T) {
	pause := func(sinceReturn int) int {
		s, m := serving(t, 3, Config{})
		s.crash(m[1])
		s.carried(m[0], 100)
		s.start(m[1])
		s.carried(m[0], sinceReturn)
		require.Equal(t, m[0].node.last, m[1].node.last, "it has caught up")
		s.hears = func(from, to *machine) bool { return from != m[0] || to != m[2] }
		longest := s.longestWait(m[0], 2*slowTicks)
		require.NoError(t, s.violation)
		return longest
	}
	require.Less(t, pause(2*steadyTicks), lagTicks)
	soon := pause(steadyTicks / 4)
	knowntest.Fails(t, "one-way-cut-to-a-feeder", func(t require.TestingT) { require.Less(t, soon, lagTicks) })
}

func TestKnownADiskThatHangsWhileIdleIsSuspendedLate(t *testing.T) {
	suspendedInTime := func(idle int) bool {
		s, m := serving(t, 3, suspending)
		m[2].slowness = 1 << 30
		s.run(idle)
		s.carried(m[0], suspendedWithin-idle)
		inTime := s.membership.Suspends(m[2].name)
		s.carried(m[0], idle)
		require.True(t, s.membership.Suspends(m[2].name))
		return inTime
	}
	require.True(t, suspendedInTime(0))
	inTime := suspendedInTime(int(3 * time.Second / TickEvery))
	knowntest.Fails(t, "idle-hung-disk-suspended-late", func(t require.TestingT) { require.True(t, inTime) })
}

// The suspended voter has all of the log, and with the leader it is a majority.
func TestKnownASuspendedVoterIsNotLetBackWhileAnotherCatchesUp(t *testing.T) {
	resumes := func(rules Config) bool {
		s, m := serving(t, 3, rules)
		s.carried(m[0], 500)
		s.isolate(m[2])
		s.run(suspendedWithin)
		s.forget(m[1], &disk{})
		s.hears = nil
		began := s.now
		s.blocked = func(_, to string, sent Message) bool { // Its link carries an entry in each step.
			return to == m[1].name && hasEntries(sent) && int(lastIndexIn(sent)) > s.now-began
		}
		resumed := s.commits(suspendedWithin)
		require.Less(t, len(m[1].disk.entries), 500, "it is still catching up")
		s.blocked = nil
		require.True(t, s.serves(1000), "%s", s)
		require.NoError(t, s.violation)
		return resumed
	}
	require.True(t, resumes(Config{}))
	resumed := resumes(suspending)
	knowntest.Fails(t, "reinstatement-waits-for-the-others", func(t require.TestingT) { require.True(t, resumed) })
}

// The replica that leaps furthest has the shortest log, so it cannot win, and the others learn of its term.
// This shows the doubled wait. Only a split vote after it, which is rare, makes that over 3 s.
func TestKnownALeapOfTermsCountsAsAFailedElection(t *testing.T) {
	untilLed := func(clocksApart time.Duration) int {
		s, m := withSuspended(t, 5, 2)
		s.isolate(m[2:]...)
		s.carried(m[0], 2)
		s.powerCut(m[:3]...)
		s.isolate(m[3:]...)
		s.packets = nil
		began, even := s.now, time.Unix(0, 0)
		m[0].node.cfg.Started, m[1].node.cfg.Started, m[2].node.cfg.Started = even, even, even.Add(clocksApart)
		require.True(t, s.until(resumesWithin, func() bool { return s.leader() != nil }), "%s", s)
		require.NoError(t, s.violation)
		return s.now - began
	}
	control := untilLed(0)
	require.Less(t, control, 2*voteTicks)
	lost := untilLed(time.Minute) - control // To learn of the term may cost one wait.
	knowntest.Fails(t, "split-vote-after-a-leap", func(t require.TestingT) { require.Less(t, lost, 3*voteTicks/2) })
}

func TestKnownSavesStopWhileAFollowerThatFellBehindMakesUpForALostOne(t *testing.T) {
	pause := func(entriesEachStep float64) int {
		s, m := serving(t, 3, suspending)
		began, first := s.now, m[0].node.last.Index
		s.blocked = func(_, to string, sent Message) bool {
			return to == m[2].name && hasEntries(sent) && float64(lastIndexIn(sent)) > float64(first)+entriesEachStep*float64(s.now+1-began)
		}
		s.carried(m[0], 400)
		s.kill(m[1])
		lost := s.now
		require.True(t, s.commits(1000), "%s", s)
		require.NoError(t, s.violation)
		return s.now - lost
	}
	require.Less(t, pause(2), lagTicks)
	behind := pause(0.75)
	knowntest.Fails(t, "lagging-follower-stops-saves", func(t require.TestingT) { require.Less(t, behind, slowTicks) })
}

func lastIndexIn(sent Message) uint64 {
	return sent.raft.GetIndex() + uint64(len(sent.raft.GetEntries()))
}
