package consensus

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// storage presents a Log to Raft.
type storage struct {
	Log
	node *Node
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	n, conf := s.node, new(raftpb.ConfState)
	for _, replica := range n.membership.Replicas {
		if replica.Learner {
			conf.Learners = append(conf.Learners, entry.RaftID(replica.Name))
		} else {
			conf.Voters = append(conf.Voters, entry.RaftID(replica.Name))
		}
	}
	return &raftpb.HardState{Term: new(n.state.Term), Vote: new(n.state.Vote), Commit: new(n.commit)}, conf, nil
}

// Entries spares a leader's turn any read of the disk. Raft wants an applied entry only for an append, and none of those is sent with it.
func (s storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if n := s.node; lo <= n.applied && n.role == raft.StateLeader {
		return []*raftpb.Entry{{Index: &lo}}, nil
	}
	return s.Log.Entries(lo, hi, maxSize)
}

// Term saves a look in the index for each answer of a follower that catches up.
func (s storage) Term(index uint64) (uint64, error) {
	if n := s.node; n.role == raft.StateLeader && n.ledFrom <= index && index <= n.applied {
		return n.state.Term, nil
	}
	return s.Log.Term(index)
}

// raftLogger puts the library's account of each vote at debug level. What the
// library calls fatal is a panic.
type raftLogger struct{ log *slog.Logger }

func (l raftLogger) logf(level slog.Level, format string, v []any) {
	if l.log.Enabled(context.Background(), level) {
		l.log.Log(context.Background(), level, "raft", "detail", fmt.Sprintf(format, v...))
	}
}

func (l raftLogger) Debug(...any)                     {}
func (l raftLogger) Debugf(string, ...any)            {}
func (l raftLogger) Info(v ...any)                    { l.logf(slog.LevelDebug, "%v", []any{v}) }
func (l raftLogger) Infof(format string, v ...any)    { l.logf(slog.LevelDebug, format, v) }
func (l raftLogger) Warning(v ...any)                 { l.logf(slog.LevelWarn, "%v", []any{v}) }
func (l raftLogger) Warningf(format string, v ...any) { l.logf(slog.LevelWarn, format, v) }
func (l raftLogger) Error(v ...any)                   { l.logf(slog.LevelError, "%v", []any{v}) }
func (l raftLogger) Errorf(format string, v ...any)   { l.logf(slog.LevelError, format, v) }
func (l raftLogger) Fatal(v ...any)                   { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l raftLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l raftLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
