package watch

// Censuses can be far apart, as when a coordinator is busy with a long list or none is running. A proof of a move that came
// and went between two such is told all the same, just before how the server stands now.

import (
	"cmp"
	"time"
	"unique"

	"github.com/cespare/xxhash/v2"

	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

// longestUntold is how long a state may last and still be left out of the feed.
const longestUntold = 30 * time.Second

// passedProofs has for each name the gravest that has ended.
type passedProofs map[nameHash]passedProof

type passedProof struct {
	state.Standing
	// last is the server's last verdict under it.
	last    state.Citation
	endedMs int64
}

func (all passedProofs) add(name nameHash, next passedProof) {
	known, found := all[name]
	if !found || gravity(spell{Standing: next.Standing}) <= gravity(spell{Standing: known.Standing}) {
		all[name] = next
	}
}

// untold returns the proofs that no census has shown to the feed, whose head may be nil.
func (t *teller) untold(c *census, head *feedHead) (all []difference) {
	if len(t.passed) == 0 || c.atMs-t.lastMs <= longestUntold.Milliseconds() {
		return nil
	}
	sinceMs := max(t.lastMs, cmp.Or(head, &feedHead{}).AtMs)
	for _, site := range c.bySite {
		for _, now := range site {
			name := xxhash.Sum64String(now.Name)
			proof := t.passed[name]
			if proof.endedMs > sinceMs && proof.Standing != t.told[name].Standing && proof.Standing != now.standing.Value() {
				then := &state.Server{Last: state.LastCheck{Cited: proof.last}}
				all = append(all, difference{name: name, server: &counted{now.server, unique.Make(proof.Standing), compact.Encode(then)}})
			}
		}
	}
	return all
}

// takePassed empties a follower's proofs into the teller's. The caller has the follower's turn.
func (t *teller) takePassed(passed passedProofs) {
	if t.passed == nil {
		t.passed = passedProofs{}
	}
	for name, proof := range passed {
		t.passed.add(name, proof)
	}
	clear(passed)
}

// finish notes that nothing is left to tell of a census.
func (t *teller) finish(c *census) {
	t.passed = nil
	t.lastMs = c.atMs
	t.dueMs = c.dueMs
}
