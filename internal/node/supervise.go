package node

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"regioncheck/internal/base/confine"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/sockets"
)

const (
	newsEvery = 100 * time.Millisecond
	// restartEvery spaces the starts of a worker that keeps failing.
	restartEvery = time.Second
	// deafNews is how many pieces of news in a row a worker may leave unanswered. They are counted, and
	// not timed, so that a machine which was paused blames nobody.
	deafNews = 100
)

// A supervisor keeps a coordinator's worker running. It holds the worker's socket, so requests wait out a restart.
type supervisor struct {
	*node
	parts    *parts
	listener net.Listener
	secret   string
	// open says that the coordinator has its catalog and its routes.
	open atomic.Bool
}

func (n *node) newSupervisor(ctx context.Context, p *parts) (*supervisor, error) {
	network, address := "unix", "@regioncheck-"+rand.Text() // Linux keeps such a name in no folder.
	if confine.Self == "" {
		network, address = "tcp", "127.0.0.1:0"
	}
	listener, err := sockets.Default.Listen(ctx, network, address)
	return &supervisor{node: n, parts: p, listener: listener, secret: rand.Text()}, err
}

// run starts the worker again and again, until ctx ends.
func (s *supervisor) run(ctx context.Context) {
	failures := promauto.With(s.metrics).NewCounter(prometheus.CounterOpts{
		Name: "regioncheck_worker_failures_total", Help: "Times that the process which serves reads and changes has ended or hung.",
	})
	for next := time.Now(); sleep.Until(ctx, next) == nil; {
		next = time.Now().Add(restartEvery)
		if err := s.runOnce(ctx); ctx.Err() == nil {
			failures.Inc()
			s.Log.Error("the worker has ended, and is started again: checks go on", "error", err)
		}
	}
}

func (s *supervisor) runOnce(ctx context.Context) error {
	heard, told, err := sockets.Default.Pipe()
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var answers answers
	defer background(ctx, func(running context.Context) { end(s.tell(running, told, &answers)) })()
	defer func() { _, _ = told.Close(), heard.Close() }()
	defer context.AfterFunc(ctx, func() { _ = told.Close() })()
	if !s.OwnsProcess || confine.Self == "" {
		return runWorker(heard, &answers, s.listener, Config{Log: s.Log})
	}
	socket, err := s.listener.(*net.UnixListener).File()
	if err != nil {
		return err
	}
	defer func() { _ = socket.Close() }()
	child := exec.CommandContext(ctx, confine.Self, WorkerCommand, "--log-level", s.LogLevel.String())
	child.Args[0], child.Stdin, child.Stdout, child.Stderr, child.ExtraFiles = os.Args[0], heard, &answers, os.Stderr, []*os.File{socket}
	return errors.Join(confine.RunBehind(child), context.Cause(ctx))
}

// answers takes what a worker writes, which is a byte for each piece of news.
type answers struct {
	count atomic.Uint64
	// missed counts the news since the last.
	missed atomic.Int32
}

func (a *answers) Write(p []byte) (int, error) {
	a.count.Add(uint64(len(p)))
	a.missed.Store(0)
	return len(p), nil
}

// tell sends news until ctx ends or the worker hangs. A pipe holds more than deafNews of it.
func (s *supervisor) tell(ctx context.Context, to io.Writer, answers *answers) error {
	for ; ctx.Err() == nil; _ = sleep.For(ctx, newsEvery) {
		if answers.missed.Add(1) > deafNews {
			return errors.New("it hangs")
		}
		open := s.open.Load()
		err := json.MarshalWrite(to, news{
			Credentials: s.Credentials, SourceIP: s.SourceIP, Secret: s.secret, Changes: s.keeper.changes.Load(), Answers: answers.count.Load(),
			Opening: !open, Ready: open && s.parts.ready() == nil, Absent: s.parts.ledger.Absent(), Mark: s.parts.ledger.Mark(),
			DateMs: s.parts.roster.DateMs(), LatestMs: s.parts.roster.LatestMs(), At: time.Now(),
		})
		if err != nil {
			return err
		}
	}
	return nil
}
