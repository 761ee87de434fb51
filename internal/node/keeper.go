package node

import (
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

const (
	// checkInEvery is the mean time between check-ins, and so about how long a revocation takes.
	checkInEvery   = 2 * time.Second
	checkInTimeout = 3 * time.Second
	// failingFor is how long a failure must last before the node reports it.
	failingFor = 15 * time.Second
	// saveDateEvery is how old the saved date may get.
	saveDateEvery = 24 * time.Hour
)

// A registrar is where a node checks in.
type registrar func(context.Context, enrol.CheckIn) (enrol.News, error)

// A keeper keeps a node's credentials current. It saves each change before it tells a coordinator,
// so a crash never leaves the catalog ahead of the disk.
type keeper struct {
	dir   string
	id    *identity.Identity
	log   *slog.Logger
	state atomic.Pointer[credentials.State]
	heard atomic.Int64 // Unix seconds
	// changes counts the writes to the folder.
	changes atomic.Uint64
	// mu is held while the state is replaced. clients are told of the replicas in it.
	mu      sync.Mutex
	clients []*ledger.Client
	// nextKey is the key of a renewal that has not finished. A node may have only a few certificates that it has not used,
	// and asking again for the same key gets the same one.
	nextKey *ecdsa.PrivateKey
	// revoked is the latest list of revoked certificates, which is obeyed even if it cannot be saved.
	revoked atomic.Pointer[[]string]
	// failure is why it could not act on its last news, as has been so since failingSince.
	failure      error
	failingSince time.Time
	start        enrol.Start
	timeouts     int // of check-ins, in a row

	// unsaved is called once for each check-in, and says why a verifier's marks or a replica's list are not being saved.
	unsaved func() error
	// unfinished, if set, is told when a check-in shows that the cluster runs below version.Floor.
	unfinished func(error)
	// reconnect, if set, replaces the node's long-lived connections without a gap. It is called
	// before the ones that are open can be cut.
	reconnect func(context.Context)
	// listed, if set, is told the secret whose public half the catalog has.
	listed func(credentials.Secret)
	// used is set on a replica, and reports whether it holds part of a ledger.
	used func() bool
}

func newKeeper(dir string, id *identity.Identity, state credentials.State, log *slog.Logger) *keeper {
	k := &keeper{dir: dir, id: id, log: log}
	k.state.Store(&state)
	k.revoked.Store(&state.Cluster.Revoked)
	id.KnowDate(k.savedDate())
	id.SetRevoked(func(fingerprint string) bool { return slices.Contains(*k.revoked.Load(), fingerprint) })
	return k
}

// savedDate is the latest date in the folder. A new certificate has one too.
func (k *keeper) savedDate() time.Time {
	return slices.MaxFunc([]time.Time{k.state.Load().Date, k.id.Issued()}, time.Time.Compare)
}

// saveDate saves the date of some news, unless the folder has one that is near enough.
func (k *keeper) saveDate(date time.Time) error {
	if saved := k.state.Load().Date; date.Sub(k.savedDate()) < saveDateEvery && saved.Sub(date) < saveDateEvery {
		return nil
	}
	return k.change(func(s *credentials.State) { s.Date = date })
}

// change saves an edited state, and then puts it to use.
func (k *keeper) change(edit func(*credentials.State)) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	state := *k.state.Load()
	edit(&state)
	state.Version = k.id.Version.Active()
	if err := state.Save(k.dir); err != nil {
		return err
	}
	k.use(&state)
	k.changes.Add(1)
	return nil
}

func (k *keeper) use(state *credentials.State) {
	k.state.Store(state)
	for _, client := range k.clients {
		client.Tell(slices.Collect(maps.Values(state.Cluster.Replicas)))
	}
}

// newLedgerClient returns a client that follows what the node hears of the replicas.
func (k *keeper) newLedgerClient() *ledger.Client {
	k.mu.Lock()
	defer k.mu.Unlock()
	client := ledger.NewClient(k.id, slices.Collect(maps.Values(k.state.Load().Cluster.Replicas)))
	k.clients = append(k.clients, client)
	return client
}

// reload is for a worker, whose coordinator keeps the folder current.
func (k *keeper) reload() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	saved, state, err := credentials.Load(k.dir)
	if err == nil {
		k.id.Become(saved)
		k.id.Version.Hear(state.Version)
		k.revoked.Store(&state.Cluster.Revoked)
		k.use(&state)
		k.id.KnowDate(k.savedDate())
	}
	return err
}

// run checks in until ctx ends.
func (k *keeper) run(ctx context.Context, at registrar) {
	complain := rate.Sometimes{Interval: time.Minute}
	for sleep.For(ctx, checkInEvery/2+rand.N(checkInEvery)) == nil {
		if err := k.checkIn(ctx, at); err != nil && ctx.Err() == nil {
			complain.Do(func() { k.log.Warn("cannot check in with a coordinator", "error", err) })
		}
	}
}

func (k *keeper) checkIn(ctx context.Context, at registrar) error {
	var unsaved error
	if k.state.Load().Founder && k.used() {
		unsaved = k.change(func(s *credentials.State) { s.Founder = false })
	}
	news, err := k.ask(ctx, at, nil)
	if err != nil {
		return errors.Join(unsaved, err)
	}
	if k.failure == nil {
		k.failingSince = time.Now()
	}
	k.failure = errors.Join(unsaved, k.act(ctx, at, news))
	return k.failure
}

func (k *keeper) act(ctx context.Context, at registrar, news enrol.News) (err error) {
	k.id.HearDate(news.Date)
	k.id.Version.Hear(news.Cluster.Version)
	news.Cluster.Version = k.id.Version.Active()
	if err := news.Cluster.Version.CheckFloor(); err != nil && k.unfinished != nil {
		k.unfinished(err)
		return err
	}
	if err := k.learn(ctx, news.Cluster); err != nil {
		return err
	}
	if news.Spec != nil && !reflect.DeepEqual(*news.Spec, k.state.Load().Spec) {
		k.log.Info("this node's description has changed: it listens at any new address once it is restarted")
		if err := k.change(func(s *credentials.State) { s.Spec = *news.Spec }); err != nil {
			return err
		}
	}
	k.heard.Store(time.Now().Unix())
	if news.NewSecret {
		err = k.newSecret()
	} else if k.listed != nil {
		k.listed(k.state.Load().Secrets[0])
	}
	if news.Renew {
		err = errors.Join(err, k.renew(ctx, at))
	}
	return errors.Join(err, k.saveDate(news.Date))
}

func (k *keeper) ask(ctx context.Context, at registrar, certificateKey []byte) (enrol.News, error) {
	public, err := k.state.Load().PublicKey()
	if err != nil {
		return enrol.News{}, err
	}
	in := enrol.CheckIn{PublicKey: public, CertificateKey: certificateKey, Report: enrol.Report{Coordinators: k.state.Load().Cluster.Coordinators}}
	in.Report.Release, in.Report.Supports = version.String(), version.Newest
	in.Report.Start, in.Report.Failing = k.start, k.failing()
	for _, authority := range k.id.Trusted() {
		in.Trusts = append(in.Trusts, keyring.AuthorityID(authority))
	}
	// To give up costs the coordinator another handshake. So once two calls in a row have run out of time, each waits longer.
	ctx, cancel := context.WithTimeout(ctx, checkInTimeout*time.Duration(min(max(k.timeouts, 1), 5)))
	defer cancel()
	news, err := at(ctx, in)
	k.timeouts++
	if ctx.Err() == nil {
		k.timeouts = 0
	}
	return news, err
}

func (k *keeper) failing() string {
	var err error
	if k.unsaved != nil {
		err = k.unsaved()
	}
	if k.failure != nil && time.Since(k.failingSince) > failingFor {
		err = k.failure
	}
	if err == nil {
		return ""
	}
	return err.Error()
}

// learn takes in what has changed in the cluster.
func (k *keeper) learn(ctx context.Context, cluster enrol.Cluster) error {
	old := k.state.Load().Cluster
	if old.Equal(cluster) {
		k.revoked.Store(&cluster.Revoked)
		return nil
	}
	trusted, err := identity.ParseCertificates([]byte(cluster.Authorities))
	if err != nil {
		return err
	}
	// An authority is never revoked under a working node. Following such news would cut every node off.
	if !slices.ContainsFunc(trusted, func(a *x509.Certificate) bool { return k.id.Certificate().CheckSignatureFrom(a) == nil }) {
		return errors.New("the catalog does not trust this node's authority: was it restored from before a rotation?")
	}
	if k.reconnect != nil && (old.Authorities != cluster.Authorities || !slices.Equal(*k.revoked.Load(), cluster.Revoked)) {
		k.reconnect(ctx)
	}
	k.revoked.Store(&cluster.Revoked)
	if err := errors.Join(k.id.Narrow(trusted), k.id.Trust(k.dir, trusted)); err != nil {
		return err
	}
	k.log.Info("the cluster has changed", "authorities", len(trusted), "revoked", len(cluster.Revoked), "coordinators", cluster.Coordinators)
	return k.change(func(s *credentials.State) { s.Cluster = cluster })
}

func (k *keeper) newSecret() error {
	k.log.Info("replacing this node's secret")
	return k.change(func(s *credentials.State) {
		if k.id.Role != identity.Coordinator {
			s.Secrets = nil
		}
		s.Secrets = append([]credentials.Secret{credentials.NewSecret()}, s.Secrets...)
	})
}

// renew gets a certificate for a fresh key.
func (k *keeper) renew(ctx context.Context, at registrar) (err error) {
	// A restart forgets nextKey, so a node that could not save a certificate does not ask for one.
	if err := k.change(func(*credentials.State) {}); err != nil {
		return err
	}
	if k.nextKey == nil {
		if k.nextKey, err = identity.NewKey(); err != nil {
			return err
		}
	}
	point, err := k.nextKey.PublicKey.Bytes()
	if err != nil {
		return err
	}
	news, err := k.ask(ctx, at, point)
	if err != nil || news.Certificate == nil {
		return err
	}
	cert, err := x509.ParseCertificate(news.Certificate)
	if err != nil {
		return err
	}
	if now := time.Now(); now.Before(cert.NotBefore) || cert.NotAfter.Sub(now) < identity.Backdate {
		k.nextKey = nil
		return fmt.Errorf("the new certificate runs from %v to %v, so this node's clock or the coordinator's is wrong", cert.NotBefore, cert.NotAfter)
	}
	if err := k.id.Renew(k.dir, cert, k.nextKey); err != nil {
		return err
	}
	k.nextKey = nil
	k.changes.Add(1)
	k.log.Info("renewed this node's certificate", "expires", cert.NotAfter)
	if k.reconnect != nil {
		k.reconnect(ctx)
	}
	return nil
}

// runRemote checks in with the coordinators until ctx ends.
func (k *keeper) runRemote(ctx context.Context) {
	caller := enrol.NewCaller(k.id)
	defer caller.Reset()
	k.run(ctx, k.remote(caller))
}

// checkInAnywhere tries each coordinator once, until one answers.
func (k *keeper) checkInAnywhere(ctx context.Context) {
	caller := enrol.NewCaller(k.id)
	defer caller.Reset()
	at := k.remote(caller)
	for range k.state.Load().Cluster.Coordinators {
		if k.checkIn(ctx, at) == nil {
			return
		}
	}
}

// remote uses one coordinator for as long as it answers, and then the next.
func (k *keeper) remote(caller *enrol.Caller) registrar {
	turn := rand.N(1 << 20)
	return func(ctx context.Context, in enrol.CheckIn) (news enrol.News, err error) {
		addrs := in.Report.Coordinators
		if err = caller.Post(ctx, addrs[turn%len(addrs)], enrol.CheckInPath+"?"+in.Report.Query(), &in, &news); err != nil {
			// A call that has run out of time leaves no idle connection. It may leave a handshake, which is finished for later.
			if ctx.Err() == nil {
				caller.Reset()
			}
			turn++
		}
		return news, err
	}
}
