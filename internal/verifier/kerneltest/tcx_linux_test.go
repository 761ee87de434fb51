package kerneltest

import (
	"fmt"
	"net"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// attachWithoutQdisc runs an eBPF program, which passes everything on, for each packet that arrives on the interface.
func attachWithoutQdisc(t *testing.T, name string) {
	t.Helper()
	device, err := net.InterfaceByName(name)
	require.NoError(t, err)
	code, licence := []byte{0xb7, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x95, 0, 0, 0, 0, 0, 0, 0}, []byte{0} // return TCX_NEXT
	load := struct {
		kind, count   uint32
		code, licence *byte
	}{unix.BPF_PROG_TYPE_SCHED_CLS, 2, &code[0], &licence[0]}
	program, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_LOAD, uintptr(unsafe.Pointer(&load)), unsafe.Sizeof(load))
	runtime.KeepAlive(load)
	if attach := [3]uint32{uint32(device.Index), uint32(program), unix.BPF_TCX_INGRESS}; errno == 0 {
		_, _, errno = unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_ATTACH, uintptr(unsafe.Pointer(&attach)), unsafe.Sizeof(attach))
	}
	if errno != 0 {
		fmt.Println("This kernel attaches no such program, so none can time a trip too short:", errno)
		t.SkipNow()
	}
}
