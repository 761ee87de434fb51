package replica

import (
	"errors"
	"fmt"
)

// leastNoteRoom is the free space that the disk of the credentials folder needs, for the next changes' lines.
const leastNoteRoom = 256 << 10

// NoteProblem says why the replica cannot note changes beside its credentials, if it cannot or is about to fail. As the
// leader it could then answer no erasure or revocation.
func (r *Replica) NoteProblem() (problem error) {
	const cost = "as the leader it can answer no erasure or revocation"
	if usage, err := r.cfg.CredentialsFS.GetDiskUsage(r.cfg.Credentials); err == nil && usage.AvailBytes < leastNoteRoom {
		return errors.New("the disk of its credentials folder is full, so " + cost)
	}
	_ = r.use(func(e *engine) { // A replica with no engine reports that.
		if failure := e.upkeep.Tombstones.Problem(); failure != "" {
			problem = fmt.Errorf("%s, since it %v", cost, failure)
		}
	})
	return problem
}
