package catalog

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
)

func (b borders) change(edit func(*Tx)) {
	b.t.Helper()
	require.NoError(b.t, b.Update(b.t.Context(), func(tx *Tx) error {
		edit(tx)
		return nil
	}))
}

func (b borders) redoWith(run func(context.Context) error) {
	b.t.Helper()
	b.current()
	require.NoError(b.t, run(b.t.Context()))
	require.Empty(b.t, b.Snapshot().ToRedo())
}

func TestALateListClosesAndLimitsATenantThatWasEditedSince(t *testing.T) {
	us, canada := Countries{"US"}, Countries{"CA"}
	for name, each := range map[string]struct {
		lost        []Tenant
		since, want Tenant
	}{
		"closed and limited":  {[]Tenant{{Closed: true, Countries: us}}, Tenant{SubjectRate: 7}, Tenant{SubjectRate: 7, Closed: true, Countries: us}},
		"opened again":        {[]Tenant{{Closed: true, Countries: us}, {}}, Tenant{SubjectRate: 7}, Tenant{SubjectRate: 7}},
		"limited twice":       {[]Tenant{{Countries: us}, {Countries: canada}}, Tenant{SubjectRate: 7}, Tenant{SubjectRate: 7, Countries: canada}},
		"set otherwise since": {[]Tenant{{Closed: true}, {Countries: us}}, Tenant{Closed: true, Countries: canada}, Tenant{Closed: true, Countries: canada}},
	} {
		b := newBorders(t, version.Newest)
		set := func(tenant Tenant) { b.change(func(tx *Tx) { Tenants.Put(tx, "north", tenant) }) }
		set(Tenant{})
		deliver := b.store.Lose(t, func() {
			for _, tenant := range each.lost {
				set(tenant)
			}
		})
		set(each.since)
		deliver()
		b.redoWith(b.RedoTenants)
		tenant, _ := Tenants.Get(b.Snapshot(), "north")
		require.Equal(t, each.want, *tenant, name)
	}
}

func TestZonesThatARecoveryLostAreNamedAndRefusedUntilTheyAreUploadedAgain(t *testing.T) {
	for size, lost := range map[int]bool{100: false, listedShapeBytes + 1: true} {
		b := newBorders(t, version.Newest)
		upload := func() {
			b.change(func(tx *Tx) {
				_, _, err := PutZones(tx, "/r", []byte(strings.Repeat("z", size)), 1)
				require.NoError(t, err)
			})
		}
		versions := func() int {
			all, err := b.ZoneVersions(t.Context(), "/r/")
			require.NoError(t, err)
			return len(all)
		}
		b.store.Lose(t, upload)()
		b.redoWith(b.RedoZones)
		require.Equal(t, lost, b.refused())
		require.Equal(t, lost, len(b.lost()) == 1)
		require.Equal(t, lost, versions() == 0, "an export needs the shape of every version")
		upload()
		require.False(t, b.refused())
		require.Empty(t, b.lost())
		require.Equal(t, 1, versions())
	}
}

func TestAKeyExpiresForGoodOnlyByTwoClocks(t *testing.T) {
	b := newBorders(t, version.Newest)
	b.change(func(tx *Tx) {
		APIKeys.Put(tx, "past", APIKey{Expires: time.Now().Add(-time.Minute)})
		APIKeys.Put(tx, "future", APIKey{Expires: time.Now().Add(time.Hour)})
		APIKeys.Put(tx, "lasting", APIKey{})
	})
	b.store.Ahead = 2 * time.Hour
	require.NoError(t, b.Update(t.Context(), keyExpiry.end))
	for id, key := range APIKeys.All(b.Snapshot(), "") {
		require.Equal(t, id == "past", key.Expired, id)
	}
}

func TestRevokedKeysMakeRoomForNewOnes(t *testing.T) {
	b := newBorders(t, version.Newest)
	b.change(func(tx *Tx) {
		for i := range quotas[APIKeys.name].All - 1 {
			APIKeys.Unlisted().Put(tx, fmt.Sprint(i), APIKey{})
		}
		APIKeys.Put(tx, "revoked", APIKey{Revoked: time.Now()})
	})
	create := func(id string) error {
		return b.Update(t.Context(), func(tx *Tx) error {
			MakeRoomForAPIKey(tx)
			APIKeys.Put(tx, id, APIKey{})
			return nil
		})
	}
	require.NoError(t, create("new"))
	require.ErrorContains(t, create("one too many"), "not revoked")
}
