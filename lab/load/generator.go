// Package load plays a scenario's provers against a running cluster, and records what each of them saw.
//
// Provers use the real client and prover packages, and reach verifiers over the emulated link.
package load

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"math"
	"net/netip"
	"sync"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
)

// Config describes a running cluster, and the links to its verifiers.
type Config struct {
	Fleet *link.Fleet
	// Map names honest provers' delay map. Empty means fibre.
	Map string
	// Slow multiplies every delay. Zero means 1.
	Slow float64
	// Seed fixes each prover's links.
	Seed uint64

	// Reads are the times of real answers' reads, from TimeReads, which honest provers with data take in turn.
	Reads Reads

	// URLs are the coordinators', and APIKeys has a key for each tenant.
	URLs    []string
	RootCAs *x509.CertPool
	APIKeys map[string]string
	// URLsFrom has other URLs for the backends at some positions, whose links to the coordinators have a length.
	URLsFrom map[[2]float64][]string
	// Unbatched gives each submission its own HTTP request, and so shows what a coordinator spends when provers submit for
	// themselves. It is off because a tenant's backend submits on a stream, at under half of that cost. Turn it on to size
	// a cluster for provers that submit directly. See journal/stream.md.
	Unbatched bool
	// SingleAsks does the same for asks. Turn it on to play a tenant that uses no client library.
	SingleAsks bool

	// SourceIP is the address that verifiers see. By default the kernel chooses.
	SourceIP netip.Addr
	// LinkCPUs gives the link a process on each of these cores. Without any, it has one that may run anywhere.
	LinkCPUs []int
	// Stations, if it lists any, play the exchanges.
	Stations Stations
}

// Generator plays provers. It is safe for concurrent use.
type Generator struct {
	*Geography
	lines    *lines
	stations *stations // or nil
	tenants  map[caller]*tenant
	clients  []*client.Client // all of the tenants'
	liars    sync.Map         // a verifier's id to its cheat.Liar
	late     lateness
	// exchanges is measure, unless a benchmark leaves the verifiers out.
	exchanges func(context.Context, *api.Challenge, job) (measured, error)
}

// A caller is a tenant's backend. It is placed if Config.URLsFrom has its position.
type caller struct {
	tenant string
	placed bool
	at     [2]float64
}

// tenantAt returns the clients of a tenant's backend, or nil if it has no API key.
func (g *Generator) tenantAt(name string, backend *[2]float64) *tenant {
	if backend != nil && g.config.URLsFrom[*backend] != nil {
		return g.tenants[caller{name, true, *backend}]
	}
	return g.tenants[caller{tenant: name}]
}

// tenant has clients of its own, so that one tenant's queue for connections never holds up another's.
type tenant struct {
	// backend asks, with the API key. Provers submit without one.
	backend, provers *client.Client
	// each reaches only one coordinator. It carries the few resubmissions, and all tenants at a place share it.
	each []*client.Client
}

// Lines says how many processes the link needs for a scenario, if each has a core.
func Lines(s *scenario.Scenario, scale float64) int {
	const checksPerLine = 700 // a second. Answers queue behind one another well before a line is full.
	total := 0.0
	for _, stream := range s.Load {
		if total += peak(stream.Rate); stream.Transport == scenario.Browser {
			total += 2 * peak(stream.Rate) // for its handshakes and its many probes
		}
		if stream.Data {
			total += 10 * peak(stream.Rate) // for its many probes and openings
		}
	}
	return int(math.Ceil(total * scale / checksPerLine))
}

// New starts the link. It does not call the cluster yet.
func New(config Config) (*Generator, error) {
	geography, err := NewGeography(config)
	if err != nil {
		return nil, err
	}
	g := &Generator{Geography: geography, tenants: map[caller]*tenant{}}
	g.exchanges = g.measure
	err = g.addTenants(caller{}, config.URLs)
	for at, urls := range config.URLsFrom { // A client that is never used never connects.
		err = errors.Join(err, g.addTenants(caller{placed: true, at: at}, urls))
	}
	if err != nil {
		return nil, err
	}
	if g.lines, err = startLines(link.PoolConfig{Fleet: config.Fleet, SourceIP: config.SourceIP, CPUs: orAnyCPU(config.LinkCPUs)}); err != nil {
		return nil, err
	}
	if len(config.Stations.Of) > 0 {
		g.stations = config.Stations.connect(config.Fleet, g.config.Slow)
	}
	return g, nil
}

func orAnyCPU(cpus []int) []int {
	if len(cpus) == 0 {
		return []int{link.AnyCPU}
	}
	return cpus
}

// addTenants gives every tenant a backend at one place, from which the coordinators have those URLs.
func (g *Generator) addTenants(place caller, all []string) (failure error) {
	config := &g.config
	connect := func(apiKey string, urls ...string) *client.Client {
		c, err := client.New(client.Config{
			URLs: urls, APIKey: apiKey, RootCAs: config.RootCAs, Unbatched: config.Unbatched && apiKey == "" || config.SingleAsks && apiKey != "",
		})
		failure = cmp.Or(failure, err)
		g.clients = append(g.clients, c)
		return c
	}
	var each []*client.Client
	for _, url := range all {
		each = append(each, connect("", url))
	}
	for name, apiKey := range config.APIKeys {
		place.tenant = name
		t := &tenant{backend: connect(apiKey, all...), each: each}
		if t.provers = t.backend; config.Unbatched || config.SingleAsks { // Otherwise the backend submits, as in production.
			t.provers = connect("", all...)
		}
		g.tenants[place] = t
	}
	return failure
}

// LinkPIDs returns the ids of the link's processes, whose CPU time is part of the generator's.
func (g *Generator) LinkPIDs() []int { return g.lines.PIDs() }

// Close stops the link and releases connections. MarkProvable still works afterwards.
func (g *Generator) Close() {
	g.lines.Close()
	if g.stations != nil {
		g.stations.close()
	}
	for _, c := range g.clients {
		c.Close()
	}
}

// Prover is one party that wants a verdict.
type Prover struct {
	Tenant, Region, Subject string
	// Kind is history.Honest, history.Misplaced or one of scenario.CheaterKinds.
	Kind     string
	Position geo.Point
	Hint     bool
	// P256 gives it a P-256 key, as a phone has, and not an Ed25519 one.
	P256 bool
	// Transport is scenario.Browser, or else the prover uses UDP.
	Transport string
	Policy    api.Policy
	// Data asks for a proof of data. ReadUs, if set, replaces the times in Config.Reads.
	Data   bool
	ReadUs *float64
	// Site is where the key is, if only the data is at Position.
	Site geo.Point
}

// Result is how one check went. Verdict is nil if there was none, and then the check's answers say why.
type Result struct {
	Check      history.Check
	Submission api.Submission
	Verdict    *api.Verdict
}

// One plays one check now, and asks for the verdict's evidence. Its times count from its start.
func (g *Generator) One(ctx context.Context, p Prover) (Result, error) {
	now := link.Now()
	c := g.newCheck(p, nil, now, now, link.Mix(g.config.Seed, uint64(now)))
	c.withEvidence = true
	if err := c.play(ctx); err != nil {
		return Result{}, err
	}
	result := Result{Check: c.line, Verdict: c.verdict}
	if len(c.submissions) > 0 {
		result.Submission = c.submissions[0]
	}
	result.Check.Provable = g.provable(&c.line)
	return result, nil
}
