package reach

import (
	"fmt"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// versions is a set of IP versions.
type versions uint8

const (
	ipv4 versions = 1 << iota
	ipv6
)

func (v versions) String() string {
	return [...]string{ipv4: "IPv4", ipv6: "IPv6", ipv4 | ipv6: "IPv4 and IPv6"}[v]
}

// route names a transport on one version.
func (v versions) route(by *transport) string {
	return by.name + [...]string{ipv4: "/ipv4", ipv6: "/ipv6"}[v]
}

// versions returns those that the verifier's address for a transport has, whether or not they work.
func (v *tested) versions(by *transport) (has versions) {
	for _, route := range v.routes {
		for _, version := range []versions{ipv4, ipv6} {
			if route.Route == version.route(by) {
				has |= version
			}
		}
	}
	return has
}

// TogetherKm is the distance within which verifiers are taken to share checks, and so to need an IP version in common.
const TogetherKm = 3000

// A tally counts the verifiers that have each set of versions.
type tally [ipv4 | ipv6 + 1]int

// common is the version that more of them have.
func (t *tally) common() versions {
	if t[ipv6] > t[ipv4] {
		return ipv6
	}
	return ipv4
}

// compareVersions adds to the findings the verifiers whose IP versions do not go with the others'.
//
// All the verifiers of a check must see one address. So one that lacks the commoner version of those around it spoils
// every check that it is in, and is left out. A continent on another version than the rest works, and is only named,
// since a check that reaches across fails. A browser chooses a version for each connection, so it also needs all to
// offer the same.
func (r *record) compareVersions(by *transport, findings map[string]*finding) {
	var all tally
	fleet := make([]offer, 0, len(r.verifiers))
	for name, v := range r.verifiers {
		if has := v.versions(by); has != 0 {
			fleet = append(fleet, offer{name, v.at, has})
			all[has]++
		}
	}
	usual := all.common()
	if all[ipv4|ipv6] > all[usual] {
		usual = ipv4 | ipv6
	}
	for _, v := range fleet {
		odd, others := all.common(), "most verifiers by "+usual.String()
		switch local := v.around(fleet, &all).common(); {
		case v.has&local == 0:
			odd, others = local, "those around it by "+local.String()
			findings[v.name].leaveOut(local.route(by))
		case v.has&odd == 0:
		case by.name == webSocket && v.has != usual:
			odd = v.has ^ usual
		default:
			continue
		}
		findings[v.name].problems = append(findings[v.name].problems, api.RouteProblem{
			Route: odd.route(by), Cause: api.RouteIPVersion, Detail: fmt.Sprintf("it is listed by %v, and %s", v.has, others),
		})
	}
}

// An offer is the versions that a verifier has for one transport.
type offer struct {
	name string
	at   geo.Vec
	has  versions
}

// around counts the verifiers that share checks with this one: those near it, or all if those are too few for a check.
func (o offer) around(fleet []offer, all *tally) *tally {
	if all[ipv4] == 0 || all[ipv6] == 0 || o.has == ipv4|ipv6 { // It could change nothing.
		return all
	}
	near, chord := new(tally), geo.Chord(TogetherKm)
	for _, other := range fleet {
		if o.at.Gap2(other.at) < chord*chord {
			near[other.has]++
		}
	}
	if near[near.common()]+near[ipv4|ipv6] < api.MinVerifiers {
		return all
	}
	return near
}
