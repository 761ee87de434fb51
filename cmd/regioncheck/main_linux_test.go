package main

import (
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHangUpStopsACommandGracefully(t *testing.T) {
	undoNohup := make(chan os.Signal, 1)
	signal.Notify(undoNohup, syscall.SIGHUP)
	ctx := untilSignalled()
	signal.Stop(undoNohup)
	for range 2 {
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
		require.Eventually(t, func() bool { return ctx.Err() != nil }, time.Minute, time.Millisecond)
	}
}
