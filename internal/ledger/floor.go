package ledger

// Floor is below every revision of the catalog since the last restore or force, and above every earlier one.
// It is at least that of the ledger which gave the last answer.
func (c *Client) Floor() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	floor := c.view.History.Floor()
	for _, s := range c.servers {
		if s.announcement != nil && !s.announcement.Excluded {
			floor = max(floor, s.announcement.View.History.Floor())
		}
	}
	return floor
}
