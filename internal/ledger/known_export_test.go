//go:build known

package ledger

// TakeMemoryOf gives the client another's latest mark as its own.
func (c *Client) TakeMemoryOf(other *Client) { c.memory.note(other.memory.latest(), nil) }
