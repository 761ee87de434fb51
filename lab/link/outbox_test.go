package link

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyFramesThatFollowAnotherWaitAndShareAPacket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap = time.Millisecond
		near, far := net.Pipe()
		out, began, packet := newOutbox(near, func() time.Duration { return gap }), time.Now(), make([]byte, 100)
		defer time.Sleep(gap)
		defer out.close()
		put := func(letter byte) { out.put(1, func(b []byte) []byte { return append(b, letter) }) }
		expect := func(want string, after time.Duration) {
			n, err := far.Read(packet)
			require.NoError(t, err)
			got := ""
			require.NoError(t, readFrames(bytes.NewReader(packet[:n]), func(_ uint64, body []byte) error { got += string(body); return nil }))
			require.Equal(t, []any{want, after}, []any{got, time.Since(began)})
		}
		put('a')
		expect("a", 0)
		for _, letter := range []byte("bc") {
			time.Sleep(gap / 4)
			put(letter)
		}
		expect("bc", gap)
	})
}
