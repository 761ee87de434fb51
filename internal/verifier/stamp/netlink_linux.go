package stamp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// dumpTries is how often a dump is asked for while changes keep interrupting it.
const dumpTries = 5

var (
	errDumpRefused     = errors.New("the kernel refused a netlink dump")
	errDumpFailed      = errors.New("a netlink dump failed part way")
	errDumpInterrupted = errors.New("a change interrupted a netlink dump")
)

// dump asks for a netlink dump, with a body of so many zeros, and returns all of its entries or an error.
// syscall.NetlinkRIB would return a part of a dump as if it were whole.
func dump(protocol int, kind uint16, body uint32) (entries [][]byte, err error) {
	for range dumpTries {
		if entries, err = dumpOnce(protocol, kind, body); !errors.Is(err, errDumpInterrupted) {
			break
		}
	}
	return entries, err
}

func dumpOnce(protocol int, kind uint16, body uint32) ([][]byte, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, protocol)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	header := unix.NlMsghdr{Len: unix.SizeofNlMsghdr + body, Type: kind, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	request, _ := binary.Append(nil, binary.NativeEndian, header)
	if _, err := unix.Write(fd, append(request, make([]byte, body)...)); err != nil {
		return nil, err
	}
	return readDump(func(buffer []byte) (int, error) { return unix.Read(fd, buffer) })
}

// readDump follows the kernel's Documentation/userspace-api/netlink/intro.rst. The message that ends a dump has an error
// code too. Any message, that one included, may be flagged to say that entries can be missing.
func readDump(read func([]byte) (int, error)) (entries [][]byte, _ error) {
	for buffer := make([]byte, 64<<10); ; {
		n, err := read(buffer)
		if err != nil {
			return nil, err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:n])
		if err != nil {
			return nil, err
		}
		for _, m := range messages {
			switch {
			case m.Header.Flags&unix.NLM_F_DUMP_INTR != 0:
				return nil, errDumpInterrupted
			case m.Header.Type == unix.NLMSG_ERROR:
				return nil, fmt.Errorf("%w: %w", errDumpRefused, errorCode(m.Data))
			case m.Header.Type == unix.NLMSG_DONE && errorCode(m.Data) != 0:
				return nil, fmt.Errorf("%w: %w", errDumpFailed, errorCode(m.Data))
			case m.Header.Type == unix.NLMSG_DONE:
				return entries, nil
			}
			entries = append(entries, bytes.Clone(m.Data))
		}
	}
}

// errorCode reads the negative number with which NLMSG_ERROR and NLMSG_DONE begin.
func errorCode(data []byte) unix.Errno {
	if len(data) < 4 {
		return unix.EBADMSG
	}
	return unix.Errno(-binary.NativeEndian.Uint32(data))
}

// dumpInterfaces returns the attributes of each network interface, by its index.
func dumpInterfaces() (map[int32][]byte, error) {
	const indexAt = 4 // in a struct ifinfomsg
	entries, err := dump(unix.NETLINK_ROUTE, unix.RTM_GETLINK, unix.SizeofIfInfomsg)
	if err != nil {
		return nil, err
	}
	interfaces := make(map[int32][]byte, len(entries))
	for _, entry := range entries {
		if len(entry) < unix.SizeofIfInfomsg {
			return nil, errDumpFailed
		}
		interfaces[int32(binary.NativeEndian.Uint32(entry[indexAt:]))] = entry[unix.SizeofIfInfomsg:]
	}
	return interfaces, nil
}
