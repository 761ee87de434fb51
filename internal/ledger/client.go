package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

// retryPause is the longest that a call waits for news of a leader before it tries again.
const retryPause = 20 * time.Millisecond

// ErrClosed is returned by calls on a closed Client.
var ErrClosed = errors.New("the ledger client is closed")

// A Client talks to the ledger's leader, whoever that is. It listens to every
// replica, so it hears of a new leader at once even if the old one is frozen.
// Calls keep trying until their context ends. It is safe for concurrent use.
type Client struct {
	id     *identity.Identity
	seeds  []string
	closed chan struct{}
	saves  batcher
	memory memory

	mu      sync.Mutex
	servers map[string]*server // by address; nil once closed
	view    entry.View
	leader  *server
	cluster uint64        // of the last leader
	changed chan struct{} // closes when leader does change
	time    leaderTime
}

// A server is one address. Its fields are under the client's lock.
type server struct {
	link *rpc.Link
	// bulk carries large replies, so that saves do not queue behind them. It is made on first use.
	bulk      *rpc.Link
	name      string
	beacon    *rpc.Beacon // nil while it is out of reach
	refounded bool
}

// NewClient starts connecting to the replicas at addrs. It learns of the others from them.
func NewClient(id *identity.Identity, addrs []string) *Client {
	c := &Client{
		id: id, seeds: slices.Clone(addrs), closed: make(chan struct{}),
		servers: map[string]*server{}, changed: make(chan struct{}),
	}
	c.saves.start(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.connect()
	return c
}

// Close ends the connections, and fails the calls that are waiting.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.servers == nil {
		return
	}
	for _, s := range c.servers {
		s.stop()
	}
	c.servers, c.leader = nil, nil
	close(c.closed)
}

func (s *server) stop() {
	s.link.Stop()
	if s.bulk != nil {
		s.bulk.Stop()
	}
}

// connect keeps a link to each seed and each seat of the roll. Seeds stay
// even when they are not on it: a restored ledger may appear there.
func (c *Client) connect() {
	wanted := slices.Clone(c.seeds)
	for _, seat := range c.view.Seats {
		wanted = append(wanted, seat.Addr)
	}
	for addr, s := range c.servers {
		if !slices.Contains(wanted, addr) {
			s.stop()
			delete(c.servers, addr)
		}
	}
	for _, addr := range wanted {
		if c.servers[addr] == nil {
			s := new(server)
			s.link = rpc.NewLink(c.id, addr, func(name string, b *rpc.Beacon) { c.hear(s, name, b) })
			c.servers[addr] = s
		}
	}
}

func (c *Client) hear(from *server, name string, b *rpc.Beacon) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.servers == nil {
		return
	}
	if from.refounded = b != nil && c.refounded(b); from.refounded {
		b = nil
	}
	from.name, from.beacon = name, b
	leader := c.chooseLeader()
	if leader != c.leader {
		close(c.changed)
		c.leader, c.changed = leader, make(chan struct{})
	}
	if b == nil {
		return
	}
	if from == leader {
		c.cluster = b.Cluster
		c.time.hear(b.Clock)
	}
	if from == leader || leader == nil && !b.Excluded && b.View.After(c.view) || len(c.view.Seats) == 0 {
		moved := !slices.Equal(b.View.Seats, c.view.Seats)
		if c.view = b.View; moved {
			c.connect()
		}
	}
}

// chooseLeader returns the leader of the highest term, unless a replica in reach knows that its history has been replaced.
func (c *Client) chooseLeader() (leader *server) {
	if c.leader.leads() && c.servers[c.leader.link.Addr()] == c.leader {
		leader = c.leader
	}
	for _, s := range c.servers {
		if s.leads() && (leader == nil || s.beacon.Term > leader.beacon.Term) {
			leader = s
		}
	}
	for _, s := range c.servers {
		if leader != nil && s.beacon != nil && !s.beacon.Excluded && s.beacon.View.History.Replaces(entry.HistoryOf(leader.beacon.Term)) {
			return nil
		}
	}
	return leader
}

// refounded reports whether a beacon is from a ledger that began empty in place of the one in
// use, and so would number verdicts from 1 again. A restored one is never on its first roll.
func (c *Client) refounded(b *rpc.Beacon) bool {
	return b.View.Version == 1 && c.cluster != 0 && b.Cluster != 0 && b.Cluster != c.cluster
}

func (s *server) leads() bool { return s != nil && s.beacon != nil && s.beacon.Leader }

// route returns the link for a request, or nil, and a channel that closes when that changes.
func (c *Client) route(kind rpc.Kind) (*rpc.Link, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.leader
	switch {
	case s == nil:
		return nil, c.changed
	case kind != rpc.KindRead && kind != rpc.KindLatest && kind != rpc.KindTxn && kind != rpc.KindChanges && kind != rpc.KindScan:
		return s.link, c.changed
	case s.bulk == nil:
		s.bulk = rpc.NewLink(c.id, s.link.Addr(), func(string, *rpc.Beacon) {})
	}
	return s.bulk, c.changed
}

// call makes a request of the leader. Every request is safe to make twice.
func (c *Client) call(ctx context.Context, kind rpc.Kind, payload []byte) ([]byte, error) {
	for ctx.Err() == nil {
		link, changed := c.route(kind)
		if link != nil {
			reply, err := c.callMarked(ctx, link, changed, kind, payload)
			if !errors.Is(err, rpc.ErrElsewhere) {
				return reply, err
			}
		}
		if err := c.pause(ctx, changed); err != nil {
			return nil, err
		}
	}
	return nil, c.gaveUp(ctx)
}

// pause waits between two tries of a call, or until news closes.
func (c *Client) pause(ctx context.Context, news <-chan struct{}) error {
	select {
	case <-news:
	case <-time.After(retryPause):
	case <-c.closed:
		return ErrClosed
	case <-ctx.Done():
		return c.gaveUp(ctx)
	}
	return nil
}

// gaveUp explains a call whose context ended.
func (c *Client) gaveUp(ctx context.Context) error {
	if _, refusal := c.memory.recall(); refusal != nil {
		return fmt.Errorf("%w: %w", refusal, ctx.Err())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader != nil {
		return fmt.Errorf("the ledger has not answered: %w", ctx.Err())
	}
	for addr, s := range c.servers {
		if s.refounded {
			return fmt.Errorf("%s has founded a new, empty ledger; restore a backup: %w", addr, ctx.Err())
		}
	}
	var unreachable error
	for _, s := range c.servers {
		if unreachable = s.link.Err(); unreachable == nil {
			break
		}
	}
	if unreachable != nil {
		return fmt.Errorf("no ledger replica is in reach (%w): %w", unreachable, ctx.Err())
	}
	return fmt.Errorf("the ledger has no leader: %w", ctx.Err())
}
