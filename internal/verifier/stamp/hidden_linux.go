package stamp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// hiddenPaths reports whether packets may be joined, unpacked or redirected after they are stamped, with no interface to show
// it: by tc filters, which include most eBPF programs, or by a joiner. Each can hand a packet to any interface.
func hiddenPaths() (bool, error) {
	if found, _ := findJoiner(); found != "" { // Without privileges it finds none. Only Host.Doubt rules them out.
		return true, nil
	}
	return hasIngressQdisc()
}

// Doubt returns nil only if the paths that the kernel does not announce are ruled out: IPv6 segment routing, and joiners.
// It must be polled.
func (h Host) Doubt() error {
	switch on, err := os.ReadFile("/proc/sys/net/ipv6/conf/all/seg6_enabled"); {
	case errors.Is(err, fs.ErrNotExist): // The kernel has no IPv6.
	case err != nil:
		return err
	case !bytes.Equal(on, []byte("0\n")):
		return errors.New("IPv6 segment routing is on")
	}
	if hostNotes.warns() {
		return errors.New("`regioncheck inspect-host` has found IPsec, nfqueue or an eBPF program on tcx, or could not look for them")
	}
	if h.Vouched {
		return nil
	}
	return hostNotes.checkClean()
}

// hasIngressQdisc reports whether any interface has the queueing discipline that holds filters for arriving packets.
func hasIngressQdisc() (bool, error) {
	// These are the size of a struct tcmsg, the place of its parent, and the parent of both "ingress" and "clsact".
	const tcmsg, parentAt, ingressParent = 20, 12, 0xfffffff1
	qdiscs, err := dump(unix.NETLINK_ROUTE, unix.RTM_GETQDISC, tcmsg)
	if errors.Is(err, errDumpRefused) {
		return !errors.Is(err, unix.EOPNOTSUPP), nil // A kernel without tc does not know the request.
	}
	return slices.ContainsFunc(qdiscs, func(qdisc []byte) bool {
		return len(qdisc) >= tcmsg && binary.NativeEndian.Uint32(qdisc[parentAt:]) == ingressParent
	}), err
}
