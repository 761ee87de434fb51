package cluster

// CredentialsDir returns a node's credentials folder, if it runs on this machine.
func (c *Cluster) CredentialsDir(node string) (dir string, here bool) {
	m := c.member(node)
	if m == nil {
		return "", false
	}
	return m.credentialsDir(), true
}
