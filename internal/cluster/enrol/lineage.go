package enrol

import "slices"

// A node holds one certificate at a time, and earns each with the one before. Any certificate in its entry that neither
// led to the one that it shows nor came from that is another machine's: a copy of its credentials has renewed them, or a
// thief has written into the catalog. Revoking those at each check-in lets only one machine follow a rotation of the
// authority. If that is the thief's, the node itself is locked out, and its operator sees so.

// offLine returns a test for the node's certificates that are not in one line with the one that it shows.
func (n *Node) offLine(shown string) func(Certificate) bool {
	return func(c Certificate) bool {
		return !n.descends(c.Fingerprint, shown) && !n.descends(shown, c.Fingerprint)
	}
}

// descends reports whether a certificate is the ancestor, or was earned with it in any number of steps.
func (n *Node) descends(fingerprint, ancestor string) bool {
	for range n.Certificates { // A forged entry may hold a circle.
		if fingerprint == ancestor {
			return true
		}
		fingerprint = n.parent(fingerprint)
	}
	return false
}

// parent returns the certificate with which one was earned, if any. Those that do not say are taken to follow each other.
func (n *Node) parent(fingerprint string) string {
	i := n.find(fingerprint)
	if i < 0 {
		return ""
	} else if from := n.Certificates[i].From; from != "" {
		return from
	}
	for _, earlier := range slices.Backward(n.Certificates[:i]) {
		if earlier.From == "" {
			return earlier.Fingerprint
		}
	}
	return ""
}

// find returns a certificate's place in Certificates, or -1.
func (n *Node) find(fingerprint string) int {
	return slices.IndexFunc(n.Certificates, func(c Certificate) bool { return c.Fingerprint == fingerprint })
}
