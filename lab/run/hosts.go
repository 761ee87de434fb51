package run

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"regioncheck/lab/cluster"
	"regioncheck/lab/cluster/faults"
	"regioncheck/lab/run/scenario"
)

const (
	// loadRole is the word in a list of hosts for one that plays provers.
	loadRole = "load"
	// spareRole is the word for one that plays only in the place of a slower one.
	spareRole = "spare"
	// PortLimit is above every port that a run listens on.
	PortLimit = 16384
)

// hostName also keeps a name safe as a file's.
var hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// listedHost is a line of a list of hosts.
type listedHost struct {
	name  string
	roles []string
	// names are those of the verifiers that it asks for, or of the hosts that a spare may replace, or patterns.
	names []string
}

// parseHosts reads lines of the form "HOST ROLE[,ROLE...] [VERIFIER...]". What follows a # is a comment.
func parseHosts(list string) ([]listedHost, error) {
	if strings.ContainsRune(list, 0) {
		return nil, errors.New("the list of hosts is not plain text: save it as UTF-8")
	}
	known := []string{loadRole, string(scenario.Coordinator), string(scenario.Replica), string(scenario.Verifier), spareRole}
	var hosts []listedHost
	for n, line := range strings.Split(strings.TrimPrefix(list, "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(strings.ReplaceAll(line, ",", " "))
		if len(words) == 0 {
			continue
		}
		h := listedHost{name: words[0]}
		for _, word := range words[1:] {
			if slices.Contains(known, word) {
				h.roles = append(h.roles, word)
			} else {
				h.names = append(h.names, word)
			}
		}
		switch {
		case !hostName.MatchString(h.name):
			return nil, fmt.Errorf("line %d: %q is not a host's name or IPv4 address", n+1, h.name)
		case h.isSpare() && len(h.roles) > 1:
			return nil, fmt.Errorf("line %d: a spare has the roles of the host that it replaces, and no others", n+1)
		case len(h.roles) == 0 || len(h.names) > 0 && !h.isSpare() && !slices.Contains(h.roles, string(scenario.Verifier)):
			return nil, fmt.Errorf("line %d: after the host come its roles, out of %s, and then any verifiers' ids", n+1, strings.Join(known, ", "))
		case slices.ContainsFunc(hosts, func(other listedHost) bool { return other.name == h.name }):
			return nil, fmt.Errorf("line %d: %s is listed twice", n+1, h.name)
		}
		hosts = append(hosts, h)
	}
	return hosts, nil
}

// Place spreads the plan's nodes over a list of hosts. Each host's ports start at firstPort, which is the board's.
func (p *Plan) Place(list string, firstPort int) error {
	hosts, err := parseHosts(list)
	if err == nil {
		hosts, err = p.useSpares(hosts)
	}
	if err != nil {
		return err
	}
	first := slices.IndexFunc(hosts, func(h listedHost) bool { return slices.Contains(h.roles, loadRole) })
	if first < 0 {
		return fmt.Errorf("no host has the role %s", loadRole)
	}
	hosts[0], hosts[first] = hosts[first], hosts[0]
	if err := p.placeNamed(hosts); err != nil {
		return err
	}
	for _, role := range []scenario.Role{scenario.Replica, scenario.Coordinator, scenario.Verifier} {
		if err := p.placeRest(hosts, role); err != nil {
			return err
		}
	}
	if err := p.givePorts(firstPort); err != nil {
		return err
	}
	p.Hosts = nil
	for _, h := range hosts {
		p.Hosts = append(p.Hosts, Host{Name: h.name, Load: slices.Contains(h.roles, loadRole)})
	}
	// The first host plays any greedy tenant, chores or regulator, which would slow its provers.
	p.Hosts[0].Load = p.Scenario.Greedy == nil && p.Scenario.Chores == nil && p.Scenario.Regulator == "" || len(p.loadHosts()) == 1
	return p.checkCuts()
}

// givePorts numbers the ports of each host's nodes. The board's comes before them, and then that of any doors.
func (p *Plan) givePorts(firstPort int) error {
	start := firstPort + 1
	if p.Scenario.Zones.OnMap() {
		p.Layout.ShareHosts(start)
		start++
	}
	taken := map[string]int{}
	for i, n := range p.Layout {
		p.Layout[i].Port = start + taken[n.Host]
		taken[n.Host] += n.Ports()
		if firstPort < 1024 || start+taken[n.Host] > PortLimit {
			return fmt.Errorf("the ports of %s, counted from %d, must lie from 1024 to %d", n.Host, firstPort, PortLimit-1)
		}
	}
	return nil
}

// placeNamed gives each verifier that is asked for to the first host that asks.
func (p *Plan) placeNamed(hosts []listedHost) error {
	verifiers := p.Layout.Of(scenario.Verifier).Names()
	for _, h := range hosts {
		named, err := scenario.Match(verifiers, h.names...)
		if err != nil {
			return fmt.Errorf("%s: %w", h.name, err)
		}
		for i, n := range p.Layout {
			if n.Host == "" && slices.Contains(named, n.Name) {
				p.Layout[i].Host = h.name
			}
		}
	}
	return nil
}

// placeRest deals a role's other nodes out to the hosts that take any.
func (p *Plan) placeRest(hosts []listedHost, role scenario.Role) error {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(h listedHost) bool {
		return !slices.Contains(h.roles, string(role)) || role == scenario.Verifier && len(h.names) > 0
	})
	var areas map[string]int
	if role == scenario.Verifier && len(hosts) > 1 {
		areas = p.areas(len(hosts))
	}
	dealt := 0
	for i, n := range p.Layout {
		if n.Role != role || n.Host != "" {
			continue
		}
		if len(hosts) == 0 {
			return fmt.Errorf("no host takes the %s %s", role, n.Name)
		}
		host, placed := areas[n.Name]
		if !placed {
			host = dealt % len(hosts)
		}
		p.Layout[i].Host = hosts[host].name
		dealt++
	}
	if dealt < len(hosts) {
		return fmt.Errorf("no %s is left for %s: the run has only %d", role, hosts[dealt].name, len(p.Layout.Of(role)))
	}
	return nil
}

// checkCuts refuses a cut or a delay that would hit the wrong nodes, since proxies know a node by its host's address.
func (p *Plan) checkCuts() error {
	// shares reports whether a node's host has the load, or another node that is unlike it.
	shares := func(n cluster.Node, unlike func(other cluster.Node) bool) bool {
		return slices.Contains(p.Hosts, Host{Name: n.Host, Load: true}) ||
			slices.ContainsFunc(p.Layout, func(other cluster.Node) bool { return other.Host == n.Host && other != n && unlike(other) })
	}
	for _, n := range p.Layout {
		if n.Zone != "" && shares(n, func(other cluster.Node) bool { return other.Zone != n.Zone }) {
			return fmt.Errorf("%s is in the zone %s, so %s must have nothing that is not", n.Name, n.Zone, n.Host)
		}
	}
	for i, f := range p.Scenario.Faults {
		_, names, err := faults.Candidates(f, p.Layout)
		if err != nil {
			return err
		}
		if f.Do == scenario.CutFromCoordinators {
			names = append(names, p.Layout.Of(scenario.Coordinator).Names()...)
		} else if f.OnEach() != scenario.Cut && f.Do != scenario.SlowLink {
			continue
		}
		for _, name := range names {
			if n, _ := p.Layout.Find(name); shares(n, func(cluster.Node) bool { return true }) {
				return fmt.Errorf("fault %d may hit the links of %s, which must then have %s to itself", i+1, name, n.Host)
			}
		}
	}
	return nil
}
