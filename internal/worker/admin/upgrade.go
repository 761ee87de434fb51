package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

const (
	// censusTime is longer than any pause between a node's check-ins, and leaves time to raise the version.
	censusTime  = 5 * time.Second
	censusPause = 250 * time.Millisecond
)

func upgradeAt(snapshot *catalog.Snapshot) api.Upgrade {
	active := snapshot.Version()
	return api.Upgrade{Active: uint64(active), Supported: uint64(version.Newest), Waiting: version.Waiting(active)}
}

// finishUpgrade raises the cluster version once every node has said, since the request came, that it supports the newest.
// An earlier word would not do, as the node may have gone back since. One that goes back even later is shut out like any
// that is too old, and works again when it is upgraded.
func (s *service) finishUpgrade(r *web.Request) (any, error) {
	snapshot, err := s.Catalog.Sync(r.Context())
	if err == nil && snapshot.Version() < version.Newest {
		err = s.raiseVersion(r)
	}
	if err != nil {
		return nil, err
	}
	r.AnswerOnceArchived()
	return r.Change(func(tx *catalog.Tx) (any, error) {
		if tx.Version() < version.Newest {
			return nil, web.Unavailable("the ledger does not show the new cluster version")
		}
		tx.ListFinish()
		return upgradeAt(tx.Snapshot()), nil
	})
}

func (s *service) raiseVersion(r *web.Request) error {
	if err := awaitSupport(r.Context(), s.takeCensus); err != nil {
		return err
	}
	// This also refuses a key that has been revoked meanwhile.
	_, err := r.Begin(func(tx *catalog.Tx) error { return s.refuseJoiningMetros(tx.Snapshot(), version.Newest) })
	if err != nil {
		return err
	}
	_, err = s.Replicas.RaiseVersion(r.Context(), version.Newest)
	return err
}

// A census is what the nodes have said of themselves.
type census struct {
	nodes []string
	// drained are verifiers that need not be heard. Nothing depends on them, and one that returns too old is shut out.
	drained []string
	// heard has what each coordinator has heard, and members what the ledger's replicas say now.
	heard   []enrol.Heard
	members []ledger.Member
}

func (s *service) takeCensus(ctx context.Context) (census, error) {
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return census{}, err
	}
	c := census{heard: s.heardByAll(ctx, snapshot)}
	for name := range enrol.Nodes.All(snapshot, "") {
		c.nodes = append(c.nodes, name)
		if verifier, listed := catalog.Verifiers.Get(snapshot, name); listed && verifier.Draining {
			c.drained = append(c.drained, name)
		}
	}
	replicas, err := s.Replicas.Status(ctx) // last, since the ledger would stop if most had gone back
	c.members = replicas.Members
	return c, err
}

func (s *service) heardByAll(ctx context.Context, snapshot *catalog.Snapshot) []enrol.Heard {
	coordinators := enrol.WithRole(snapshot, identity.Coordinator)
	heard := make([]enrol.Heard, len(coordinators))
	parallel.AtMost(len(coordinators), coordinators, func(i int, node **enrol.Node) { heard[i] = s.healthOf(ctx, (*node).Spec).Heard })
	return heard
}

// awaitSupport returns nil once a census shows that every node supports the newest version, and otherwise names those in the way.
func awaitSupport(ctx context.Context, take func(context.Context) (census, error)) error {
	for began := time.Now(); ; {
		waited := time.Since(began)
		c, err := take(ctx)
		if err != nil {
			return err
		}
		old, unheard := c.lagging(waited)
		if len(old)+len(unheard) == 0 {
			return nil
		}
		if waited >= censusTime {
			return refuseLagging(old, unheard)
		}
		if err := sleep.For(ctx, censusPause); err != nil {
			return err
		}
	}
}

// lagging names the nodes that do not support the newest version, and those that have not said within some time.
func (c census) lagging(within time.Duration) (old, unheard []string) {
	for _, name := range c.nodes {
		switch report, found := releaseReport(c.heard, name); {
		case !found || report.AgeMs >= within.Milliseconds():
			if within < censusTime || !slices.Contains(c.drained, name) { // One that runs has had time to say.
				unheard = append(unheard, name)
			}
		case report.Supports < version.Newest:
			old = append(old, name)
		}
	}
	for _, m := range c.members {
		switch {
		case slices.Contains(old, m.Name) || slices.Contains(unheard, m.Name):
		case !m.Up:
			unheard = append(unheard, m.Name)
		case m.Supports < version.Newest:
			old = append(old, m.Name)
		}
	}
	return old, unheard
}

func refuseLagging(old, unheard []string) error {
	var causes []string
	if len(old) > 0 {
		causes = append(causes, fmt.Sprintf("upgrade these nodes to %s: %s", version.Release, some(old)))
	}
	if len(unheard) > 0 {
		causes = append(causes, "start or remove these nodes, which no upgraded coordinator has heard: "+some(unheard)+
			" (a verifier may be drained instead)")
	}
	return api.Refuse(api.CodeConflict, "the upgrade cannot be finished yet: %s", strings.Join(causes, "; "))
}

// releaseReport returns a node's latest report that names its release.
func releaseReport(heard []enrol.Heard, name string) (last enrol.Report, found bool) {
	for _, h := range heard {
		report, has := h.Reports[name]
		if has && report.Release != "" && (!found || report.AgeMs < last.AgeMs) {
			last, found = report, true
		}
	}
	return last, found
}

// releaseOf returns the release that a node runs, or nothing if it has not said lately.
func releaseOf(heard []enrol.Heard, name string) string {
	if report, _ := releaseReport(heard, name); report.AgeMs <= silentAfter.Milliseconds() {
		return report.Release
	}
	return ""
}

// showReleases adds the cluster version and the verifiers' releases.
func (v *view) showReleases() {
	v.Upgrade = upgradeAt(v.snapshot)
	for i := range v.Verifiers {
		v.Verifiers[i].Version = releaseOf(v.heard, v.Verifiers[i].Name)
	}
}

// tooOld names the nodes that check in, and are shut out by the cluster version.
func (v *view) tooOld() (troubles []api.NodeTrouble) {
	for name := range enrol.Nodes.All(v.snapshot, "") {
		report, found := releaseReport(v.heard, name)
		if found && report.AgeMs <= silentAfter.Milliseconds() && report.Supports < v.snapshot.Version() {
			troubles = append(troubles, api.NodeTrouble{Node: name, Problem: tooOldFor(v.snapshot.Version())})
		}
	}
	return troubles
}

func tooOldFor(active version.Cluster) string {
	return fmt.Sprintf("its release is too old for cluster version %d, which is active: install %s", active, version.Release)
}
