package bulletin

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/identity/identitytest"
)

func freeAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func TestAHostMayStartBeforeTheBoard(t *testing.T) {
	id, addr, board := identitytest.New(t).Issue(Role, "lab"), freeAddress(t), New()
	remote := Dial(id, addr)
	heard := make(chan []byte)
	go func() {
		value, _ := remote.Await(t.Context(), "ready a/b")
		heard <- value
	}()
	stop, err := board.Serve(id, addr)
	require.NoError(t, err)
	defer stop()
	require.NoError(t, Dial(id, addr).Post(t.Context(), "ready a/b", []byte("yes")))
	assert.Equal(t, "yes", string(<-heard))

	epoch, doubt, err := remote.Epoch(t.Context())
	require.NoError(t, err)
	assert.LessOrEqual(t, epoch.Sub(board.epoch).Abs(), doubt+time.Nanosecond)
}

func TestAnotherRunsHostIsKeptOut(t *testing.T) {
	addr, board := freeAddress(t), New()
	stop, err := board.Serve(identitytest.New(t).Issue(Role, "lab"), addr)
	require.NoError(t, err)
	defer stop()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.Error(t, Dial(identitytest.New(t).Issue(Role, "lab"), addr).Post(ctx, "start", []byte("now")))
	_, err = board.Await(ctx, "start")
	assert.ErrorIs(t, err, context.DeadlineExceeded)
}
