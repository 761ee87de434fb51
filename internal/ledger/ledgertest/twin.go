package ledgertest

import (
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Twin returns a stopped copy of a node's machine, with its name, its credentials and its disks as they now are.
// It has an address of its own, which no peer knows.
func (c *Cluster) Twin(of *Node) *Node {
	c.tb.Helper()
	twin := newNode(c.tb, c.Authority.Issue(of.identity.Role, of.Name), c.network.newDoor(c.tb, 100+len(c.Nodes)))
	twin.founders, twin.founder, twin.Disk = of.founders, of.founder, of.Snapshot(100)
	twin.Credentials = of.Credentials.CrashClone(vfs.CrashCloneCfg{})
	return twin
}

// GiveAddress makes the node's address lead the given peers to another copy of it, and ends the node's connections.
func (n *Node) GiveAddress(twin *Node, from ...*Node) {
	n.door.network.change(func() {
		for _, source := range from {
			n.door.network.diverted[[2]netip.Addr{source.door.ip, n.door.ip}] = twin.door
		}
	})
	n.door.network.drop(n.door)
}

// ShowClients is GiveAddress for every client.
func (n *Node) ShowClients(twin *Node) {
	clients := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	n.door.network.change(func() { n.door.network.diverted[[2]netip.Addr{clients, n.door.ip}] = twin.door })
	n.door.network.drop(n.door)
}

// Part holds back, or lets go, all traffic between two nodes.
func (n *Node) Part(other *Node, parted bool) {
	n.door.network.change(func() {
		n.door.network.parted[[2]netip.Addr{n.door.ip, other.door.ip}] = parted
		n.door.network.parted[[2]netip.Addr{other.door.ip, n.door.ip}] = parted
	})
}
