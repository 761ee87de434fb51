package challenge_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
)

var key = []byte(strings.Repeat("k", 32))

func keyOf(id uint32) ([]byte, bool) { return key, id == 7 }

func example() challenge.Challenge {
	return challenge.New(challenge.Terms{
		Epoch: 1 << 56, IssuedMs: 1_800_000_000_000, FreshSeconds: 300, Speed: 205, Tenant: "northline",
		Region: "US-OH", RegionHash: [32]byte{2}, Subject: "zoë", SubjectKey: [32]byte{3}, Context: "wager 7",
		Hint: &api.Point{Lat: 39.96, Lon: -83}, Expect: []netip.Prefix{netip.MustParsePrefix("2001:db8::/48"), netip.MustParsePrefix("192.0.2.1/32")},
		Policy: api.Policy{MinVerifiers: 5, Anchor: true, Waive: []api.Waiver{api.WaiveSurviveLiar}},
		Picks:  []challenge.Pick{{Verifier: "cmh-1", Listing: challenge.ListingID{4}, Run: 5, Clock: time.Hour}}, Spares: 1,
	})
}

func TestATokenOpensToItsChallenge(t *testing.T) {
	issued := example()
	opened, err := challenge.Open(issued.Seal(7, key), keyOf)
	require.NoError(t, err)
	assert.Equal(t, issued, opened)

	issued.Issuer = challenge.Issuer{Name: "c2", Rev: 1 << 50, KeyHash: "0123abcd"}
	opened, err = challenge.Open(issued.Seal(7, key), keyOf)
	require.NoError(t, err)
	assert.Equal(t, issued, opened)

	_, err = challenge.Open(issued.Seal(8, key), keyOf)
	require.ErrorIs(t, err, challenge.ErrUnknownKey)
	_, err = challenge.Open(issued.Seal(7, []byte("another key")), keyOf)
	require.ErrorIs(t, err, challenge.ErrForged)
}

// Otherwise a missing report in an older record could pass for a spare that was not called.
func TestOnlyLaterFormatsHaveSparesAndNoMoreThanTheirPicks(t *testing.T) {
	for spares, formats := range [][]int{{2, 3, 4}, {3, 4}, nil} {
		terms := example().Terms
		terms.Spares = spares
		var read []int
		for _, body := range [][]byte{recordtest.OlderBody(2, terms), recordtest.OlderBody(3, terms), challenge.New(terms).Body} {
			if _, err := challenge.Decode(body); err == nil {
				read = append(read, int(body[0]))
			}
		}
		assert.Equal(t, formats, read, "%d spares", spares)
	}
}

func TestNoAlteredTokenOpens(t *testing.T) {
	issued := example()
	token := issued.Seal(7, key)
	for i := range token {
		for _, other := range "AB_" {
			if altered := token[:i] + string(other) + token[i+1:]; altered != token {
				_, err := challenge.Open(altered, keyOf)
				require.Error(t, err, "character %d", i)
			}
		}
	}
}

// One id must mean one challenge, however its token is spelt.
func FuzzOpen(f *testing.F) {
	issued := example()
	token := issued.Seal(7, key)
	f.Add(token)
	f.Add(token[:20] + "\r\n" + token[20:])
	f.Fuzz(func(t *testing.T, token string) {
		if opened, err := challenge.Open(token, keyOf); err == nil {
			require.Equal(t, issued.ID, opened.ID)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(example().Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if decoded, err := challenge.Decode(body); err == nil && decoded.Format() == challenge.CurrentFormat {
			require.Equal(t, body, challenge.New(decoded.Terms).Body, "terms have one encoding")
			requireLayout(t, decoded)
		}
	})
}
