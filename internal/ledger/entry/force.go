package entry

import (
	"slices"
	"strings"
)

// A ForceOrder asks a replica to take part in a force. An operator's command sends it to every replica that answers: first with no
// History, which changes nothing, and then again and again until one of them has a leader in that history.
type ForceOrder struct {
	// With names the replicas that get the order. Only they count towards its majority.
	With []string `json:"with"`
	// WithoutCoordinators names those whose marks the operator has given up.
	WithoutCoordinators []string `json:"without_coordinators,omitempty"`
	// HearBackup asks only for ForceReply.Backup, before the other steps.
	HearBackup bool `json:"hear_backup,omitzero"`
	// History is the one to begin, and Best the best log that any replica saw in the first step.
	History History  `json:"history,omitzero"`
	Best    Position `json:"best,omitzero"`
	// Commits are those that the replicas knew of in the first step. Whoever wins the election keeps them.
	Commits []Commit `json:"commits,omitempty"`
}

// Complete fills in what the joined replies to the first step have found.
func (o *ForceOrder) Complete(found ForceReply) {
	o.History, o.Best, o.Commits = found.History, found.Best, found.Commits
}

// A Commit names an entry that a replica knows to be committed. Old disks use positions again, so it has a sum of the entry too.
type Commit struct {
	At  Position `json:"at"`
	Sum uint64   `json:"sum,omitzero"`
}

// A ForceReply answers a ForceOrder.
type ForceReply struct {
	// Unheard names coordinators that may have returned a verdict which the force would set aside. If there are any, the order was not taken.
	Unheard []string `json:"unheard,omitempty"`
	// NoCoordinator is set only by release 0.7.0, which takes no order unless a coordinator of that release is in reach.
	NoCoordinator bool `json:"no_coordinator,omitzero"`
	// History is one that the force could begin, if the replica is stuck. Best is the best log that it sees.
	History History  `json:"history,omitzero"`
	Best    Position `json:"best,omitzero"`
	// Commits has the last entry that the replica knows to be committed, whether or not it has applied it.
	Commits []Commit `json:"commits,omitempty"`
	// Overruled names the replicas that answer, and have applied entries which that log lacks. The force gives those up.
	Overruled []string `json:"overruled,omitempty"`
	// Led says that it has a leader in the order's history.
	Led bool `json:"led,omitzero"`

	Backup BackupFinding `json:"backup,omitzero"`
}

// A BackupFinding compares the replicas' logs with the backup in the archive.
type BackupFinding struct {
	// End is the index of the backup's last verdict or change, and Confirmed the last that a force would keep.
	End       uint64 `json:"end,omitzero"`
	Confirmed uint64 `json:"confirmed,omitzero"`
	// Read says that a replica has read the archive, and Failure why one could not.
	Read    bool   `json:"read,omitzero"`
	Failure string `json:"failure,omitzero"`
}

// HasMore reports whether a force would give up something that the backup has.
func (f BackupFinding) HasMore() bool { return f.End > f.Confirmed }

func (f BackupFinding) join(other BackupFinding) BackupFinding {
	return BackupFinding{
		End: max(f.End, other.End), Confirmed: max(f.Confirmed, other.Confirmed),
		Read: f.Read || other.Read, Failure: max(f.Failure, other.Failure),
	}
}

// JoinForceReplies returns what the replicas say between them.
func JoinForceReplies(replies []ForceReply) (joined ForceReply) {
	for _, reply := range replies {
		joined.Unheard = append(joined.Unheard, reply.Unheard...)
		joined.Overruled = append(joined.Overruled, reply.Overruled...)
		joined.Commits = append(joined.Commits, reply.Commits...)
		joined.History = max(joined.History, reply.History)
		joined.NoCoordinator = joined.NoCoordinator || reply.NoCoordinator
		joined.Backup = joined.Backup.join(reply.Backup)
		joined.Led = joined.Led || reply.Led
		if joined.Best.Behind(reply.Best) {
			joined.Best = reply.Best
		}
	}
	slices.Sort(joined.Unheard)
	slices.Sort(joined.Overruled)
	joined.Unheard, joined.Overruled = slices.Compact(joined.Unheard), slices.Compact(joined.Overruled)
	return joined
}

// Stuck reports whether the replica takes no part for a reason that a force overrides.
func (m Member) Stuck() bool {
	return !m.Excluded && (len(m.Waiting) > 0 || m.Damaged || m.HalfForced)
}

// WaitsFor says whose word a replica that is Waiting lacks.
func (m Member) WaitsFor() string { return "waiting to hear from " + strings.Join(m.Waiting, ", ") }
