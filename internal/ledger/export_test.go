package ledger

import "time"

// SubmitUntil is Submit for saves that have another life than SaveLife.
func (c *Client) SubmitUntil(proposals []Proposal, until time.Time, done func([]Result)) {
	c.submit(proposals, until, done)
}
