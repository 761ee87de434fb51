package stamp

import (
	"bytes"
	"encoding/binary"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// hiddenPaths reports whether packets may be joined, unpacked or redirected after they are stamped, with no interface to show
// it: by tc filters, which include most eBPF programs, or by IPv6 segment routing. Either can hand a packet to any interface.
func hiddenPaths() (bool, error) {
	if on, _ := os.ReadFile("/proc/sys/net/ipv6/conf/all/seg6_enabled"); len(on) > 0 && !bytes.Equal(on, []byte("0\n")) {
		return true, nil
	}
	return hasIngressQdisc()
}

// hasIngressQdisc reports whether any interface has the queueing discipline that holds filters for arriving packets.
func hasIngressQdisc() (bool, error) {
	// These are the size of a struct tcmsg, the place of its parent, and the parent of both "ingress" and "clsact".
	const tcmsg, parentAt, ingressParent = 20, 12, 0xfffffff1
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	header := unix.NlMsghdr{Len: unix.SizeofNlMsghdr + tcmsg, Type: unix.RTM_GETQDISC, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	request, _ := binary.Append(nil, binary.NativeEndian, header) // syscall.NetlinkRIB's is too short for this dump
	if _, err := unix.Write(fd, append(request, make([]byte, tcmsg)...)); err != nil {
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
			case m.Header.Type == unix.NLMSG_ERROR: // A kernel without tc does not know the request.
				return len(m.Data) < 4 || int32(binary.NativeEndian.Uint32(m.Data)) != -int32(unix.EOPNOTSUPP), nil
			case len(m.Data) >= tcmsg && binary.NativeEndian.Uint32(m.Data[parentAt:]) == ingressParent:
				return true, nil
			}
		}
	}
}
