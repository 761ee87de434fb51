package survey

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/verifier/stamp/stamptest"
)

func TestOnlyAListingThatMakesItsTripPossibleEndsADispute(t *testing.T) {
	for _, duringTheSurvey := range []bool{false, true} {
		c, verifiers := catalog.New(catalogtest.New()), roster.New(roster.Config{Log: quiet})
		update := func(change func(*catalog.Tx)) {
			require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
				change(tx)
				return nil
			}))
		}
		list := func(name string, lat float64, key byte, standing catalog.Standing) {
			signer := sig.NewSigner(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{key}, ed25519.SeedSize)))
			update(func(tx *catalog.Tx) {
				listing := api.Listing{Verifier: name, Metro: name, Position: api.Point{Lat: lat}, Key: signer.Public().String()}
				catalog.Verifiers.Put(tx, name, catalog.Verifier{Listing: catalog.PutListing(tx, listing, tx.Now()), Standing: standing})
			})
		}
		standingAfter := func(rtt time.Duration, meanwhile func()) catalog.Standing {
			measured := readFleet(c.Snapshot(), verifiers)
			trips := []Trip{{"near", "new", rtt}, {"far", "new", time.Second}, {"farther", "new", time.Second}}
			meanwhile()
			update(func(tx *catalog.Tx) {
				f := readFleet(tx.Snapshot(), verifiers)
				f.settle(tx, f.stillListed([]sighting{{member: measured.members["new"], trips: trips, whole: true}}, measured), tx.Now().UnixMilli())
			})
			v, _ := catalog.Verifiers.Get(c.Snapshot(), "new")
			return v.Standing
		}
		update(func(tx *catalog.Tx) {
			catalog.Cluster.Put(tx, catalog.SettingsID, catalog.Settings{Speed: judge.DefaultSpeed})
		})
		list("near", 39, 1, catalog.Active)
		list("far", 20, 1, catalog.Active)
		list("farther", 10, 1, catalog.Active)
		list("new", 44, 1, catalog.Probation)
		nothing, rotate := func() {}, func() { list("near", 39, 2, catalog.Active) }
		if duringTheSurvey {
			require.Equal(t, catalog.Probation, standingAfter(time.Millisecond, rotate))
			continue
		}
		require.Equal(t, catalog.Probation, standingAfter(time.Millisecond, nothing))
		rotate()
		require.Equal(t, catalog.Probation, standingAfter(time.Second, nothing), "its accuser has a new key")
		list("new", 43.99, 1, catalog.Probation)
		require.Equal(t, catalog.Probation, standingAfter(time.Second, nothing), "it is still listed too far away")
		list("new", 39.1, 1, catalog.Probation)
		require.Equal(t, catalog.Active, standingAfter(time.Second, nothing))
	}
}

func TestAVerifierThatIsBackOnProbationIsSurveyedAtOnce(t *testing.T) {
	w := settled(t)
	w.update(func(tx *catalog.Tx) {
		a, _ := appointments.Read(tx, "Sofia")
		a.RetryMs = period.Milliseconds()
		a.DueMs = w.nowMs() + period.Milliseconds()
		appointments.Put(tx, "Sofia", a)
		v, _ := catalog.Verifiers.Read(tx, "Sofia")
		v.SetStanding(tx, catalog.Probation)
		catalog.Verifiers.Put(tx, "Sofia", v)
	})
	w.await(catalog.Active, "Sofia")
}

func TestClocksThatWereAheadPostponeNoSurvey(t *testing.T) {
	w := settled(t)
	var misdatedMs int64
	w.update(func(tx *catalog.Tx) {
		a, _ := appointments.Read(tx, "Sofia")
		misdatedMs = a.DueMs + (72 * time.Hour).Milliseconds()
		a.DueMs = misdatedMs
		appointments.Put(tx, "Sofia", a)
	})
	require.Eventually(t, func() bool {
		a, _ := appointments.Get(w.catalog.Snapshot(), "Sofia")
		return a.DueMs != misdatedMs
	}, patience, poll)
}

func TestTheOldMachineCannotPassTheSurveyForANewAddress(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		stamptest.FollowFakeTime()
		w := newWorld(t, false, honest("", five...)...)
		w.await(catalog.Active, five...)
		listAt := func(address, forPeers string) *catalog.Verifier {
			w.update(func(tx *catalog.Tx) {
				v, _ := catalog.Verifiers.Read(tx, "Sofia")
				v.SetStanding(tx, catalog.Probation)
				v.UDP = address
				v.PeerUDP = forPeers
				catalog.Verifiers.Put(tx, "Sofia", v)
			})
			time.Sleep(longestProbationRetry + claimLife)
			return w.entry("Sofia")
		}
		for _, forPeers := range []string{"", trueAddress} {
			moved := listAt("127.0.0.2:1", forPeers)
			require.Equal(t, Finding{catalog.Probation, noteElsewhere}, Finding{moved.Standing, moved.Note})
		}
		w.edit("Sofia", func(n *node) { n.run++ })
		require.Equal(t, catalog.Active, listAt("127.0.0.2:1", trueAddress).Standing, "its peers need not reach a new run's public address")
		require.Equal(t, catalog.Active, listAt(trueAddress, "").Standing)
	})
}
