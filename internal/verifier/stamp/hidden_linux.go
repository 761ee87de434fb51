package stamp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// hiddenPaths reports whether packets may be joined, unpacked or redirected after they are stamped, with no interface to show
// it: by tc filters, which include most eBPF programs, or by a joiner. Each can hand a packet to any interface.
func hiddenPaths() (bool, error) {
	if found, _ := findJoiner(); found != "" { // Without privileges it finds none.
		return true, nil
	}
	return hasIngressQdisc()
}

// unannouncedPaths is hiddenPaths for those that must be polled: IPv6 segment routing, and a joiner that InspectHost has found.
func unannouncedPaths() bool {
	if on, _ := os.ReadFile("/proc/sys/net/ipv6/conf/all/seg6_enabled"); len(on) > 0 && !bytes.Equal(on, []byte("0\n")) {
		return true
	}
	_, err := os.Stat(joinerNote)
	return err == nil
}

// hasIngressQdisc reports whether any interface has the queueing discipline that holds filters for arriving packets.
func hasIngressQdisc() (bool, error) {
	// These are the size of a struct tcmsg, the place of its parent, and the parent of both "ingress" and "clsact".
	const tcmsg, parentAt, ingressParent = 20, 12, 0xfffffff1
	found, err := dumpHas(unix.NETLINK_ROUTE, unix.RTM_GETQDISC, tcmsg, func(qdisc []byte) bool {
		return len(qdisc) >= tcmsg && binary.NativeEndian.Uint32(qdisc[parentAt:]) == ingressParent
	})
	if errors.Is(err, errDumpRefused) {
		return !errors.Is(err, unix.EOPNOTSUPP), nil // A kernel without tc does not know the request.
	}
	return found, err
}

var errDumpRefused = errors.New("the kernel refused a netlink dump")

// dumpHas asks for a netlink dump, with a body of so many zeros, and reports whether any of its entries matches.
func dumpHas(protocol int, kind uint16, body uint32, matches func(entry []byte) bool) (bool, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, protocol)
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	header := unix.NlMsghdr{Len: unix.SizeofNlMsghdr + body, Type: kind, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	request, _ := binary.Append(nil, binary.NativeEndian, header) // syscall.NetlinkRIB's is too short for this dump
	if _, err := unix.Write(fd, append(request, make([]byte, body)...)); err != nil {
		return false, err
	}
	for buffer := make([]byte, 64<<10); ; {
		n, err := unix.Read(fd, buffer)
		if err != nil {
			return false, err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:n])
		if err != nil {
			return false, err
		}
		for _, m := range messages {
			switch {
			case m.Header.Type == unix.NLMSG_DONE:
				return false, nil
			case m.Header.Type == unix.NLMSG_ERROR && len(m.Data) >= 4:
				return false, fmt.Errorf("%w: %w", errDumpRefused, unix.Errno(-binary.NativeEndian.Uint32(m.Data)))
			case m.Header.Type == unix.NLMSG_ERROR:
				return false, errDumpRefused
			case matches(m.Data):
				return true, nil
			}
		}
	}
}
