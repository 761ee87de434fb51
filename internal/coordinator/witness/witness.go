// Package witness is a coordinator's evidence that the ledger has not been rolled back.
//
// A coordinator's own machine may have been put back with the replicas'. So it takes the ledger's word only once
// it has heard a witness: a quorum of the verifiers, which keep marks, or a coordinator that has heard them. Fewer verifiers
// could have been away with it, while all that know better are out of reach.
//
// The same keeps two histories from serving, when the replicas that a force or a restore gave up start again. A coordinator of
// either leaves its mark with a quorum before it serves, and any two quorums share two verifiers, of which only one may lie.
// So the second to reach the honest one is shown the first one's mark, and its ledger lacks that. tell.go has the order of those steps.
package witness

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/pki/identity"
)

const (
	witnessPause = 200 * time.Millisecond
	// witnessAsks is how many such pauses pass between two complaints.
	witnessAsks = 50
	// relearnLimit is how long Relearn waits for the rest once it has heard any verifier. Each dials again within it.
	relearnLimit = 2 * time.Second
	// stragglerWait covers a verifier's failed attempt to connect, and its next one.
	stragglerWait = time.Second
)

// Marks is the part of a ledger.Client that notices a rollback.
type Marks interface {
	Mark() []byte
	Require(mark []byte)
}

// Config holds a Book's settings.
type Config struct {
	// Identity signs and checks notes, and Marks gives and takes those about the ledger.
	Identity *identity.Identity
	Marks    Marks
	// Absent, if set, is ledger.Client.Absent. While it is true this coordinator is no witness for another.
	Absent func() bool
	// OneWillDo, if set, reports whether an operator has vouched for the ledger, with --without-witness. Most verifiers may be lost then.
	OneWillDo func() bool
	Log       *slog.Logger
}

// Fleet is what a Book needs of the roster.
type Fleet interface {
	Census() Census
	// Carriers returns the verifier's open streams.
	Carriers(verifier string) []*Carrier
	// Silent calls the verifiers on their streams, and returns those that did not answer. Whatever the others sent
	// before their answers has been read.
	Silent(ctx context.Context, verifiers []string) []string
	// AskForReceipts sends the verifiers the latest notes, and then a beat.Sync. Their answers go to HearReceipt.
	AskForReceipts(verifiers []string, serial uint64)
	// Tell takes the body of a coordinator's note of findings. One that is first-hand is the latest, whatever its stamp.
	Tell(writer string, stamp uint64, findings []byte, firstHand bool)
}

// A Census counts the verifiers since this coordinator's start.
type Census struct {
	Expected []string // those that should be running
	Heard    int      // expected or not
	Missing  int      // expected, and never heard
}

// A Book holds the notes that this coordinator leaves, and knows whose it has read. It is safe for concurrent use.
//
// The roster may hold its own lock when it calls Write or Unsent, so mu is never held across a call of the Fleet.
type Book struct {
	cfg   Config
	fleet Fleet

	needsWitness, heardNotes, heardVerifiers atomic.Bool
	// vouchings counts the times that another coordinator has been a witness.
	vouchings atomic.Int64
	// quorumOf is how many verifiers there were, if a quorum of them was the witness.
	quorumOf atomic.Int64
	// toldAtStart is set when TellAtStart has returned.
	toldAtStart atomic.Bool
	receipts    receipts

	opening sync.Mutex
	opened  map[[32]byte]bool // digests of notes

	mu  sync.Mutex
	own ownNotes
}

// New returns a Book that has read nothing.
func New(cfg Config, fleet Fleet) *Book {
	return &Book{
		cfg: cfg, fleet: fleet, opened: map[[32]byte]bool{},
		receipts: receipts{news: make(chan struct{}, 1), latest: map[string]uint64{}},
	}
}

// RequireWitness is for a cluster whose verifiers have served. Await then waits for a witness.
func (b *Book) RequireWitness() { b.needsWitness.Store(true) }

// HeardNotes is for when a verifier has brought notes, and then a beat.
func (b *Book) HeardNotes() { b.heardNotes.Store(true) }

// WitnessIsRequired reports whether RequireWitness has been called.
func (b *Book) WitnessIsRequired() bool { return b.needsWitness.Load() }

// Witnessed reports whether a witness has been heard, or none is needed.
func (b *Book) Witnessed() bool {
	if !b.needsWitness.Load() || b.vouchings.Load() > 0 || b.heardVerifiers.Load() {
		return true
	}
	census := b.fleet.Census()
	all := census.Heard + census.Missing
	if b.heardNotes.Load() && b.areEnough(census.Heard, all) {
		b.noteQuorumOf(all)
		b.heardVerifiers.Store(true)
		return true
	}
	if b.noNotesAreKept(census) {
		b.noteQuorumOf(all)
		return true
	}
	return false
}

func (b *Book) noteQuorumOf(all int) {
	if !b.oneWillDo() {
		b.quorumOf.Store(int64(all))
	}
}

// quorum is the least number of verifiers of which any two sets share two, or all if there are fewer than three.
func quorum(all int) int { return min(all, (all+3)/2) }

// areEnough reports whether so many verifiers can speak for all.
func (b *Book) areEnough(heard, all int) bool {
	return heard >= quorum(all) || heard > 0 && b.oneWillDo()
}

func (b *Book) oneWillDo() bool { return b.cfg.OneWillDo != nil && b.cfg.OneWillDo() }

// noNotesAreKept reports whether a verifier has come, and it is no use to wait for one that has notes: a quorum has
// come without any, or this is a recovered cluster's coordinator, with no mark that it could have left.
func (b *Book) noNotesAreKept(census Census) bool {
	anyCame := census.Heard > 0 || b.heardNotes.Load()
	return anyCame && (census.Heard >= quorum(census.Heard+census.Missing) || len(b.cfg.Marks.Mark()) == 0 && b.oneWillDo())
}

// Await reports whether a witness was heard before ctx ended. The other coordinators are at addrs.
func (b *Book) Await(ctx context.Context, addrs []string) bool {
	if b.Witnessed() {
		return true
	}
	for asks := 0; !b.Witnessed(); asks++ {
		if asks%witnessAsks == 0 {
			b.warnOfNoWitness()
		}
		if sleep.For(ctx, witnessPause) != nil {
			return false
		}
		b.AskAll(ctx, addrs)
	}
	return sleep.For(ctx, stragglerWait) == nil // Others may be a moment behind the first.
}

func (b *Book) warnOfNoWitness() {
	b.cfg.Log.Warn("answering nothing until a quorum of the verifiers or another coordinator show that the ledger has not been rolled back; " +
		"if they are gone for good, start with --without-witness")
}

// Relearn returns once Config.Marks has been told what the other coordinators, which are at addrs, have been given until now.
// All of them can tell that if one is not absent, and so can all verifiers. Failing both, it takes the verifiers that answer, but needs a quorum.
// Absent coordinators are not enough: another may have been added since any of them read the catalog.
func (b *Book) Relearn(ctx context.Context, addrs []string) {
	verifiers := b.witnesses()
	if len(verifiers) == 0 {
		return
	}
	ctx, told := context.WithCancel(ctx)
	defer told()
	var asking, askedOnce sync.WaitGroup
	vouched, vouch := context.WithCancel(ctx)
	defer vouch()
	askedOnce.Add(len(addrs))
	asking.Add(len(addrs))
	for _, addr := range addrs {
		go func() {
			if b.awaitWord(ctx, addr, sync.OnceFunc(askedOnce.Done), sync.OnceFunc(asking.Done)) {
				vouch()
			}
		}()
	}
	go func() {
		defer told()
		asking.Wait()
		// With every known coordinator's notes, there is no need to wait for more than a quorum of the verifiers.
		for len(addrs) > 0 && vouched.Err() == nil && !b.hearEnough(vouched, verifiers, 0) {
			_ = sleep.For(vouched, witnessPause) // The loop sees why it ended.
		}
	}()
	complain := rate.Sometimes{Interval: witnessAsks * witnessPause}
	for !b.hearEnough(ctx, verifiers, relearnLimit) && sleep.For(ctx, witnessPause) == nil {
		complain.Do(b.warnOfNoWitness)
	}
	askedOnce.Wait() // A coordinator's own mark is later than the verifiers' copies.
}

// hearEnough calls the verifiers, and reports whether enough of them have brought notes that can be checked.
func (b *Book) hearEnough(ctx context.Context, verifiers []string, patience time.Duration) bool {
	checked := slices.DeleteFunc(b.awaitVerifiers(ctx, verifiers, patience), func(name string) bool { return !b.canCheckNotesOf(name) })
	return b.areEnough(len(checked), len(verifiers))
}

// witnesses names the verifiers that should be running. There are none in a cluster that has yet to start any.
func (b *Book) witnesses() []string {
	census := b.fleet.Census()
	if census.Heard == 0 && !b.needsWitness.Load() {
		return nil
	}
	return census.Expected
}

// awaitWord reports whether a coordinator was a witness before ctx ended. It calls asked after each try, and done once it has notes or gives up.
func (b *Book) awaitWord(ctx context.Context, addr string, asked, done func()) bool {
	defer done()
	for {
		_, noted, vouches := b.ask(ctx, addr)
		if asked(); vouches {
			return true
		} else if noted {
			done()
		}
		if sleep.For(ctx, witnessPause) != nil {
			return false
		}
	}
}

// canCheckNotesOf reports whether the verifier is connected, and has brought no note under an authority that this coordinator still lacks.
func (b *Book) canCheckNotesOf(verifier string) bool {
	carriers := b.fleet.Carriers(verifier)
	return len(carriers) > 0 && !slices.ContainsFunc(carriers, func(c *Carrier) bool {
		note := c.tooNew.Load()
		return note != nil && b.takeNote(*note, false)
	})
}

// awaitVerifiers calls the roll, since a beat may be an old one. It returns those that answered within patience of the first.
func (b *Book) awaitVerifiers(ctx context.Context, names []string, patience time.Duration) []string {
	unheard := names
	for calls, allSilentAt := 1, time.Now(); ; calls++ {
		if unheard = b.fleet.Silent(ctx, unheard); len(unheard) == len(names) {
			if allSilentAt = time.Now(); calls%witnessAsks == 0 {
				b.warnOfNoWitness()
			}
		}
		if len(unheard) == 0 || time.Since(allSilentAt) >= patience || sleep.For(ctx, witnessPause) != nil {
			break
		}
	}
	// A new stream begins with the marks. An old one brings them after its answer to the second call that finds them unchanged.
	b.fleet.Silent(ctx, names)
	b.fleet.Silent(ctx, names)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(unheard, name) })
}
