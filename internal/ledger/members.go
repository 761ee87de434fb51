package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// statusTimeout is how long a replica has to say how it is.
const statusTimeout = 500 * time.Millisecond

// Status asks each replica how it is. It works without a leader.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return c.statusWithin(ctx, statusTimeout)
}

// ErrOnlySpares means that no replica which answers knows the members.
var ErrOnlySpares = errors.New("only a spare answers, which is no member of the ledger yet")

// statusWithin takes no spare's guess for the members. It gives those the time of a busy machine instead.
func (c *Client) statusWithin(ctx context.Context, timeout time.Duration) (Status, error) {
	var onlySpares bool
	for began := time.Now(); time.Since(began) <= answerTimeout || !onlySpares; {
		replicas, guessed, err := c.replicas(ctx, timeout)
		if err != nil && onlySpares {
			break
		} else if err != nil {
			return Status{}, err
		}
		status := c.askAll(ctx, replicas, timeout)
		switch {
		case !guessed:
			return status, nil
		case c.knowsMembers():
			onlySpares = false
		case slices.ContainsFunc(status.Members, func(m Member) bool { return !m.StandsBy && (m.Up || c.Reaches(m.Name)) }):
			return status, nil // Founders, or replicas that have lost their data, know no better.
		case c.pause(ctx, nil) != nil:
			return Status{}, ErrOnlySpares
		default:
			onlySpares = true
		}
	}
	return Status{}, ErrOnlySpares
}

func (c *Client) knowsMembers() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.view.Version > 0
}

func (c *Client) askAll(ctx context.Context, replicas []entry.Replica, timeout time.Duration) Status {
	members := make([]Member, len(replicas))
	var asking sync.WaitGroup
	for i, replica := range replicas {
		asking.Go(func() {
			m := &members[i]
			reply, err := c.askStatus(ctx, replica.Name, timeout)
			// One stall, at either end, must not pass for a failure: a replica that is down may be removed without waiting.
			if errors.Is(err, context.DeadlineExceeded) && c.linkTo(replica.Name) != nil {
				reply, err = c.askStatus(ctx, replica.Name, statusTimeout)
			}
			m.Up = err == nil && json.Unmarshal(reply, m) == nil
			// A vote is of no use until its holder knows of it.
			m.Name, m.Addr, m.Learner = replica.Name, replica.Addr, replica.Learner || m.Learner
			m.Suspended = replica.Suspended
		})
	}
	asking.Wait()
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	var front uint64
	var leaders, behind []string
	for _, m := range members {
		if m.Leads {
			leaders, behind = append(leaders, m.Name), append(behind, m.Behind...)
		}
		if !m.Excluded {
			front = max(front, m.Applied)
		}
	}
	status := Status{Members: members}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range members {
		m := &members[i]
		if m.Up {
			m.Lag = front - min(m.Applied, front)
		}
		switch chosen := c.leader != nil && c.leader.name == m.Name; {
		case m.Up && chosen:
			status.Leader = m.Name
		case m.Leads && len(leaders) > 1:
			m.Problem = fmt.Sprintf("%s each claim to lead; if that lasts, stop this one and keep its data folder", strings.Join(leaders, " and "))
		case m.Up && m.Suspended && m.Problem == "" && len(m.Waiting) == 0:
			m.Problem = entry.SuspendedProblem
		case m.Up && !m.Recovering && !m.Learner && m.Problem == "" && len(leaders) == 1 && slices.Contains(behind, m.Name):
			m.Problem = fmt.Sprintf("cut off from the leader %s, or not keeping up with it", leaders[0])
		}
		if slices.Contains(Twins(status), m.Name) {
			m.Problem = "runs twice: find the copy and stop it"
		}
	}
	return status
}

func (c *Client) askStatus(ctx context.Context, name string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.callOne(ctx, name, rpc.KindStatus, nil)
}

// replicas returns the membership, once any replica has told it, and any other replica that says that it leads.
// A spare or an empty replica can only guess at the membership, so the others get that long to tell it.
func (c *Client) replicas(ctx context.Context, patience time.Duration) (_ []entry.Replica, guessed bool, _ error) {
	for began := time.Now(); ; {
		c.mu.Lock()
		var mayBeTold bool
		guessed = c.view.Version == 0
		replicas := slices.Clone(c.view.Replicas)
		for addr, s := range c.servers {
			if guessed && s.announcement == nil {
				mayBeTold = time.Since(began) < patience
			}
			if s.leads() && !slices.ContainsFunc(replicas, func(replica entry.Replica) bool { return replica.Name == s.name }) {
				replicas = append(replicas, entry.Replica{Name: s.name, Addr: addr})
			}
		}
		c.mu.Unlock()
		if len(replicas) > 0 && !mayBeTold {
			return replicas, guessed, nil
		}
		if err := c.pause(ctx, nil); err != nil {
			return nil, false, err
		}
	}
}

// callOne makes a request of the named replica, leader or not.
func (c *Client) callOne(ctx context.Context, name string, kind rpc.Kind, payload []byte) ([]byte, error) {
	for {
		if link := c.linkTo(name); link != nil {
			if reply, err := link.Call(ctx, nil, kind, payload); !errors.Is(err, rpc.ErrElsewhere) {
				return reply, err
			}
		}
		if err := c.pause(ctx, nil); err != nil {
			return nil, fmt.Errorf("replica %s: %w", name, err)
		}
	}
}

// StoresNothing reports whether the named spare answers that it has no copy of the ledger.
func (c *Client) StoresNothing(ctx context.Context, spare string) bool {
	var m Member
	reply, err := c.askStatus(ctx, spare, 2*statusTimeout)
	if err != nil || json.Unmarshal(reply, &m) != nil {
		return false
	}
	// One that has yet to open its data folder says that as its problem.
	return m.Emptied || m.StandsBy && m.Applied == 0 && m.Problem == ""
}

// Reaches reports whether the client has a link to the named replica.
func (c *Client) Reaches(name string) bool { return c.linkTo(name) != nil }

func (c *Client) linkTo(name string) *rpc.Link {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.servers {
		if s.name == name && s.announcement != nil {
			return s.link
		}
	}
	return nil
}

// AddMember adds a replica, or changes its address. A new one copies the
// ledger as a learner, and is given its vote once it has caught up.
func (c *Client) AddMember(ctx context.Context, name, addr string) error {
	return c.changeMembership(ctx, rpc.KindAddMember, append(codec.AppendBytes(nil, name), addr...))
}

// RemoveMember takes a replica out of the membership. It refuses if a majority of the
// remaining voters is not up and caught up.
func (c *Client) RemoveMember(ctx context.Context, name string) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	var voters, healthy int
	for _, m := range status.Members {
		if m.Name != name && !m.Learner {
			voters++
			if m.Up && !m.Recovering && m.Problem == "" {
				healthy++
			}
		}
	}
	switch {
	case !slices.ContainsFunc(status.Members, func(m Member) bool { return m.Name == name }):
		return fmt.Errorf("%w: no replica is named %q", ErrInvalid, name)
	case healthy <= voters/2:
		return fmt.Errorf("%w: without %s only %d of %d voters would be working", ErrInvalid, name, healthy, voters)
	}
	return c.changeMembership(ctx, rpc.KindRemoveMember, []byte(name))
}

// changeMembership takes the membership from the reply, so that Status shows the change at once.
func (c *Client) changeMembership(ctx context.Context, kind rpc.Kind, request []byte) error {
	reply, err := c.call(ctx, kind, request)
	if err != nil {
		return err
	}
	r := codec.NewReader(reply)
	membership := entry.ReadMembership(&r)
	if err := r.Close(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.servers != nil && membership.Version > c.view.Version {
		c.view.Membership = membership
		c.connect()
	}
	return nil
}

// Prefer has the named replica lead whenever it is fit to. With no name, the lead goes where saves
// are quickest. It needs a replica's identity.
func (c *Client) Prefer(ctx context.Context, name string) error {
	var id entry.TxnID
	rand.Read(id[:])
	_, err := c.call(ctx, rpc.KindPrefer, append(id[:], name...))
	return err
}

// Entries returns applied entries of the named replica's log, from an index on.
// It needs a replica's identity.
func (c *Client) Entries(ctx context.Context, name string, from uint64) (rpc.Entries, error) {
	reply, err := c.callOne(ctx, name, rpc.KindEntries, rpc.EncodeNumber(from))
	if err != nil {
		return rpc.Entries{}, err
	}
	return rpc.DecodeEntries(reply)
}

// EntriesAfter returns entries that follow the given one in the named replica's log, committed or
// not. It needs a replica's identity.
func (c *Client) EntriesAfter(ctx context.Context, name string, after entry.Position) (rpc.Entries, error) {
	reply, err := c.callOne(ctx, name, rpc.KindEntriesAfter, rpc.EncodePosition(after))
	if err != nil {
		return rpc.Entries{}, err
	}
	return rpc.DecodeEntries(reply)
}

// Chunk returns part of the named replica's snapshot, or of one of its packs. It needs a replica's identity.
func (c *Client) Chunk(ctx context.Context, name, file string, offset uint64) ([]byte, error) {
	return c.callOne(ctx, name, rpc.KindChunk, rpc.EncodeChunk(file, offset))
}

// PastReturned returns an index of the log that is past every verdict returned
// before the call. It needs a replica's identity.
func (c *Client) PastReturned(ctx context.Context) (uint64, error) { return c.applied(ctx, nil) }

// Applied returns how far the leader's log goes, even if the archive shows that it lacks verdicts. It needs a replica's identity.
func (c *Client) Applied(ctx context.Context) (uint64, error) { return c.applied(ctx, []byte{1}) }

func (c *Client) applied(ctx context.Context, request []byte) (uint64, error) {
	reply, err := c.call(ctx, rpc.KindApplied, request)
	if err != nil {
		return 0, err
	}
	return rpc.DecodeNumber(reply)
}
