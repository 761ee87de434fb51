package admin

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/standing"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/condition"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/sig"
)

const (
	// healthPath is where one coordinator asks another how it is.
	healthPath    = "/v1/peer-health"
	healthTimeout = time.Second
)

// A view is the cluster at one moment.
type view struct {
	api.Status
	snapshot *catalog.Snapshot
	regions  []centred
	// heard has what each of Coordinators has heard, which is nothing if it did not answer.
	heard []enrol.Heard
	// up has the verifiers that each of Coordinators knows to be up.
	up [][]string
	// unreached has the replicas to which each of Coordinators has no link.
	unreached [][]string
	// listed has each verifier's listing, and states its state. Serving has the listings of those in service.
	listed, serving []api.ListingRecord
	states          []standing.State
}

func (s *service) status(r *web.Request) (any, error) {
	v, err := s.look(r.Context())
	if err != nil {
		return nil, err
	}
	anchors := findAnchors(r.Context(), v.snapshot)
	_, v.Unsurrounded = v.uncovered((*view).unsurrounded)
	_, v.Unanchored = v.uncovered(unanchoredBy(anchors))
	v.RestingOnOne, v.Losses = s.restingOnOne(r.Context(), v), s.losses(r.Context(), v)
	safeToStop := func(names ...string) bool {
		return v.ledgerHarm(names)+v.coordinatorHarm(api.Proposal{Stop: names}, anchors) == ""
	}
	for i := range v.Replicas {
		v.Replicas[i].SafeToStop = safeToStop(v.Replicas[i].Name)
	}
	for i := range v.Coordinators {
		v.Coordinators[i].SafeToStop = safeToStop(v.Coordinators[i].Name)
	}
	v.Zones, v.ToRedo, v.Troubles = v.zones(anchors), v.snapshot.ToRedo(), v.troubles()
	v.LostBorders, v.LostEdits = v.snapshot.Lost()
	if len(v.LostEdits) > 0 && !r.Allows(api.ScopeAdmin) { // They name tenants' servers.
		v.LostEdits = []string{"edits of watched servers, whose checks are refused: run 'regioncheck status' with an admin key for their names"}
	}
	v.Troubles = append(v.Troubles, v.tooOld()...)
	v.FailureTolerance = v.failureTolerance()
	v.showReleases()
	return v.Status, nil
}

func (s *service) look(ctx context.Context) (*view, error) {
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return nil, err
	}
	v, err := s.lookAtVerifiers(snapshot)
	if err != nil {
		return nil, err
	}
	v.Coordinator, v.Ready = s.Identity.Name, s.Ready() == nil

	var asking sync.WaitGroup
	coordinators := enrol.WithRole(snapshot, identity.Coordinator)
	v.Coordinators, v.heard = make([]api.CoordinatorStatus, len(coordinators)), make([]enrol.Heard, len(coordinators))
	v.up, v.unreached = make([][]string, len(coordinators)), make([][]string, len(coordinators))
	for i, node := range coordinators {
		asking.Go(func() {
			h := s.healthOf(ctx, node.Spec)
			v.Coordinators[i], v.heard[i], v.up[i], v.unreached[i] = h.CoordinatorStatus, h.Heard, h.Up, h.Unreached
		})
	}
	replicas, err := s.Replicas.Status(ctx)
	asking.Wait()
	v.RunningTwice = append(ledger.Twins(replicas), s.Roster.Twins()...)
	v.Replicas = s.replicasAt(ctx, snapshot, replicas)
	return v, err
}

// replicasAt sets the ledger's members against the nodes that should be.
func (s *service) replicasAt(ctx context.Context, snapshot *catalog.Snapshot, ledgerStatus ledger.Status) (replicas []api.ReplicaStatus) {
	for _, member := range ledgerStatus.Members {
		status := condition.Replica(member, ledgerStatus.Leader)
		if node, known := enrol.Nodes.Get(snapshot, member.Name); !known {
			status.Problem = cmp.Or(status.Problem, "has been removed, and is still in the ledger")
		} else if isLeaving(snapshot, node) {
			status.Problem = "is being removed: if that lasts, run 'regioncheck replica remove' again"
		}
		replicas = append(replicas, status)
	}
	for i, member := range ledgerStatus.Members {
		for _, other := range replicas {
			if replicas[i].Problem == "" && other.Problem == "" && !member.Leads && slices.Contains(member.Behind, other.Name) {
				replicas[i].Unheard = append(replicas[i].Unheard, other.Name)
			}
		}
	}
	for _, node := range enrol.WithRole(snapshot, identity.Ledger) {
		if slices.ContainsFunc(replicas, func(r api.ReplicaStatus) bool { return r.Name == node.Spec.Name }) {
			continue
		}
		if problem := s.outsidersProblem(ctx, node.Spec); problem != "" {
			replicas = append(replicas, api.ReplicaStatus{Name: node.Spec.Name, Address: node.Spec.Address, Outside: true, Problem: problem})
		}
	}
	return replicas
}

// lookAtVerifiers is the part of a look that asks no other node. With an error, the view lacks only its regions.
func (s *service) lookAtVerifiers(snapshot *catalog.Snapshot) (v *view, err error) {
	v = s.verifiersAt(snapshot)
	v.regions, err = centres(snapshot)
	return v, err
}

func (s *service) verifiersAt(snapshot *catalog.Snapshot) *view {
	settings, _ := catalog.Cluster.Get(snapshot, catalog.SettingsID)
	v := &view{snapshot: snapshot, Status: api.Status{Speed: settings.Speed}}
	for name, verifier := range catalog.Verifiers.All(snapshot, "") {
		listing, _ := catalog.Listings.Get(snapshot, verifier.Listing)
		key, _ := sig.ParsePublicKey(listing.Key) // No verifier is up with a key that is none.
		routes := s.Reach.Verifier(name)
		live, busy := standing.Live(s.Roster.Member(name), routes, key)
		state := standing.Of(standing.Listed(snapshot, verifier.Listing), live, verifier.Draining)
		record := api.ListingRecord{ID: verifier.Listing, Listing: listing.Listing}
		if v.listed, v.states = append(v.listed, record), append(v.states, state); state == standing.InService {
			v.serving = append(v.serving, record)
		}
		heard, up := s.Roster.Member(name).Status()
		note := verifier.Note
		if s.Roster.Member(name).SlowClock() {
			note = strings.TrimSuffix("its clock runs slow; "+note, "; ")
		}
		v.Verifiers = append(v.Verifiers, api.VerifierStatus{
			Name: name, Address: verifier.UDP, Metro: listing.Metro, Position: listing.Position, Up: live != standing.Down,
			InService: state == standing.InService, Problems: routes.Problems(), Run: strconv.FormatUint(heard.Run, 16),
			Standing: string(verifier.Standing), Note: note, Draining: verifier.Draining, Busy: busy, Unstamped: up && heard.Unstamped,
		})
	}
	return v
}

// health is what one coordinator tells another of itself.
type health struct {
	api.CoordinatorStatus
	Heard enrol.Heard `json:"heard"`
	// Up names the verifiers that are up in its own status.
	Up []string `json:"up"`
	// Unreached names the replicas to which it has no link.
	Unreached []string `json:"unreached,omitempty"`
}

func (s *service) healthOf(ctx context.Context, spec api.NodeSpec) health {
	var h health
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	if spec.Name == s.Identity.Name {
		h = s.ownHealth()
	} else if err := s.peers.Post(ctx, spec.Address, healthPath, done{}, &h); err != nil || h.Name != spec.Name {
		h = health{CoordinatorStatus: api.CoordinatorStatus{Name: spec.Name, Problem: "does not answer"}}
	}
	h.Address = spec.Address
	return h
}

func (s *service) ownHealth() health {
	snapshot := s.Catalog.Snapshot()
	h := health{CoordinatorStatus: api.CoordinatorStatus{Name: s.Identity.Name, Version: version.String(), Ready: true}, Heard: s.Registry.Heard(snapshot)}
	for _, verifier := range s.verifiersAt(snapshot).Verifiers {
		if verifier.Up {
			h.Up = append(h.Up, verifier.Name)
		}
	}
	for _, node := range enrol.WithRole(snapshot, identity.Ledger) {
		if !s.Replicas.Reaches(node.Spec.Name) {
			h.Unreached = append(h.Unreached, node.Spec.Name)
		}
	}
	if err := cmp.Or(s.Ready(), s.Unreachable()); err != nil {
		h.Ready, h.Problem = false, err.Error()
	}
	return h
}

func (s *service) health(r *web.Request) (any, error) {
	if err := r.NeedCoordinator(); err != nil {
		return nil, err
	}
	r.Pad()
	return s.ownHealth(), nil
}

func (s *service) inService(r *web.Request) (any, error) {
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	if !s.Roster.Ready() {
		return nil, web.Unavailable(roster.ErrGracePeriod.Error())
	}
	v := s.verifiersAt(snapshot)
	return api.InService{Speed: v.Speed, Verifiers: bare(v.servingWithin(snapshot.CountriesOf(r.Tenant), nil))}, nil
}
