package reach

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// A test is one try of every route to a verifier.
type test struct {
	name, metro string
	at          geo.Vec
	began       time.Time
	run         uint64
	outcomes    []outcome
}

// An outcome is how one route did. It has no Cause if the route worked.
type outcome struct {
	api.RouteProblem
	// sent is the address that the exchange left from, and seen the one in the verifier's report, if there was one.
	sent, seen netip.Addr
	listed     string
	to         netip.AddrPort
	// holdsUntil is set by an exchange that worked. Until then a ping is test enough.
	holdsUntil time.Time
	// found has the addresses of a look-up, which holds until then too.
	found []netip.Addr
}

// A finding is what the tests say of one verifier.
type finding struct {
	problems []api.RouteProblem
	// fails says that one of its routes keeps failing.
	fails bool
	// unusable leaves it out of challenges, and unusableOverUDP does so even for provers that need no WebSocket.
	unusable, unusableOverUDP bool
	// noUDP and noWebSocket say that none of its routes on that transport works, whoever is to blame.
	noUDP, noWebSocket bool
}

// leaveOut notes that the verifier is unusable because of a route.
func (f *finding) leaveOut(route string) {
	f.unusable, f.unusableOverUDP = true, f.unusableOverUDP || !strings.HasPrefix(route, webSocket)
}

// record holds the latest tests, and tells a verifier's fault from the coordinator's own. It has no I/O and no clock.
type record struct {
	verifiers map[string]*tested
	// worked is, for each route, when the latest test began in which some verifier answered on it.
	worked map[string]time.Time
}

type tested struct {
	metro  string
	at     geo.Vec
	routes []route
	// changed says that the test before had other routes.
	changed bool
}

type route struct {
	outcome
	failures int       // in a row
	repeated time.Time // when the second of them began
}

func newRecord() *record {
	return &record{verifiers: map[string]*tested{}, worked: map[string]time.Time{}}
}

// keep forgets the verifiers for which listed is false.
func (r *record) keep(listed func(name string) bool) {
	maps.DeleteFunc(r.verifiers, func(name string, _ *tested) bool { return !listed(name) })
}

// failures is the shortest run of failures among a verifier's failing routes, or 0.
func (r *record) failures(name string) (fewest int) {
	if v := r.verifiers[name]; v != nil {
		for _, route := range v.routes {
			if route.failures > 0 && (fewest == 0 || route.failures < fewest) {
				fewest = route.failures
			}
		}
	}
	return fewest
}

// troubled reports whether a verifier's latest test found anything, or a change in its routes.
func (r *record) troubled(name string) bool {
	v := r.verifiers[name]
	return v != nil && (v.changed || slices.ContainsFunc(v.routes, func(r route) bool { return r.Cause != "" }))
}

func (r *record) add(t test) {
	if len(t.outcomes) == 0 {
		return
	}
	earlier := map[string]route{}
	if v := r.verifiers[t.name]; v != nil {
		for _, route := range v.routes {
			earlier[route.Route] = route
		}
	}
	v := &tested{metro: t.metro, at: t.at, changed: len(earlier) != len(t.outcomes)}
	for _, o := range t.outcomes {
		before, known := earlier[o.Route]
		// A verifier that is too busy to report names no address, so the forwarder that it last named still stands.
		if o.Cause == "" && !o.seen.IsValid() && before.Cause == api.RouteRewritten && before.to == o.to {
			o.sent, o.seen = before.sent, before.seen
		}
		v.routes, v.changed = append(v.routes, route{outcome: o}), v.changed || !known
	}
	r.verifiers[t.name] = v
	for i := range v.routes {
		route := &v.routes[i]
		if route.Cause == "" && t.began.After(r.worked[route.Route]) {
			r.worked[route.Route] = t.began
		}
		if route.seen.IsValid() && !r.isOwn(route.outcome) {
			route.Cause, route.Detail = api.RouteRewritten, fmt.Sprintf("it sees this coordinator at %s, so a forwarder stands in front of it", route.seen)
		}
		if route.Cause == "" || route.Cause == api.RouteUntested {
			continue
		}
		route.failures, route.repeated = earlier[route.Route].failures+1, earlier[route.Route].repeated
		if route.failures == 2 {
			route.repeated = t.began
		}
	}
}

// isOwn reports whether a verifier saw an address of this coordinator. Behind a NAT, only other verifiers can tell.
func (r *record) isOwn(o outcome) bool {
	if o.seen == o.sent || r.allSee(o) {
		return true
	}
	metros, usual := map[netip.Addr]map[string]bool{}, o
	for _, v := range r.verifiers {
		for _, other := range v.routes {
			if other.Route != o.Route || !other.seen.IsValid() {
				continue
			}
			if metros[other.seen] == nil {
				metros[other.seen] = map[string]bool{}
			}
			if metros[other.seen][v.metro] = true; len(metros[other.seen]) > len(metros[usual.seen]) {
				usual = other.outcome
			}
		}
	}
	if len(metros[o.seen]) == len(metros[usual.seen]) {
		return true
	}
	// A NAT may have several addresses. Forwarders in two metros may share one too, but only a private one.
	return usual.seen != usual.sent && len(metros[o.seen]) > 1 && isPublic(o.seen) == isPublic(usual.seen)
}

// allSee reports whether every verifier that saw an address on that route saw the same, as is usual behind a NAT.
func (r *record) allSee(o outcome) bool {
	for _, v := range r.verifiers {
		for i := range v.routes {
			if other := &v.routes[i]; other.seen != o.seen && other.seen.IsValid() && other.Route == o.Route {
				return false
			}
		}
	}
	return true
}

func isPublic(ip netip.Addr) bool { return ip.IsGlobalUnicast() && !ip.IsPrivate() }

func isSilence(cause api.RouteCause) bool {
	return cause == api.RouteNoReply || cause == api.RouteNoAddress
}

// blames reports whether a route's failure is known to be the verifier's. Silence may be this coordinator's own
// network, so it counts only once another verifier has answered on that route since.
func (r *record) blames(route route) bool {
	silent := isSilence(route.Cause)
	return route.failures > 1 && (!silent || !r.worked[route.Route].Before(route.repeated))
}

// failsOn reports whether a route of that transport keeps failing, and no other of them works.
func (v *tested) failsOn(transport string) (fails bool) {
	for _, route := range v.routes {
		if !strings.HasPrefix(route.Route, transport+"/") {
			continue
		}
		if route.Cause == "" && !isLookup(route.Route) {
			return false
		}
		fails = fails || route.failures > 1
	}
	return fails
}

// findings returns what is known of each verifier that has been tested.
//
// A verifier with a failing route is left out of challenges, since an ask does not say how its prover will connect.
// But if most of the fleet fails on that route, as when a shared certificate expires, leaving them out would help
// nobody and would stop the provers that use another.
func (r *record) findings() map[string]*finding {
	failing := map[string]int{}
	for _, v := range r.verifiers {
		for _, route := range v.routes {
			if r.blames(route) {
				failing[route.Route]++
			}
		}
	}
	findings := make(map[string]*finding, len(r.verifiers))
	for name, v := range r.verifiers {
		f := new(finding)
		works := slices.ContainsFunc(v.routes, func(r route) bool { return r.failures < 2 && !isLookup(r.Route) })
		for _, route := range v.routes {
			if route.failures > 1 || route.Cause == api.RouteUntested {
				f.problems = append(f.problems, route.RouteProblem)
			}
			f.fails = f.fails || route.failures > 1
			if r.blames(route) && (!works || 2*failing[route.Route] <= len(r.verifiers)) {
				f.leaveOut(route.Route)
			}
		}
		f.noUDP, f.noWebSocket = v.failsOn(udp), v.failsOn(webSocket)
		findings[name] = f
	}
	for i := range transports {
		r.compareVersions(&transports[i], findings)
	}
	return findings
}
