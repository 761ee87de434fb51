package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

const (
	// electionTimeout is how long forced replicas have to elect a leader.
	electionTimeout = 30 * time.Second
	// commitTimeout is how long a force then waits for the others to follow. One that has much to copy takes longer, and needs no help.
	commitTimeout = 5 * time.Second
)

var errNoCoordinator = errors.New("a replica runs release 0.7.0, whose force needs a coordinator of that release: start the replicas with this program")

// An UnheardError names the coordinators that may have returned verdicts which a force would set aside. Nothing was changed.
type UnheardError []string

func (e UnheardError) Error() string {
	return "the replicas have not heard the marks of " + strings.Join(e, ", ")
}

// ForceRecovery makes the stuck replicas take part without waiting for the peers that do not answer, and returns nil once they
// have a leader in a new history. What only those peers hold is lost, and what is not known to be committed is set aside. First
// each replica that answers is given the others' lists of erasures. It needs a replica's identity.
func (c *Client) ForceRecovery(ctx context.Context, stuck, withoutCoordinators []string) error {
	up, err := c.survivors(ctx, stuck)
	if err != nil {
		return err
	}
	order := entry.ForceOrder{WithoutCoordinators: withoutCoordinators}
	for _, m := range up {
		if err := c.spreadErasures(ctx, m.Name, up); err != nil {
			return fmt.Errorf("pass on the list of erasures of %s: %w", m.Name, err)
		}
		if m.Excluded {
			continue
		}
		if !takesOrders(m) {
			return fmt.Errorf("nothing was changed: %s runs an earlier release, whose force can lose verdicts: start it with this program", m.Name)
		}
		order.With = append(order.With, m.Name)
	}
	if order, err = c.prepareForce(ctx, order); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := c.pressForce(ctx, order); err != nil {
		return fmt.Errorf("the force did not finish, so see `regioncheck replica status`: %w", err)
	}
	return c.awaitFollowers(ctx, order)
}

// HearBackup has the replicas commit whatever the archive's backup confirms, so that a force does not set it aside. It returns
// what they found. It needs a replica's identity.
func (c *Client) HearBackup(ctx context.Context) (entry.BackupFinding, error) {
	status, err := c.AwaitStatus(ctx)
	if err != nil {
		return entry.BackupFinding{}, err
	}
	order := entry.ForceOrder{HearBackup: true, With: takingOrders(status)}
	reply, err := c.sendOrder(ctx, order)
	if err != nil && reply.Backup.Failure == "" {
		reply.Backup.Failure = err.Error()
	}
	return reply.Backup, nil
}

// ForceLosses are those that a force is known to cause, besides whatever the absent replicas hold.
type ForceLosses struct {
	// Overruled names the replicas that answer, and have applied entries that would be given up.
	Overruled []string
	// Lacked is a coordinator's mark that no replica of the force has, or is zero.
	Lacked entry.Mark
}

// ForeseeForce changes nothing. It needs a replica's identity.
func (c *Client) ForeseeForce(ctx context.Context) (losses ForceLosses, err error) {
	status, err := c.AwaitMarks(ctx)
	if err != nil {
		return losses, err
	}
	reply, _ := c.sendOrder(ctx, entry.ForceOrder{With: takingOrders(status)}) // A replica that refuses this refuses the force too, and says why.
	losses.Overruled = reply.Overruled
	var lacked []entry.Mark
	for _, m := range status.Members {
		if m.Up && m.Excluded {
			losses.Overruled = append(losses.Overruled, m.Name)
		} else if m.Up {
			lacked = append(lacked, m.Lacks)
		}
	}
	if len(lacked) > 0 && !slices.Contains(lacked, entry.Mark{}) {
		losses.Lacked = slices.MaxFunc(lacked, entry.Mark.Compare)
	}
	return losses, nil
}

// takingOrders names the replicas that can take part in a force.
func takingOrders(status Status) (names []string) {
	for _, m := range status.Members {
		if m.Up && !m.Excluded && takesOrders(m) {
			names = append(names, m.Name)
		}
	}
	return names
}

func takesOrders(m Member) bool { return m.Supports >= min(version.V3, version.Newest) }

// survivors returns the replicas that answer, which must include the named ones.
func (c *Client) survivors(ctx context.Context, names []string) ([]Member, error) {
	silent := func(m Member) bool { return !m.Up && slices.Contains(names, m.Name) }
	status, err := c.AwaitMarks(ctx)
	if err == nil && slices.ContainsFunc(status.Members, silent) {
		status, err = c.statusWithin(ctx, answerTimeout)
	}
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(status.Members, silent); i >= 0 { // It would serve without the others' erasures.
		return nil, fmt.Errorf("%s does not answer", status.Members[i].Name)
	}
	return slices.DeleteFunc(status.Members, func(m Member) bool { return !m.Up }), nil
}

// prepareForce completes an order that every replica would take. Coordinators that run get the time to tell their marks.
func (c *Client) prepareForce(ctx context.Context, order entry.ForceOrder) (entry.ForceOrder, error) {
	for began := time.Now(); ; {
		reply, err := c.sendOrder(ctx, order)
		switch {
		case err != nil:
			return order, err
		case reply.History == 0:
			return order, errors.New("no replica is waiting any more")
		case len(reply.Unheard) == 0 && !reply.NoCoordinator:
			order.Complete(reply)
			return order, nil
		case time.Since(began) <= marksTimeout:
		case len(reply.Unheard) > 0:
			return order, UnheardError(reply.Unheard)
		default:
			return order, errNoCoordinator
		}
		if err := sleep.For(ctx, tellEvery); err != nil {
			return order, err
		}
	}
}

// pressForce repeats an order until it has led to an election.
func (c *Client) pressForce(ctx context.Context, order entry.ForceOrder) error {
	for began := time.Now(); ; {
		reply, err := c.sendOrder(ctx, order)
		switch {
		case reply.Led:
			return nil
		case time.Since(began) < electionTimeout: // Some may have taken the order, so one refusal does not end it.
		case err != nil:
			return err
		case len(reply.Unheard) > 0:
			return fmt.Errorf("coordinator %s fell silent", strings.Join(reply.Unheard, " and "))
		case reply.NoCoordinator:
			return errNoCoordinator
		default:
			return errors.New("the replicas have elected no leader")
		}
		if stopped := sleep.For(ctx, tellEvery); stopped != nil {
			return errors.Join(err, stopped)
		}
	}
}

// sendOrder gives an order to all its replicas at once, and joins their replies.
func (c *Client) sendOrder(ctx context.Context, order entry.ForceOrder) (entry.ForceReply, error) {
	request, err := json.Marshal(order)
	if err != nil {
		return entry.ForceReply{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	replies, errs := make([]entry.ForceReply, len(order.With)), make([]error, len(order.With))
	var calls sync.WaitGroup
	for i, name := range order.With {
		calls.Go(func() {
			encoded, err := c.callOne(ctx, name, rpc.KindForce, request)
			if err == nil {
				err = json.Unmarshal(encoded, &replies[i])
			}
			if err != nil {
				errs[i] = fmt.Errorf("%s: %w", name, err)
			}
		})
	}
	calls.Wait()
	return entry.JoinForceReplies(replies), errors.Join(errs...)
}

// awaitFollowers gives the forced replicas the time to apply the new history. Until they have, a restart needs another force.
func (c *Client) awaitFollowers(ctx context.Context, order entry.ForceOrder) error {
	behind := func(m Member) bool {
		return slices.Contains(order.With, m.Name) && (m.History != order.History || m.Recovering)
	}
	for began := time.Now(); ; {
		status, err := c.Status(ctx)
		if err != nil || !slices.ContainsFunc(status.Members, behind) || time.Since(began) > commitTimeout {
			return err
		}
		if err := sleep.For(ctx, tellEvery); err != nil {
			return err
		}
	}
}
