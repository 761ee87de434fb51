// Package cluster runs a real cluster without root: every node is a process of the regioncheck program, installed as
// an operator would install it. It can do each of the scenarios' faults to any node. Linux only.
package cluster

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"regioncheck/lab/run/scenario"
)

// Config says which nodes to run here, and how.
type Config struct {
	// Program is the path of regioncheck.
	Program string
	// Layout is the whole cluster. Of its nodes, those on Host run here, or all if Host is empty.
	Layout Layout
	Host   string
	// Dir gets each node's credentials and data. Data that is there already is kept.
	Dir string
	// Logs gets each node's log.
	Logs string
	// VerifierCPUs and CoordinatorCPUs are how many cores each node of that role may use, or 0 for all.
	VerifierCPUs, CoordinatorCPUs int
	// Pinned gives the cores of some nodes, by name, in place of that sharing.
	Pinned map[string][]int
	// LinkCPUs is how many cores to keep free for the link. It must leave some.
	LinkCPUs int
	// Guest asks for cores for a greedy tenant, out of those that verifiers would share.
	Guest bool
	// Distances has the delays that proxies add. Nodes need Layout.Deal for them.
	Distances Distances
	// LedgerMbit, if set, caps all that is sent to the replicas here. They need Layout.ThinLedger for it.
	LedgerMbit float64
	// Window and Archive are the replicas' flags, or empty.
	Window, Archive string
	// CutUDP is told when provers lose or regain a verifier, since its UDP crosses the link and no proxy.
	CutUDP func(verifier string, cut bool)
}

// Cluster is the nodes that run on this machine. It is safe for concurrent use.
type Cluster struct {
	config  Config
	members []*member
	// addresses has the address of every node in the layout.
	addresses map[string]netip.Addr
	spareCPUs []int
	linkCPUs  []int
	guestCPUs []int
	proxyCPUs []int

	cutting  sync.Mutex // guards cuts and sweepDue, and keeps CutUDP's calls in their order
	cuts     cuts
	sweepDue bool
	proxies  []*proxyProcess
}

// New prepares a cluster, and starts its proxies but no node. The caller must Stop it.
func New(config Config) (*Cluster, error) {
	addresses, err := config.Layout.Resolve()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Logs, 0o755); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, addresses: addresses, cuts: cuts{}}
	vouching := vouchingFlags(config.Program)
	for _, n := range config.Layout {
		if config.Host == "" || n.Host == config.Host {
			m := &member{Node: n, dir: filepath.Join(config.Dir, n.Name), logPath: filepath.Join(config.Logs, n.Name+".log")}
			m.argv = append([]string{config.Program}, m.arguments(&config)...)
			if m.Role == scenario.Verifier {
				m.argv = append(m.argv, vouching...)
			}
			if config.Distances.Real { // A filter on a multipath listener would not see its packets.
				m.env = []string{"GODEBUG=" + os.Getenv("GODEBUG") + ",multipathtcp=0"}
			}
			c.members = append(c.members, m)
		}
	}
	if err := c.shareCPUs(); err != nil {
		return nil, err
	}
	if config.VerifierCPUs == 0 {
		sizeVerifiers(c.membersOf(scenario.Verifier), runtime.NumCPU())
	}
	for _, m := range c.members {
		if cpus, pinned := config.Pinned[m.Name]; pinned {
			m.cpus = cpus
		}
	}
	if err := c.startProxies(); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (m *member) arguments(config *Config) []string {
	args := []string{
		string(productRole(m.Role)), "--credentials", m.credentialsDir(), "--data", m.dataDir(),
		"--listen", m.listen(portService), "--listen-ops", m.private(portOps),
	}
	switch m.Role {
	case scenario.Coordinator:
		args = append(args, "--listen-nodes", m.listen(portSecond))
	case scenario.Replica:
		args = append(args, "--window", config.Window, "--archive", config.Archive)
	case scenario.Verifier:
		args = append(args, "--listen-websocket", m.listen(portSecond))
	}
	if ip, ok := m.SourceIP(); ok {
		args = append(args, "--source-ip", ip.String())
	}
	return args
}

// each calls do for all the members with a role, or for all if it is empty, at once.
func (c *Cluster) each(role scenario.Role, do func(*member) error) error {
	errs := make([]error, len(c.members))
	var all sync.WaitGroup
	for i, m := range c.members {
		if role == "" || m.Role == role {
			all.Go(func() { errs[i] = do(m) })
		}
	}
	all.Wait()
	return errors.Join(errs...)
}

func (c *Cluster) member(name string) *member {
	for _, m := range c.members {
		if m.Name == name {
			return m
		}
	}
	return nil
}

// Nodes returns the nodes that run here.
func (c *Cluster) Nodes() Layout {
	nodes := make(Layout, len(c.members))
	for i, m := range c.members {
		nodes[i] = m.Node
	}
	return nodes
}

// Start starts the replicas and coordinators here. Join starts the verifiers. A node whose credentials the
// installation lacks is left for the caller to play.
func (c *Cluster) Start(in *Installation) error {
	return c.each("", func(m *member) error {
		files, ok := in.Credentials[m.Name]
		if !ok {
			return nil
		}
		if err := files.Write(m.credentialsDir()); err != nil {
			return err
		}
		return m.start()
	})
}

// Stop stops every node gracefully. It reports those that died unasked at any time, or that would not stop.
func (c *Cluster) Stop() error {
	for _, role := range []scenario.Role{scenario.Verifier, scenario.Coordinator, scenario.Replica} {
		_ = c.each(role, func(m *member) error { m.stop(); return nil })
	}
	return errors.Join(c.stopProxies(), c.Failures())
}

// Restart stops a node that runs here gracefully, as an operator would, and starts it again.
func (c *Cluster) Restart(node string) error {
	m := c.member(node)
	m.stop()
	return m.start()
}

// Failures reports the nodes that have died unasked so far.
func (c *Cluster) Failures() error { return c.each("", (*member).failures) }

// Usage returns what a node that runs here has used.
func (c *Cluster) Usage(node string) Usage { return c.member(node).usage() }

// KeepData copies the data of the nodes with a role, for a rewind to bring back.
func (c *Cluster) KeepData(role scenario.Role) error { return c.each(role, (*member).keepData) }

// Injure begins a fault, and returns once it is in force. It reports whether the node runs here. A cut must be told to
// every host, since each keeps the victim from its own nodes, and needs Layout.Allow.
func (c *Cluster) Injure(action scenario.Action, node string) (here bool) {
	m := c.member(node)
	if action.Cuts() {
		c.cut(action, node, +1)
	} else if m != nil {
		m.injure(action)
	}
	return m != nil
}

// Heal ends a fault that Injure began.
func (c *Cluster) Heal(action scenario.Action, node string) error {
	if action.Cuts() {
		c.cut(action, node, -1)
	} else if m := c.member(node); m != nil {
		return m.heal(action)
	}
	return nil
}
