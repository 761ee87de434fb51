package stamp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ingress knows which network interfaces give packets a stamp of their own.
//
// A tunnel does not: what it unpacks keeps the outer packet's stamp, and the kernel may then merge it with later packets,
// or may have put the outer packet together from fragments. Nothing tells a socket of either. So only the kinds of
// interface that are known to be safe count. journal/stamps.md goes through the kernel's source for each.
type ingress struct {
	// changes is a netlink socket that is told of every change to an interface or its filters. It is in blocking mode, so
	// that Go's poller leaves it alone.
	changes *os.File
	raw     syscall.RawConn
	direct  map[int32]bool // by index, or nil if they must be listed again
	discard func(fd uintptr)

	host Host
	// unannounced says that the host was in doubt when it was last polled.
	unannounced bool
	polled      time.Time
}

// pollEvery is how often a verifier that gets packets looks for what the kernel does not announce.
const pollEvery = 250 * time.Millisecond

func newIngress(host Host) (*ingress, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("watch the network interfaces: %w", err)
	}
	g := &ingress{changes: os.NewFile(uintptr(fd), "netlink"), host: host, unannounced: host.Doubt() != nil}
	g.raw, _ = g.changes.SyscallConn() // fails only on a nil file
	g.discard = g.discardChanges
	if err = unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_LINK | unix.RTMGRP_TC}); err == nil {
		err = control(g.raw, g.list)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("list the network interfaces: %w", err), g.close())
	}
	return g, nil
}

func (g *ingress) close() error { return g.changes.Close() }

// refresh reports whether the interfaces have changed since its last call. If they cannot be listed, none is direct
// until they can.
func (g *ingress) refresh() (changed bool) {
	_ = g.raw.Control(g.discard) // fails only once closed
	if time.Since(g.polled) >= pollEvery {
		g.poll()
	}
	if changed = g.direct == nil; changed {
		_ = control(g.raw, g.list)
	}
	return changed
}

func (g *ingress) poll() {
	g.polled = time.Now()
	if now := g.host.Doubt() != nil; now != g.unannounced {
		g.unannounced, g.direct = now, nil
	}
}

func (g *ingress) discardChanges(fd uintptr) {
	for {
		// Reading no bytes discards a message. ENOBUFS says that some were lost.
		if _, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, 0, 0, unix.MSG_DONTWAIT, 0, 0); errno != 0 && errno != unix.ENOBUFS {
			return
		}
		g.direct = nil
	}
}

func (g *ingress) list(socket int) error {
	interfaces, err := dumpInterfaces()
	if err != nil {
		return err
	}
	all := links{}
	for index, attributes := range interfaces {
		all[index] = parseLink(socket, attributes)
	}
	hidden, err := hiddenPaths()
	if err != nil {
		return err
	}
	g.direct = make(map[int32]bool, len(all))
	for index := range all {
		g.direct[index] = all.direct(index) && (!hidden && !g.unannounced || index == loopbackIndex)
	}
	return nil
}

func parseLink(socket int, message []byte) (l link) {
	var name string
	for kind, value := range attributes(message) {
		switch kind {
		case unix.IFLA_IFNAME:
			name = unix.ByteSliceToString(value)
		case unix.IFLA_LINK:
			l.lower = int32(binary.NativeEndian.Uint32(value))
		case unix.IFLA_MASTER:
			l.master = int32(binary.NativeEndian.Uint32(value))
		case unix.IFLA_LINK_NETNSID:
			l.lowerElsewhere = true
		case unix.IFLA_LINKINFO:
			for kind, value := range attributes(value) {
				if kind == unix.IFLA_INFO_KIND {
					l.kind = unix.ByteSliceToString(value)
				}
			}
		}
	}
	// Network cards have no kind. Neither have a few tunnels, such as L2TP's, but those name no driver.
	if l.kind == "" {
		if _, err := unix.IoctlGetEthtoolDrvinfo(socket, name); err == nil {
			l.kind = card
		}
	}
	return l
}

// attributes yields the type and value of each netlink attribute.
func attributes(b []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(b) >= unix.SizeofRtAttr {
			size, kind := int(binary.NativeEndian.Uint16(b)), binary.NativeEndian.Uint16(b[2:])&^unix.NLA_F_NESTED
			if size < unix.SizeofRtAttr || size > len(b) || !yield(kind, b[unix.SizeofRtAttr:size]) {
				return
			}
			b = b[min(len(b), (size+3)&^3):]
		}
	}
}

const (
	// card stands for the kind of a real or emulated network card.
	card = "(card)"
	// loopbackIndex is the same in every network namespace.
	loopbackIndex = 1
)

// link is a network interface.
type link struct {
	kind           string
	lower, master  int32
	lowerElsewhere bool // its peer, or the interface under it, is in another network namespace
}

// links are interfaces by their index.
type links map[int32]link

// direct reports whether the interface's packets are stamped after everything that joins them, apart from the IP
// reassembly that a socket is told of. The kernel allows no cycle of interfaces.
func (all links) direct(index int32) bool {
	switch l := all[index]; {
	case index == loopbackIndex, slices.Contains([]string{card, "tun", "wireguard"}, l.kind):
		return true
	case l.kind == "veth":
		return l.lowerElsewhere // a packet loses its stamp as it changes namespaces
	case l.kind == "vlan", l.kind == "macvlan":
		return !l.lowerElsewhere && all.direct(l.lower)
	case l.kind == "bond", l.kind == "team":
		for member, m := range all {
			if m.master == index && !all.direct(member) {
				return false
			}
		}
		return true
	}
	return false
}
