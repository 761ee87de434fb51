package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

const (
	callTimeout = 15 * time.Second
	listTimeout = 5 * time.Minute
	// leaderTimeout covers an election. Survivors are not expected to hold one.
	leaderTimeout, survivorsTimeout = 10 * time.Second, 3 * time.Second
	// purgeTimeout is longer than the purge of a lone erasure takes.
	purgeTimeout = 15 * time.Second
	purgePause   = 200 * time.Millisecond
	lagPause     = 20 * time.Millisecond
	// checkpointBytes is how much is copied between manifests, and so lost by an interruption.
	checkpointBytes = 64 << 20
)

// Taken describes a finished backup.
type Taken struct {
	// From is the replica that was read last.
	From string `json:"from"`
	// Complete says that the backup has every verdict that was returned before it
	// began. Without a leader, that cannot be known.
	Complete   bool   `json:"complete"`
	Entries    uint64 `json:"entries"`
	AddedBytes uint64 `json:"added_bytes"`
	// Unconfirmed counts its verdicts that are not known to be committed.
	Unconfirmed int `json:"unconfirmed,omitzero"`
	// Unheard names the coordinators whose marks might confirm some of them.
	Unheard []string `json:"unheard,omitempty"`
	// Unpurged says that it may hold data which has been erased or has expired, until it is next brought up to date.
	Unpurged bool `json:"unpurged,omitzero"`
}

// Take brings the backup in dir up to date. The client must have a replica's identity,
// and archive must be the replicas' if they have one.
func Take(ctx context.Context, from *ledger.Client, fs vfs.FS, dir string, archive pack.Archive, progress Progress) (Taken, error) {
	return take(ctx, taker{client: from, archive: archive, fs: fs, dir: dir, leaderless: FromUnknown}, progress)
}

// TakeSurvivors is Take for an operator who knows that no other replica has gone on without those that answer.
func TakeSurvivors(ctx context.Context, from *ledger.Client, fs vfs.FS, dir string, archive pack.Archive, progress Progress) (Taken, error) {
	return take(ctx, taker{client: from, archive: archive, fs: fs, dir: dir, leaderless: FromSurvivors}, progress)
}

// ErrShutOut refuses a backup that would not be of the ledger.
var ErrShutOut = errors.New("every replica that answers with data is shut out, so the backup would be of a ledger that has been replaced or has forked")

// TakeShutOut is TakeSurvivors, but reads replicas that are shut out if no other has data.
func TakeShutOut(ctx context.Context, from *ledger.Client, fs vfs.FS, dir string, archive pack.Archive, progress Progress) (Taken, error) {
	return take(ctx, taker{client: from, archive: archive, fs: fs, dir: dir, leaderless: FromSurvivors, shutOut: true}, progress)
}

func take(ctx context.Context, t taker, progress Progress) (Taken, error) {
	t.log = disklog.Open(t.fs, t.fs.PathJoin(t.dir, logDir), 0)
	goal, err := t.chooseSource(ctx)
	// A backup is purged by the source's snapshot, which gains an erasure some seconds after the log.
	for end := time.Now().Add(purgeTimeout); err == nil && t.Complete && t.Unpurged && time.Now().Before(end); {
		if err = sleep.For(ctx, purgePause); err == nil {
			goal, err = t.chooseSource(ctx)
		}
	}
	if err != nil {
		return Taken{}, err
	}
	lock, err := store.Lock(t.fs, t.dir)
	if err != nil {
		return Taken{}, err
	}
	defer lock.Close()
	defer t.log.Close()
	if err := t.open(); err != nil {
		return Taken{}, err
	}
	for checkpoint := uint64(checkpointBytes); ; {
		if err := t.fromAny(ctx, t.fetch); err != nil {
			return Taken{}, err
		}
		progress(t.manifest.Entries, goal)
		if t.manifest.Entries >= goal {
			err := t.finish(ctx)
			return t.Taken, err
		}
		if t.AddedBytes >= checkpoint {
			if err := t.writeManifest(); err != nil {
				return Taken{}, err
			}
			checkpoint = t.AddedBytes + checkpointBytes
		}
	}
}

// finish also gives up the entries that the source has packed, and what it has removed.
func (t *taker) finish(ctx context.Context) error {
	err := t.writeManifest()
	if err == nil && t.Complete && t.packed[t.From] > t.snapshot.Index {
		err = t.fromAny(ctx, t.takeSnapshot)
	}
	var unfound error
	if err == nil {
		unfound = t.findArchived(ctx)
		err = t.purge(ctx)
	}
	if err == nil && unfound == nil && t.Complete {
		err = t.dropEarlier()
	}
	t.Entries, t.Unpurged = t.manifest.Entries, t.Unpurged || t.snapshot.Rev < t.front.Purged
	t.manifest.Source = FromLeader
	if t.Complete {
		t.manifest.Faults, t.manifest.Silent, t.manifest.Lacks = nil, nil, entry.Mark{}
	} else {
		t.manifest.Source = t.leaderless
		// No other replica has applied more than the front, so the backup lacks a mark if that one does.
		t.manifest.Silent, t.manifest.Lacks = t.front.Unheard, t.front.Lacks
		err = errors.Join(err, t.takeLists(ctx))
	}
	return errors.Join(err, unfound, t.takeUnconfirmed(ctx))
}

type taker struct {
	Taken
	client   *ledger.Client
	archive  pack.Archive
	fs       vfs.FS
	dir      string
	log      *disklog.Log
	manifest manifest
	snapshot *store.Snapshot
	last     entry.Position // of the log
	shutOut  bool           // lets it read replicas that are shut out
	// leaderless is the backup's Source if no leader confirms it.
	leaderless Source
	// answering are the replicas that are up, with or without data.
	answering []string
	// sources are the replicas that have data, and front is the one that had the most.
	sources []string
	front   ledger.Member
	// packed has the last entry that each had packed.
	packed map[string]uint64
	// unheard has the coordinators that each had not heard.
	unheard map[string][]string
	// unchecked is the backup's last entry, until the ledger has shown that it has the same.
	unchecked *raftpb.Entry
	// uncheckedSnapshot is set instead if the backup ends with its snapshot.
	uncheckedSnapshot bool
}

// chooseSource spares the leader if it can, and returns the index to reach.
func (t *taker) chooseSource(ctx context.Context) (uint64, error) {
	patience := leaderTimeout
	if t.leaderless == FromSurvivors {
		patience = survivorsTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, patience+callTimeout)
	defer cancel()
	// A replica that only says that it leads may have been deposed, or not yet know what is committed.
	confirming, stop := context.WithTimeout(ctx, patience)
	defer stop()
	goal, err := t.client.PastReturned(confirming)
	t.Complete = err == nil
	ask := t.client.AwaitMarks
	if t.Complete {
		ask = t.client.AwaitStatus
	} else if _, err := t.client.HearBackup(ctx); err != nil { // The archive's backup confirms entries as marks do.
		return 0, err
	}
	status, err := ask(ctx)
	if err != nil {
		return 0, err
	}
	t.answering = nil
	for _, m := range status.Members {
		if m.Up {
			t.answering = append(t.answering, m.Name)
		}
	}
	var ends logEnds
	if !t.Complete {
		if ends, err = t.endsOf(ctx, status.Members); err != nil {
			return 0, err
		}
	}
	// A replica that a restore or a force has left behind may have the longest log.
	members := slices.DeleteFunc(slices.Clone(status.Members), func(m ledger.Member) bool { return m.Excluded || m.Applied == 0 })
	// So may one that was given another cluster's data folder.
	if i := slices.IndexFunc(members, func(m ledger.Member) bool { return m.Name == status.Leader }); t.Complete && i >= 0 {
		leads := members[i].History
		members = slices.DeleteFunc(members, func(m ledger.Member) bool { return m.History != leads })
	}
	if len(members) == 0 {
		members = status.Members
	}
	front := slices.MaxFunc(members, func(a, b ledger.Member) int {
		return cmp.Or(cmp.Compare(a.History.Floor(), b.History.Floor()), cmp.Compare(a.Applied, b.Applied))
	})
	if front.Applied == 0 {
		return 0, errors.New("no replica that answers has any data")
	} else if front.Excluded && !t.shutOut {
		return 0, ErrShutOut
	} else if err := ends.checkLatest(front, status.Members); err != nil {
		return 0, err
	}
	t.front, t.From, t.sources, t.packed = front, front.Name, nil, map[string]uint64{}
	t.unheard = map[string][]string{}
	for _, m := range members {
		t.unheard[m.Name] = m.Unheard
		if m.Applied == 0 || front.History.Replaces(m.History) {
			continue
		}
		t.sources, t.packed[m.Name] = append(t.sources, m.Name), m.Packed
		if t.Complete && m.Up && !m.Recovering && !m.Learner && m.Problem == "" && m.Name != status.Leader && m.Lag < 1000 {
			t.From = m.Name
		}
	}
	t.Unpurged = slices.ContainsFunc(members, func(m ledger.Member) bool { return m.Purging > 0 && (m.Name == t.From || m.Name == status.Leader) })
	return max(goal, front.Applied), nil
}

// open finds the end of what earlier runs wrote.
func (t *taker) open() error {
	empty, err := vacant(t.fs, t.dir)
	if empty && err == nil {
		t.manifest.Source = FromNowhere
		err = t.writeManifest()
	}
	if err == nil {
		t.manifest, t.snapshot, err = readBackup(t.fs, t.dir)
	}
	if err == nil {
		err = disklog.MakeDir(t.fs, t.fs.PathJoin(t.dir, logDir))
	}
	if err != nil {
		return err
	}
	from := t.snapshot.Start
	if t.last = t.snapshot.Last(); t.manifest.Entries > t.snapshot.Index {
		from = t.manifest.last()
		if _, err := t.log.Entry(t.manifest.Entries, from); err != nil {
			return fmt.Errorf("the backup's last entry cannot be read, so begin a new backup in an empty folder: %w", err)
		}
	}
	_, err = t.log.Replay(from, t.last, func(e *raftpb.Entry, _ uint64, at disklog.Place) error {
		t.unchecked = e
		t.reached(e, at)
		return nil
	})
	t.uncheckedSnapshot = t.unchecked == nil && t.snapshot.Index > 0
	if _, damaged := errors.AsType[*disklog.GapError](err); damaged {
		return t.log.SetAside() // it is past the manifest, and is fetched again
	}
	return err
}

// writeManifest also makes programs that do not support the ledger's cluster version refuse the backup.
func (t *taker) writeManifest() error {
	t.manifest.require(t.client.Version())
	return t.manifest.write(t.fs, t.dir)
}

func (t *taker) reached(e *raftpb.Entry, at disklog.Place) {
	if e.GetIndex() > t.manifest.Entries { // also if an interrupted run copied it
		t.dropDoubtAt(e.GetTerm())
	}
	t.last = position(e)
	t.manifest.Entries, t.manifest.Segment, t.manifest.Offset = e.GetIndex(), at.Segment, at.Offset
}

var errAnotherLedger = errors.New("this backup is of another ledger, or of this one before a restore or a force, " +
	"or ends in entries that the replicas went on without: begin a new one in an empty folder")

var errNotFetched = errors.New("cannot fetch")

// fromAny turns to the next replica when one has a damaged entry, or stops answering.
func (t *taker) fromAny(ctx context.Context, fetch func(context.Context) error) (failures error) {
	for range t.sources {
		err := fetch(ctx)
		if !errors.Is(err, errNotFetched) || ctx.Err() != nil {
			return err
		}
		failures = errors.Join(failures, err)
		t.From = t.sources[(slices.Index(t.sources, t.From)+1)%len(t.sources)]
	}
	return failures
}

// fetch copies one run of entries, and waits a little if there were none.
func (t *taker) fetch(whole context.Context) error {
	ctx, cancel := context.WithTimeout(whole, callTimeout)
	defer cancel()
	next := t.manifest.Entries + 1
	if t.unchecked != nil {
		next--
	}
	run, err := t.client.Entries(ctx, t.From, next)
	for err == nil && run.Applied < next && t.sameCluster(run.Cluster) {
		if !t.Complete && t.manifest.Entries >= t.front.Applied { // No leader will bring it up to the backup.
			if t.front.History.Replaces(t.last.History()) {
				return errAnotherLedger
			}
			return t.checkAhead(ctx)
		}
		time.Sleep(lagPause)
		run, err = t.client.Entries(ctx, t.From, next)
	}
	if err != nil {
		return fmt.Errorf("%w entry %d from %s: %w", errNotFetched, next, t.From, err)
	}
	if !t.sameCluster(run.Cluster) {
		return errAnotherLedger
	}
	t.manifest.Cluster = run.Cluster
	if t.uncheckedSnapshot && t.packed[t.From] < t.snapshot.Index {
		if err := t.checkSnapshot(ctx); err != nil {
			return err
		}
	}
	if len(run.Frames) == 0 || t.uncheckedSnapshot {
		return t.takeSnapshot(whole)
	}
	entries, err := readFrames(run.Frames)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = t.add(entries[i])
	}
	if err != nil {
		return err
	}
	return t.log.Sync()
}

func (t *taker) sameCluster(cluster uint64) bool {
	return t.manifest.Cluster == 0 || t.manifest.Cluster == cluster
}

func (t *taker) add(e *raftpb.Entry) error {
	if ours := t.unchecked; ours != nil {
		if t.unchecked = nil; ours.GetTerm() != e.GetTerm() || !bytes.Equal(ours.GetData(), e.GetData()) {
			return errAnotherLedger
		}
		return nil
	}
	places, err := t.log.Append([]*raftpb.Entry{e}, e.GetIndex())
	if err != nil {
		return err
	}
	t.reached(e, places[0])
	t.AddedBytes += uint64(len(e.GetData()))
	return nil
}
