package ledger

import (
	"context"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// SubmitUntil is Submit for saves that have another life than SaveLife.
func (c *Client) SubmitUntil(proposals []Proposal, until time.Time, done func([]Result)) {
	c.submit(proposals, until, nil, whenAllEnd(done))
}

// TellMarksOf gives a replica another client's marks, as that would while there is no leader, and waits until it has them.
func (c *Client) TellMarksOf(ctx context.Context, other *Client, name string) error {
	own, others := other.memory.all()
	_, err := c.callOne(ctx, name, rpc.KindMarks, entry.AppendMarks(entry.AppendMarks(nil, own), others))
	return err
}

// AwaitUnbrokenTime is what a client asks of the ledger while no witness answers, here with no reading to count on from.
func (c *Client) AwaitUnbrokenTime(ctx context.Context) bool {
	return c.awaitUnbrokenTime(ctx, leaderTime{heardAt: time.Now()})
}
