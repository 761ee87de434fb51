// Package ledgertest runs a ledger inside a test: real replicas on loopback
// sockets, each with a disk in memory, a clock and a network link that can be made to fail.
package ledgertest

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// Patience is how long a test waits for something that must happen.
const Patience = 30 * time.Second

// A Cluster is a ledger. It stops when the test ends.
type Cluster struct {
	// Authority issued the replicas' identities.
	Authority *identitytest.Authority
	// Nodes are named ledger-1, ledger-2 and so on.
	Nodes []*Node
	// Founding says that the first nodes start as founders that have held no ledger. AwaitReady clears it.
	Founding atomic.Bool

	tb       testing.TB
	network  *network
	founders map[string]string
	client   *ledger.Client
}

// Start starts a ledger of so many replicas, and waits until all are ready.
func Start(tb testing.TB, replicas int) *Cluster {
	tb.Helper()
	return StartAt(tb, replicas, version.Newest)
}

// New prepares a ledger whose replicas are not yet started.
func New(tb testing.TB, replicas int) *Cluster {
	tb.Helper()
	return NewAt(tb, replicas, version.Newest)
}

// NewAt is New for a ledger that will start at some cluster version.
func NewAt(tb testing.TB, replicas int, active version.Cluster) *Cluster {
	tb.Helper()
	c := &Cluster{Authority: identitytest.New(tb), tb: tb, network: newNetwork(), founders: map[string]string{}}
	c.Authority.Version = active
	c.Founding.Store(true)
	for range replicas {
		n := c.NewNode()
		c.founders[n.Name], n.founders = n.Addr, c.founders
	}
	c.client = c.NewClient(identity.Coordinator)
	return c
}

// NewNode prepares a replica that is not a founder.
func (c *Cluster) NewNode() *Node {
	c.tb.Helper()
	name := fmt.Sprintf("ledger-%d", len(c.Nodes)+1)
	n := newNode(c.tb, c.Authority.Issue(identity.Ledger, name), c.network.newDoor(c.tb, len(c.Nodes)+1))
	n.founder = c.Founding.Load
	c.Nodes = append(c.Nodes, n)
	return n
}

// NewSpare is NewNode for a replica that has been told of the founders.
func (c *Cluster) NewSpare() *Node {
	n := c.NewNode()
	n.founders = c.founders
	n.spare = func() bool { return true }
	return n
}

// Client returns a coordinator's client. It is the same one each time.
func (c *Cluster) Client() *ledger.Client { return c.client }

// NewClient returns a client with a new identity.
func (c *Cluster) NewClient(role identity.Role) *ledger.Client {
	c.tb.Helper()
	client := ledger.NewClient(c.Authority.Issue(role, "client"), c.Addrs())
	c.tb.Cleanup(client.Close)
	return client
}

// Addrs returns the replicas' addresses.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, n := range c.Nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// AwaitReady waits until every running replica is ready and the client knows the leader.
func (c *Cluster) AwaitReady() {
	c.tb.Helper()
	c.Await(func() error {
		for _, n := range c.Nodes {
			if err := n.Ready(); n.Running() && err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			if r := n.replica.Load(); r != nil && !r.KeepsTime() {
				return fmt.Errorf("%s has not heard the ledger's time", n.Name)
			}
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	_, err := c.client.Changes(ctx, 0, 0)
	require.NoError(c.tb, err)
	c.Founding.Store(false)
}

// Await waits until check returns nil.
func (c *Cluster) Await(check func() error) {
	c.tb.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(10 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			require.NoError(c.tb, err)
		}
	}
}

// Leader waits for a leader and returns it.
func (c *Cluster) Leader() (leader *Node) {
	c.tb.Helper()
	c.Await(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), Patience)
		defer cancel()
		status, err := c.client.Status(ctx)
		i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == status.Leader && n.Running() })
		if err != nil || i < 0 {
			return fmt.Errorf("no leader in %+v: %w", status, err)
		}
		leader = c.Nodes[i]
		return nil
	})
	return leader
}

// Followers returns the running replicas other than the leader.
func (c *Cluster) Followers() []*Node {
	c.tb.Helper()
	_, followers := c.Roles()
	return followers
}

// Roles is Leader and Followers at one moment, since the lead can move between two calls.
func (c *Cluster) Roles() (leader *Node, followers []*Node) {
	c.tb.Helper()
	leader = c.Leader()
	return leader, slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == leader || !n.Running() })
}
