package reach

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

// The coordinator's own address, and others that a verifier may see.
var addresses = map[string]netip.Addr{
	"own": netip.MustParseAddr("10.0.0.1"), "nat": netip.MustParseAddr("192.0.2.1"), "nat2": netip.MustParseAddr("192.0.2.2"),
	"front": netip.MustParseAddr("198.51.100.1"), "bridge": netip.MustParseAddr("172.17.0.1"),
}

// A fleet is tested in rounds. Each verifier is a word for each of its routes: an address that it sees, or a cause.
type fleet struct {
	*record
	now time.Time
}

func (f *fleet) rounds(n int, verifiers ...string) {
	for range n {
		for i, words := range verifiers {
			f.now = f.now.Add(time.Second)
			t := test{name: fmt.Sprint(i), metro: fmt.Sprint(i), began: f.now}
			for route, word := range strings.Fields(words) {
				o := outcome{RouteProblem: api.RouteProblem{Route: fmt.Sprint(route)}, sent: addresses["own"], seen: addresses[word]}
				if !o.seen.IsValid() {
					o.Cause = api.RouteCause(word)
				}
				t.outcomes = append(t.outcomes, o)
			}
			f.add(t)
		}
	}
}

func (f *fleet) names(where func(*finding) bool) string {
	var names []string
	for name, finding := range f.findings() {
		if where(finding) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return strings.Join(names, "")
}

func (f *fleet) leftOut() string { return f.names(func(f *finding) bool { return f.unusable }) }
func (f *fleet) named() string   { return f.names(func(f *finding) bool { return len(f.problems) > 0 }) }

func TestWhoIsLeftOutAndWhoIsNamed(t *testing.T) {
	for _, c := range []struct{ name, fleet, leftOut, named string }{
		{"all is well", "own own,own own,own own", "", ""},
		{"blocked", "no_reply no_reply,own own,no_reply no_reply,own own,own own", "02", "02"},
		{"most are blocked", "no_reply,no_reply,no_reply,own", "012", "012"},
		{"one transport fails", "own certificate,own own,own own", "0", "0"},
		{"the only certificate has expired", "own certificate,own,own", "0", "0"},
		{"a shared certificate has expired", "own certificate,own certificate,own own", "", "01"},
		{"the coordinator's firewall", "no_reply,no_reply,no_reply", "", "012"},
		{"the coordinator's IPv6 is broken", "own no_reply,own,own", "", "0"},
		{"the coordinator has no IPv6", "own untested,own,own", "", "0"},
		{"a forwarder", "front,own,own", "0", "0"},
		{"two forwarders at one address", "own,front,front,own,own", "12", "12"},
		{"a NAT", "nat,nat,own,nat", "", ""},
		{"a NAT with two addresses", "nat,nat2,nat,nat2,nat", "", ""},
		{"a NAT and a forwarder", "front,nat,nat,nat", "0", "0"},
		{"a NAT and two container bridges", "bridge,nat,nat,bridge,nat", "03", "03"},
	} {
		f := &fleet{record: newRecord()}
		f.rounds(3, strings.Split(c.fleet, ",")...)
		assert.Equal(t, c.leftOut, f.leftOut(), c.name)
		assert.Equal(t, c.named, f.named(), c.name)
	}
}

func TestOneFailureIsNotEnoughAndOneSuccessIs(t *testing.T) {
	f := &fleet{record: newRecord()}
	f.rounds(1, "no_reply", "own", "own")
	assert.Empty(t, f.leftOut()+f.named())
	f.rounds(1, "no_reply", "own", "own")
	assert.Equal(t, "0", f.leftOut())
	f.rounds(1, "own", "own", "own")
	assert.Empty(t, f.leftOut()+f.named())
}

func TestAVerifierThatIsTooBusyToReportStaysBehindItsForwarder(t *testing.T) {
	f := &fleet{record: newRecord()}
	f.rounds(2, "front", "own", "own")
	busy := outcome{RouteProblem: api.RouteProblem{Route: "0"}, sent: addresses["own"]}
	f.add(test{name: "0", metro: "0", began: f.now, outcomes: []outcome{busy}})
	assert.Equal(t, "0", f.leftOut())
	f.rounds(1, "own", "own", "own")
	assert.Empty(t, f.leftOut())
}

func TestACoordinatorThatLosesItsOwnNetworkBlamesNobody(t *testing.T) {
	f := &fleet{record: newRecord()}
	f.rounds(1, "own", "own", "own", "own", "own")
	f.rounds(2, "no_reply") // the others are not due yet
	assert.Empty(t, f.leftOut())
}

func TestAVerifierThatShedsConnectionsIsNotLeftOut(t *testing.T) {
	for name, c := range map[string]struct {
		route    string
		cause    api.RouteCause
		shedding bool
		leftOut  string
	}{
		"shed":              {"websocket/ipv4", api.RouteNoReply, true, ""},
		"silent":            {"websocket/ipv4", api.RouteNoReply, false, "v"},
		"a bad certificate": {"websocket/ipv4", api.RouteCertificate, true, "v"},
		"blocked probes":    {"udp/ipv4", api.RouteNoReply, true, "v"},
	} {
		f := fleet{record: newRecord()}
		for second := range int64(3) {
			failed := []outcome{{RouteProblem: api.RouteProblem{Route: c.route, Cause: c.cause}}}
			if c.shedding {
				excuseShedding(failed)
			}
			f.add(test{name: "v", began: time.Unix(second, 0), outcomes: failed})
			f.add(test{name: "w", began: time.Unix(second, 1), outcomes: []outcome{{RouteProblem: api.RouteProblem{Route: c.route}}}})
		}
		assert.Equal(t, c.leftOut, f.leftOut(), name)
	}
}

func TestATransportFailsIfNoneOfItsRoutesWorks(t *testing.T) {
	for routes, want := range map[string]string{
		"udp/ipv4= websocket/ipv4=":            "",
		"udp/ipv4=no_reply websocket/ipv4=":    udp,
		"udp/ipv4= websocket/ipv4=certificate": webSocket,
		"udp/ipv4= udp/ipv6=no_reply":          "",
		"udp/ipv4=no_reply udp/ipv6=untested":  udp,
		"udp/dns= udp/ipv4=no_reply":           udp,
		"udp/ipv4= websocket/ipv4=untested":    "",
	} {
		r := newRecord()
		for second := range int64(2) {
			latest := test{name: "v", began: time.Unix(second, 0)}
			for each := range strings.FieldsSeq(routes) {
				route, cause, _ := strings.Cut(each, "=")
				latest.outcomes = append(latest.outcomes, outcome{RouteProblem: api.RouteProblem{Route: route, Cause: api.RouteCause(cause)}})
			}
			r.add(latest)
			assert.Equal(t, want == udp && second > 0, r.findings()["v"].noUDP, routes)
			assert.Equal(t, want == webSocket && second > 0, r.findings()["v"].noWebSocket, routes)
		}
	}
}
