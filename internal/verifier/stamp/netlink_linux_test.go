package stamp

import (
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func netlinkMessage(kind, flags uint16, value int32) []byte {
	message, _ := binary.Append(nil, binary.NativeEndian, unix.NlMsghdr{Len: unix.SizeofNlMsghdr + 4, Type: kind, Flags: flags})
	return binary.NativeEndian.AppendUint32(message, uint32(value))
}

func TestAPartOfADumpIsNotTakenForTheWhole(t *testing.T) {
	entry, done := netlinkMessage(unix.RTM_NEWQDISC, 0, 7), netlinkMessage(unix.NLMSG_DONE, 0, 0)
	for name, c := range map[string]struct {
		messages [][]byte
		want     error
	}{
		"whole":                  {[][]byte{entry, done}, nil},
		"refused":                {[][]byte{netlinkMessage(unix.NLMSG_ERROR, 0, -int32(unix.EPERM))}, unix.EPERM},
		"failed":                 {[][]byte{entry, netlinkMessage(unix.NLMSG_DONE, 0, -int32(unix.EMSGSIZE))}, unix.EMSGSIZE},
		"interrupted":            {[][]byte{netlinkMessage(unix.RTM_NEWQDISC, unix.NLM_F_DUMP_INTR, 7), done}, errDumpInterrupted},
		"interrupted at its end": {[][]byte{entry, netlinkMessage(unix.NLMSG_DONE, unix.NLM_F_DUMP_INTR, 0)}, errDumpInterrupted},
		"never ended":            {[][]byte{entry}, io.EOF},
	} {
		entries, err := readDump(func(buffer []byte) (int, error) {
			if len(c.messages) == 0 {
				return 0, io.EOF
			}
			n := copy(buffer, c.messages[0])
			c.messages = c.messages[1:]
			return n, nil
		})
		require.ErrorIs(t, err, c.want, name)
		if err == nil {
			require.Equal(t, [][]byte{entry[unix.SizeofNlMsghdr:]}, entries)
		}
	}
}

func TestTheKernelsInterfacesAreDumped(t *testing.T) {
	interfaces, err := dumpInterfaces()
	require.NoError(t, err)
	loopback, err := net.InterfaceByIndex(loopbackIndex)
	require.NoError(t, err)
	require.Contains(t, string(interfaces[loopbackIndex]), loopback.Name)
}
