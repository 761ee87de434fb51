package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

const releasesPause = 200 * time.Millisecond

// awaitUpgrade keeps the replica out of a folder that an earlier release wrote, until a majority of the voters run this one.
// A replica that was upgraded too early can then go back as it is.
func (r *Replica) awaitUpgrade() {
	if !store.OfEarlierRelease(r.cfg.FS, r.cfg.Dir) {
		return
	}
	view, _ := r.loadView() // The engine reports a failure, and 0.1.1 kept no view.
	if len(view.Replicas) == 0 {
		view.Membership = entry.Membership{Replicas: r.members}
	}
	r.peers.follow(view.Membership)
	r.mu.Lock()
	r.status = consensus.Status{Recovering: true, View: view}
	r.mu.Unlock()
	problem := fmt.Errorf("the data folder is an earlier release's, and stays as it is until a majority of the replicas run %s", version.Release)
	r.cfg.Log.Info(problem.Error())
	for voters := view.Voters(); ; {
		links, upgraded := r.peers.all(), 0
		for _, name := range voters {
			if name == r.cfg.Identity.Name || links[name].Err() == nil {
				upgraded++
			}
		}
		if upgraded > len(voters)/2 || len(voters) == 0 {
			return
		}
		if others := r.otherReleases(); others != "" {
			r.setEngine(nil, fmt.Errorf("%w: %s", problem, others))
		} else {
			r.setEngine(nil, problem)
		}
		if sleep.For(r.ctx, releasesPause) != nil {
			return
		}
	}
}

// otherReleases names the peers that run another release, or is empty.
func (r *Replica) otherReleases() string {
	var found []string
	links := r.peers.all()
	for _, name := range slices.Sorted(maps.Keys(links)) {
		if other, is := errors.AsType[rpc.OtherVersionError](links[name].Err()); is {
			found = append(found, name+" runs "+other.Release())
		}
	}
	return strings.Join(found, ", ")
}

// reportReleases logs which peers run another release, whenever that changes.
func (r *Replica) reportReleases() {
	for reported := ""; sleep.For(r.ctx, releasesPause) == nil; {
		others := r.otherReleases()
		if others != reported && others != "" {
			r.cfg.Log.Error("other replicas run another release: run one on all replicas and coordinators, and do not force", "replicas", others, "this", version.Release)
		}
		reported = others
	}
}
