package pack

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

// varied returns records that have, between them, every optional field and every form of report.
func varied(tb testing.TB) (bodies [][]byte) {
	tb.Helper()
	colorado := recordtest.NewColorado(tb)
	for _, edit := range []func(*challenge.Terms){
		func(*challenge.Terms) {},
		func(c *challenge.Terms) {
			c.Trigger, c.Origin = api.TriggerTimer, &api.Origin{Within: &api.Circle{RadiusKm: 9}}
		},
		func(c *challenge.Terms) {
			c.NearKm, c.Device = new(100.0/3), &api.DevicePosition{Position: api.Point(recordtest.Denver), AccuracyKm: 0.05}
		},
		func(c *challenge.Terms) { c.Picks[2].Run, c.VerifiersDown, c.Spares, c.Speed = 1<<63, true, 2, 205.0/3 },
		func(c *challenge.Terms) { c.Expect = []netip.Prefix{netip.MustParsePrefix("2001:db8::/48")} },
		func(c *challenge.Terms) {
			c.Data, c.Slot, c.Epoch, c.Picks[0].Clock = &dataproof.Commitment{Blocks: 1 << 30}, true, 7, time.Hour
		},
	} {
		c, odd := colorado.Check(recordtest.Denver, edit), colorado.Check(recordtest.Casper, edit)
		stalled, moved := colorado.Report(1, recordtest.Casper), colorado.Report(2, recordtest.Casper)
		stalled.Status, stalled.RTT, moved.Addr = wire.Stalled, 0, netip.MustParseAddr("2001:db8::1")
		m := odd.Record.Measurements
		m[1].Report, m[2].Report = colorado.Sign(1, &odd.Record.Challenge, stalled), colorado.Sign(2, &odd.Record.Challenge, moved)
		m[3].Health, m[5].Report = api.DiscardSetAside, nil
		record.Decide(c, odd)
		bodies = append(bodies, c.Record.Encode(), odd.Record.Encode())
		c.Record.Tag, odd.Record.Tag = 0, 0
		bodies = append(bodies, c.Record.Encode(), odd.Record.Encode())
	}
	carried := colorado.Carried(recordtest.Denver, recordtest.NewHolder(tb, false), nil, nil, func(r *wire.Report) { r.Run++ })
	record.Decide(carried)
	return append(bodies, carried.Record.Encode())
}

func FuzzAnOutlineAgreesWithTheRecord(f *testing.F) {
	for _, body := range varied(f) {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var o outline
		outlined := o.read(body)
		rec, err := record.Decode(body)
		if err != nil || rec.Challenge.Format() != compactFormat {
			return
		}
		require.True(t, outlined)
		require.Equal(t, []any{rec.Challenge.ID, rec.Challenge.Region, rec.Challenge.Subject, rec.Judgement.Outcome},
			[]any{o.id(), string(o.region), string(o.subject), o.outcome})
	})
}

func TestTheCurrentFormatHasAnOutline(t *testing.T) {
	require.Equal(t, []int{taggedFormat, partsFormat}, []int{record.CurrentFormat, record.CarriedFormat}, "a record without one is packed whole, which is larger and slower")
}

// A pack keeps its name through a purge.
func TestARedactionHasTheNamesOfWhatOnlyLooksLikeARecord(t *testing.T) {
	verdicts := records(t, 1)
	verdicts[0].Body = append(slices.Clone(verdicts[0].Body), 0)
	_, err := record.Decode(verdicts[0].Body)
	require.Error(t, err)
	names := hashNames(verdicts)
	verdicts[0].Body, verdicts[0].Subject = redactionOf(verdicts[0].Body).Encode(), ""
	require.Equal(t, names, hashNames(verdicts))
}
