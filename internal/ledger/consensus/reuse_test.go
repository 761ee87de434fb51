package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// copyMachines returns the function that starts every replica as it now is, with the clock right.
func (s *sim) copyMachines() (putBack func()) {
	var copies []machine
	for _, m := range s.machines {
		copies = append(copies, machine{disk: m.disk.clone(), progress: m.progress})
	}
	return func() {
		s.rules.Started = s.clock()
		for i, m := range s.machines {
			s.crash(m)
			m.disk, m.progress = copies[i].disk.clone(), copies[i].progress
		}
		s.packets = nil
		s.revive()
	}
}

func TestNoTermIsUsedAgainAfterEveryMachineIsPutBack(t *testing.T) {
	t.Parallel()
	s, m := serving(t, 3, Config{})
	s.onApply, s.excused = func(*machine, *raftpb.Entry) {}, true
	putBack, used := s.copyMachines(), map[uint64]bool{}
	s.crash(m[0])
	for range 3 {
		s.run(200)
		term := s.leader().node.state.Term
		require.False(t, used[term])
		used[term] = true
		putBack()
	}
}

func TestLogsThatEndInOtherEntriesOfOneTermNeverMeet(t *testing.T) {
	t.Parallel()
	for _, differs := range []bool{false, true} {
		s, m := serving(t, 3, Config{})
		s.run(20)
		for i, each := range m {
			s.crash(each)
			last, command := end(each.disk.entries), entry.Command{Kind: entry.KindSave, TimeMs: 1}
			if differs && i == 0 {
				command.TimeMs++
			}
			each.disk = each.disk.clone()
			each.disk.entries = append(each.disk.entries, &raftpb.Entry{Term: &last.Term, Index: new(last.Index + 1), Data: command.Append(nil)})
		}
		s.revive()
		s.run(200)
		require.NoError(t, s.violation)
		require.Equal(t, differs, m[0].node.Status().Stop == Conflicting)
	}
}

func TestAnAskAndAnAnswerCarryTheSumOfTheLastEntry(t *testing.T) {
	t.Parallel()
	for _, k := range []kind{kindAsk, kindAnswer} {
		encoded, err := (&Message{kind: k, standing: standing{durableSum: 7}}).Append(nil)
		require.NoError(t, err)
		decoded, err := Decode(encoded)
		require.NoError(t, err)
		require.EqualValues(t, 7, decoded.standing.durableSum)
	}
}
