package stamp

// A joiner is something that can put packets together after they are stamped, and that the kernel shows only to a
// privileged process. A verifier faces strangers and should have no privileges, so another process runs InspectHost for it.

import (
	"errors"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// InspectHost returns the name of a joiner, if it finds one, and leaves word for the host's verifiers.
func InspectHost() (string, error) { return inspect(findJoiner) }

func inspect(find func() (string, error)) (string, error) {
	began, clockErr := currentMoment()
	found, err := find()
	if found != "" {
		return found, hostNotes.warn(found)
	}
	if err := errors.Join(err, clockErr); err != nil {
		return "", errors.Join(err, hostNotes.warn("unknown"))
	}
	return "", hostNotes.noteClean(began)
}

func findJoiner() (name string, failures error) {
	for name, isPresent := range map[string]func() (bool, error){"an eBPF program on tcx": hasTCX, "IPsec": hasIPsec, "nfqueue": hasNFQueue} {
		present, err := isPresent()
		if present {
			return name, nil
		}
		failures = errors.Join(failures, err)
	}
	return "", failures
}

func hasTCX() (bool, error) {
	interfaces, err := dumpInterfaces()
	if err != nil {
		return false, err
	}
	for index := range interfaces {
		query := struct { // The kernel writes up to the end of its union bpf_attr's query.
			index, hook uint32
			_           [4]uint32
			programs    uint32
			_           [9]uint32
		}{index: uint32(index), hook: unix.BPF_TCX_INGRESS}
		switch _, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_QUERY, uintptr(unsafe.Pointer(&query)), unsafe.Sizeof(query)); {
		case errno == unix.EINVAL, errno == unix.ENOSYS, errno == unix.ENODEV: // The kernel has no tcx, or the interface has gone.
		case errno != 0:
			return false, os.NewSyscallError("bpf", errno)
		case query.programs > 0:
			return true, nil
		}
	}
	return false, nil
}

func hasIPsec() (bool, error) {
	const getAssociations, getPolicies = 0x12, 0x15
	for _, kind := range []uint16{getAssociations, getPolicies} {
		entries, err := dump(unix.NETLINK_XFRM, kind, 0)
		if errors.Is(err, unix.EPROTONOSUPPORT) {
			return false, nil
		}
		if len(entries) > 0 || err != nil {
			return len(entries) > 0, err
		}
	}
	return false, nil
}

func hasNFQueue() (bool, error) {
	queues, err := os.ReadFile("/proc/net/netfilter/nfnetlink_queue")
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return len(queues) > 0, err
}
