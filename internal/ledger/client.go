package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/meter"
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
	memory memory
	kept   atomic.Pointer[keptMarks]
	// histories holds replies back after a force or a restore.
	histories historyGuard
	// worker is set by AsWorker.
	worker atomic.Bool
	// answered says that a leader has carried out a request, and so has checked the marks that the client began with.
	answered atomic.Bool
	// hinderedAt is when its own route or disk was last seen to be slow.
	hinderedAt atomic.Pointer[time.Time]
	// savedBytes counts saves since the last report.
	savedBytes atomic.Uint64
	outbox     outbox
	claims     claims
	// number tells this client's reports and claims from another's.
	number uint64
	// The saves are metered twice: for admission, and for the reports.
	admitted, reported meter.Meter

	mu      sync.Mutex
	servers map[string]*server // by address; nil once closed
	told    []string           // further seeds
	view    entry.View
	leader  *server
	relay   *server       // the follower that requests go through, if the leader is out of reach
	cluster uint64        // of the last leader
	changed chan struct{} // closes when leader or relay does change
	time    leaderTime
	// absences hold requests back.
	absences absences
	// verdicts is the leader's last count of them.
	verdicts uint64
}

// A server is one address. Its fields are under the client's lock.
type server struct {
	link *rpc.Link
	// bulk carries large replies, so that saves do not queue behind them. It is made on first use.
	bulk         *rpc.Link
	name         string
	announcement *rpc.Announcement // nil while it is out of reach
	refounded    bool
	// runs are those that have answered at this address, in the order in which they were first heard.
	runs []uint64
	// trustedRun is the last that was heard outside an absence.
	trustedRun uint64
	// heardAt is when its last announcement came, and steadyAt when the last one after a silence did.
	heardAt, steadyAt time.Time
}

// NewClient starts connecting to the replicas at addrs. It learns of the others from them.
func NewClient(id *identity.Identity, addrs []string) *Client {
	c := &Client{
		id: id, number: rand.Uint64(), seeds: slices.Clone(addrs), closed: make(chan struct{}),
		servers: map[string]*server{}, changed: make(chan struct{}),
	}
	if len(addrs) > 0 && id.Role == identity.Coordinator {
		go c.report()
		go c.tellMarks()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.connect()
	return c
}

// Tell gives the replicas' addresses as someone else knows them. The client may know none that is left.
func (c *Client) Tell(addrs []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.told = addrs; c.servers != nil {
		c.connect()
	}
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
	c.servers, c.leader, c.relay = nil, nil, nil
	close(c.closed)
}

// Verdicts returns how many the leader last said that it has.
func (c *Client) Verdicts() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.verdicts
}

func (s *server) stop() {
	s.link.Stop()
	if s.bulk != nil {
		s.bulk.Stop()
	}
}

// connect keeps a link to each seed and each replica of the membership. Seeds stay
// even when they are not on it: a restored ledger may appear there.
func (c *Client) connect() {
	wanted := slices.Concat(c.seeds, c.told)
	for _, replica := range c.view.Replicas {
		wanted = append(wanted, replica.Addr)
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
			s.link = rpc.NewLink(c.id, addr, func(name string, b *rpc.Announcement) { c.hear(s, name, b) })
			c.servers[addr] = s
		}
	}
}

func (c *Client) hear(from *server, name string, b *rpc.Announcement) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.servers == nil {
		return
	}
	if from.refounded = b != nil && c.refounded(b); from.refounded {
		b = nil
	}
	now := time.Now()
	if now.Sub(from.heardAt) > 3*rpc.AnnouncementEvery {
		from.steadyAt = now
	}
	lost := from.announcement != nil && b == nil
	if from.name, from.announcement, from.heardAt = name, b, now; lost {
		c.noteLoss()
	}
	from.noteRun()
	leader := c.chooseLeader()
	relay := c.chooseRelay(leader, now)
	if leader != c.leader && relay == nil || relay != c.relay {
		close(c.changed)
		c.changed = make(chan struct{})
	}
	c.leader, c.relay = leader, relay
	c.noteHindrance(now)
	if b == nil {
		return
	}
	if from == cmp.Or(relay, leader) {
		c.cluster, c.verdicts = b.Cluster, b.Verdicts
		c.time.hear(b.Clock)
		c.absences.hearLeader(now, c.time)
		c.trustRuns()
	}
	if from == leader || leader == nil && !b.Excluded && b.View.After(c.view) || len(c.view.Replicas) == 0 {
		moved := !slices.Equal(b.View.Replicas, c.view.Replicas)
		if c.view = b.View; moved {
			c.connect()
		}
	}
}

// refounded reports whether an announcement is from a ledger that began empty in place of the one in
// use, and so would number verdicts from 1 again. A restored one is never in its first membership.
func (c *Client) refounded(b *rpc.Announcement) bool {
	// A suspension makes a new membership with no operator. Release 0.1.0 wrote history 0, even in a restore.
	founded := b.View.History != 0 && b.View.History.Floor() == 0 && c.view.History.Floor() == 0
	return (b.View.Version == 1 || founded) && c.cluster != 0 && b.Cluster != 0 && b.Cluster != c.cluster
}

func (s *server) leads() bool { return s != nil && s.announcement != nil && s.announcement.Leader }

// call makes a request of the leader. Every request is safe to make twice.
func (c *Client) call(ctx context.Context, kind rpc.Kind, payload []byte) ([]byte, error) {
	for {
		if reply, _, err := c.try(ctx, kind, payload); !errors.Is(err, rpc.ErrElsewhere) {
			return reply, err
		}
	}
}

// try makes a request once, and says whether it was sent. It returns ErrElsewhere when it is time to try again.
func (c *Client) try(ctx context.Context, kind rpc.Kind, payload []byte) (reply []byte, sent bool, err error) {
	if ctx.Err() != nil {
		return nil, false, c.gaveUp(ctx)
	}
	link, routed, changed := c.route(kind)
	if link != nil {
		reply, err = c.callMarked(ctx, link, changed, routed, payload)
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil && c.memory.refusing() {
			return nil, true, c.gaveUp(ctx)
		}
		if !errors.Is(err, rpc.ErrElsewhere) {
			return reply, true, err
		}
	}
	return nil, link != nil, cmp.Or(c.pause(ctx, changed), rpc.ErrElsewhere)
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
	if c.absences.held() {
		return fmt.Errorf("the ledger is back, but no other node has yet shown that it is not rolled back: %w", ctx.Err())
	}
	if c.mostAreSuperseded() {
		return fmt.Errorf("%w: %w", errSuperseded, ctx.Err())
	}
	if c.leader != nil || c.relay != nil {
		return fmt.Errorf("the ledger has not answered: %w", ctx.Err())
	}
	for addr, s := range c.servers {
		if s.refounded {
			return fmt.Errorf("%s has founded a new, empty ledger; restore a backup: %w", addr, ctx.Err())
		}
		if s.announcement != nil && len(s.announcement.Lacks) > 0 { // Its leader can give up before it has refused a request.
			return fmt.Errorf("%w: %w", errLacksCommitted, ctx.Err())
		}
		if err := s.link.Err(); errors.As(err, new(rpc.OtherVersionError)) {
			return fmt.Errorf("%w: %w", err, ctx.Err())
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
