package beat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
)

const (
	// CallEvery is the time between two calls. It is counted on the verifier's
	// clock, so that all coordinators call at once and wake it once.
	CallEvery = 2 * IdleInterval
	// callTimeout gives up a stream that has brought no call. Left alone, TCP
	// would come back from a partition only after its own long back-off.
	callTimeout = 1500 * time.Millisecond
	// maxOrders bounds the probes that one coordinator can have running.
	maxOrders = 64
	// maxLinks keeps one cell's list of coordinators from using up a shared verifier's sockets.
	maxLinks = 256
)

// Config says what a verifier sends, and to whom.
type Config struct {
	Identity *identity.Identity
	// Coordinators are the addresses to start from. Others are learnt from them.
	Coordinators []string
	// Status is called for every beat, from several goroutines.
	Status func() Status
	// Void, if set, is given each Call.VoidUntil before that call is answered.
	Void func(until time.Duration)
	// Urgent, if set, yields when a beat should go before its time.
	Urgent <-chan struct{}
	// Probe carries out an order and returns the peer's report, or nil.
	// Without it, orders are answered with no report.
	Probe func(context.Context, Order) []byte
	// Notes, if set, outlast this call of Send.
	Notes *Notes
	// SyncNotes, if set, returns nil once their marks are on disk, as they were when it was called.
	SyncNotes func(context.Context) error
	// Log defaults to slog.Default.
	Log *slog.Logger
}

// Send keeps a stream of beats to every coordinator until ctx ends.
func Send(ctx context.Context, cfg Config) {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	send(ctx, cfg, func(ctx context.Context, addr string) (net.Conn, error) {
		return cfg.Identity.Connect(ctx, addr, identity.Coordinator)
	})
}

type dialer func(ctx context.Context, addr string) (net.Conn, error)

func send(ctx context.Context, cfg Config, dial dialer) {
	cfg.Notes = cmp.Or(cfg.Notes, new(Notes))
	s := &sender{Config: cfg, dial: dial, known: new(version.Known), links: map[string]*link{}, roused: make(chan struct{}, 1)}
	if cfg.Identity != nil {
		s.known = &cfg.Identity.Version
	}
	s.learn(ctx, nil, nil)
	s.pace(ctx)
	s.running.Wait()
}

type sender struct {
	Config
	dial    dialer
	known   *version.Known
	running sync.WaitGroup
	outlets sync.Map // the set of open *outlet that have brought a call
	roused  chan struct{}
	// cutUntil is Beat.CutUntil.
	cutUntil atomic.Int64

	mu    sync.Mutex
	links map[string]*link // by address
}

// A link is the lasting attempt to reach one coordinator.
type link struct {
	addr  string
	stop  context.CancelFunc
	named []string // the coordinators that it last listed
	// unanswered says that its latest attempt to connect was neither accepted nor refused.
	unanswered bool
}

// learn notes the coordinators that from has listed, and keeps a link to each
// address that is configured or that some coordinator lists. Their lists
// differ while a change spreads, and the union keeps links from flapping.
func (s *sender) learn(ctx context.Context, from *link, named []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if from != nil {
		if slices.Equal(from.named, named) {
			return
		}
		from.named = named
	}
	wanted := slices.Clone(s.Coordinators)
	for _, l := range s.links {
		wanted = append(wanted, l.named...)
	}
	for addr, l := range s.links {
		if !slices.Contains(wanted, addr) {
			l.stop()
			delete(s.links, addr)
		}
	}
	for _, addr := range wanted {
		if s.links[addr] == nil && len(s.links) < maxLinks {
			linkCtx, stop := context.WithCancel(ctx)
			l := &link{addr: addr, stop: stop}
			s.links[addr] = l
			s.running.Go(func() { s.keep(linkCtx, l, func(named []string) { s.learn(ctx, l, named) }) })
		}
	}
}

// stream has beats sent on conn and obeys what comes back, until either fails.
func (s *sender) stream(ctx context.Context, conn net.Conn, patience time.Duration, called func(Call) (relays []Message)) error {
	out := &outlet{conn: conn, patience: patience}
	err := out.awaitCall()
	if err == nil {
		err = Write(conn, append(s.Notes.relays(), out.tailor(s.beat(0)))...)
	}
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	defer s.outlets.Delete(out)

	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(3 + maxOrders)
	syncs := make(chan Sync, 1)
	g.Go(func() error { return s.giveReceipts(ctx, conn, syncs) })
	g.Go(func() error {
		<-ctx.Done()
		return conn.Close()
	})
	g.Go(func() error {
		for {
			if err := out.awaitCall(); err != nil {
				return err
			}
			m, err := Read(conn)
			switch m := m.(type) {
			case Call:
				err = s.answer(out, m, called(m))
			case Order:
				if s.Probe == nil || !g.TryGo(func() error { return Write(conn, Result{m.Challenge, s.Probe(ctx, m)}) }) {
					err = Write(conn, Result{Challenge: m.Challenge})
				}
			case Sync:
				select {
				case syncs <- m:
				default: // The disk is slow, and the coordinator asks again.
				}
			case Beat, Result, Relay, Receipt, Hearing:
				err = fmt.Errorf("%w: a coordinator sent a %T", ErrMalformed, m)
			}
			if err != nil {
				return err
			}
		}
	})
	return g.Wait()
}

// giveReceipts waits for the disk apart from the stream's calls, so that a slow one delays no beat.
func (s *sender) giveReceipts(ctx context.Context, conn net.Conn, syncs <-chan Sync) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case asked := <-syncs:
			if s.SyncNotes != nil && s.SyncNotes(ctx) != nil {
				continue // It could forget the mark, so it is no witness.
			}
			if err := Write(conn, append(s.Notes.marks(), Receipt(asked))...); err != nil {
				return err
			}
		}
	}
}

// answer obeys a call, and sends the relays after any beat.
func (s *sender) answer(out *outlet, call Call, relays []Message) (err error) {
	if call.VoidUntil > 0 && s.Void != nil {
		s.Void(call.VoidUntil)
	}
	couldRest := out.mayRest.Swap(call.MayRest)
	// Regular beats begin with the first call, so a coordinator that is behind with its new streams is sent no more.
	_, wasCalled := s.outlets.LoadOrStore(out, nil)
	if !wasCalled || couldRest && !call.MayRest {
		s.rouse()
	}
	if out.round.Swap(call.Round) != call.Round {
		beat := out.tailor(s.beat(call.Round))
		if beat.Interval() < RestInterval { // The coordinator now expects the next one that soon.
			s.rouse()
		}
		err = Write(out.conn, beat)
	}
	if err == nil && len(relays) > 0 {
		err = Write(out.conn, relays...)
	}
	return err
}
