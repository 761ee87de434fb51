package load

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyWritesThatFollowAnotherWaitAndShareAPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		conn, began, packet := joinWrites(near), time.Now(), make([]byte, 8)
		defer time.Sleep(joinGap)
		defer conn.end()
		expect := func(want string, after time.Duration) {
			n, err := far.Read(packet)
			require.NoError(t, err)
			require.Equal(t, []any{want, after}, []any{string(packet[:n]), time.Since(began)})
		}
		_, _ = conn.Write([]byte("a"))
		expect("a", 0)
		for _, b := range []byte("bc") {
			time.Sleep(joinGap / 4)
			_, _ = conn.Write([]byte{b})
		}
		expect("bc", joinGap)
	})
}
