package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/logqueue"
)

// serviceLog returns the log of a command that runs for good, which must outlive and never wait for the log's reader.
func serviceLog(cmd *cobra.Command, level slog.Level) (log *slog.Logger, flush func()) {
	// Go ends a program whose standard error is a broken pipe, unless it handles that signal. To ignore it would be inherited.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	queue := logqueue.New(cmd.ErrOrStderr())
	return slog.New(slog.NewJSONHandler(queue, &slog.HandlerOptions{Level: level})), queue.Flush
}
