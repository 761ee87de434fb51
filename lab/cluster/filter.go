package cluster

// Where the ledger's links pass no proxy, a cut is a packet filter on the TCP sockets of the nodes at both ends. The lab
// may set one since the nodes are its children, and it ends with them. New kernels also ask for CAP_NET_ADMIN.
// See journal/backends-side.md.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"regioncheck/lab/run/scenario"
)

// sweepEvery is how soon a new socket gets its filter, such as those of a node that starts during a cut. Until then the
// far end's filter keeps it from connecting, unless that too is new.
const sweepEvery = 50 * time.Millisecond

// DirectLedger takes the proxies from in front of the replicas, for hosts whose own links have the zones' delays. They
// stay if some node's links are to be slowed.
func (l Layout) DirectLedger() {
	if slices.ContainsFunc(l, func(n Node) bool { return n.Lagging }) {
		return
	}
	for i, n := range l {
		l[i].Proxied = n.Proxied && n.Role != scenario.Replica
	}
}

// direct reports whether one node calls the other with no proxy between them.
func direct(caller, node Node) bool {
	return caller.Role != scenario.Verifier && node.Role == scenario.Replica && !node.Proxied
}

// A filter keeps a node from hearing some addresses.
type filter struct {
	shunned []netip.Addr
	// done has the sockets that have it, by the names that /proc gives them.
	done map[string]bool
}

// filterCuts brings the filters up to date, and has them kept so while any is in force. It needs c.cutting.
func (c *Cluster) filterCuts() {
	inForce := false
	for _, m := range c.members {
		var shunned []netip.Addr
		for _, other := range c.config.Layout {
			if other.Host != m.Host && (direct(m.Node, other) || direct(other, m.Node)) && !c.cuts.open(other, m.Node) {
				shunned = append(shunned, c.addresses[other.Name])
			}
		}
		m.shun(shunned)
		inForce = inForce || shunned != nil
	}
	if inForce && !c.sweepDue {
		c.sweepDue = true
		time.AfterFunc(sweepEvery, func() {
			c.cutting.Lock()
			defer c.cutting.Unlock()
			c.sweepDue = false
			c.filterCuts()
		})
	}
}

// shun has the node drop all TCP from those addresses, and from no others.
func (m *member) shun(addresses []netip.Addr) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !slices.Equal(addresses, m.filter.shunned) {
		m.filter = filter{addresses, map[string]bool{}}
	} else if addresses == nil {
		return
	}
	if m.process == nil {
		return
	}
	for _, pid := range family(m.process.cmd.Process.Pid) {
		// An accepted socket inherits its listener's filter. The second pass finds those that came just before it had one.
		for range 2 {
			if err := m.filter.apply(pid); err != nil && !errors.Is(err, unix.ESRCH) && len(m.trouble) == 0 {
				m.trouble = append(m.trouble, fmt.Errorf("cannot cut the links of %s: %w", m.Name, err))
			}
		}
	}
}

func (f *filter) apply(pid int) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(process) }()
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	descriptors, _ := os.ReadDir(dir) // It may have ended.
	for _, d := range descriptors {
		name, _ := os.Readlink(dir + d.Name()) // It may have been closed.
		if !strings.HasPrefix(name, "socket:") || f.done[name] {
			continue
		}
		number, _ := strconv.Atoi(d.Name())
		fd, err := unix.PidfdGetfd(process, number, 0)
		if err == nil {
			err = errors.Join(f.attach(fd), unix.Close(fd))
		}
		if err != nil && !errors.Is(err, unix.EBADF) {
			return err
		}
		f.done[name] = true
	}
	return nil
}

// attach leaves alone what is no TCP socket.
func (f *filter) attach(fd int) error {
	if protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol != unix.IPPROTO_TCP {
		return nil
	}
	const sourceAddress = 1<<32 - 0x100000 + 12 // SKF_NET_OFF, and the field's place in an IPv4 header
	steps := []bpf.Instruction{bpf.LoadAbsolute{Off: sourceAddress, Size: 4}}
	for _, a := range f.shunned {
		steps = append(steps, bpf.JumpIf{Cond: bpf.JumpEqual, Val: binary.BigEndian.Uint32(a.AsSlice()), SkipFalse: 1}, bpf.RetConstant{Val: 0})
	}
	raw, err := bpf.Assemble(append(steps, bpf.RetConstant{Val: math.MaxUint32}))
	if err != nil {
		return err
	}
	program := make([]unix.SockFilter, len(raw))
	for i, step := range raw {
		program[i] = unix.SockFilter{Code: step.Op, Jt: step.Jt, Jf: step.Jf, K: step.K}
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
