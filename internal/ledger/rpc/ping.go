package rpc

import (
	"context"
	"maps"
	"slices"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/placement"
)

const (
	pingEvery = 100 * time.Millisecond
	// Silence is how long a replica's announcements must be missing before it counts as out of reach.
	Silence = 4 * AnnouncementEvery
)

// One ping in paddedEvery fills a packet. A path that loses large packets then stalls the link at once, and the
// coordinator says that it is not ready before a save has to find out.
const paddedEvery = 10

var padding = make([]byte, 1600)

// ping measures the round trip until the session ends.
func (l *Link) ping(ctx context.Context, s *session) {
	for least, n := new(placement.Least), 0; ; n++ {
		ping := Frame{Kind: KindPing}
		if n%paddedEvery == 0 {
			ping.Payload = padding
		}
		began := time.Now()
		l.mu.Lock()
		s.pingedAt = began
		l.mu.Unlock()
		if _, err := l.exchange(ctx, s, nil, ping); err != nil {
			return
		}
		l.mu.Lock()
		s.pingBefore, s.lastPing, s.pingedAt = s.lastPing, time.Since(began), time.Time{}
		s.workedAt = began
		s.roundTrip = least.Note(time.Now(), s.lastPing)
		l.mu.Unlock()
		_ = sleep.For(ctx, pingEvery) // the next exchange fails too
	}
}

// RoundTrip returns the measured round trip, unless the replica is silent.
func (l *Link) RoundTrip() (time.Duration, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.session; s != nil && s.roundTrip > 0 && (time.Since(s.heardAt) < Silence || time.Since(s.heardAt) < Silence+l.look().grace) {
		return s.roundTrip, true
	}
	return 0, false
}

// Lately is RoundTrip, but does not wait for the least to be forgotten when the route has clearly grown. A replica must be near by
// this measure to take the lead. Otherwise, when all routes grow, the one whose old measurements last longest would look best.
func (l *Link) Lately() (time.Duration, bool) {
	roundTrip, heard := l.RoundTrip()
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.session; heard && s != nil && min(s.pingBefore, s.lastPing) > roundTrip+grownBy {
		return min(s.pingBefore, s.lastPing), true
	}
	return roundTrip, heard
}

// Queue returns how much longer than the round trip pings now take, unless the replica is silent.
func (l *Link) Queue() (time.Duration, bool) {
	roundTrip, heard := l.RoundTrip()
	l.mu.Lock()
	defer l.mu.Unlock()
	switch s := l.session; {
	case !heard || s == nil:
		return 0, false
	case s.pingedAt.IsZero():
		return s.lastPing - roundTrip, true
	default:
		return max(s.lastPing, time.Since(s.pingedAt)) - roundTrip, true
	}
}

// A Report is the request of KindReport: what a coordinator has measured.
type Report struct {
	// Client tells one client's reports from another's.
	Client uint64
	placement.Coordinator
}

// Encode returns the request's payload.
func (r Report) Encode() []byte {
	return appendRoundTrips(codec.AppendUvarints(nil, r.Client, r.Weight, uint64(r.Late)), r.RoundTrips)
}

// DecodeReport reads what Encode wrote.
func DecodeReport(payload []byte) (Report, error) {
	r := codec.NewReader(payload)
	report := Report{r.Uvarint(), placement.Coordinator{Weight: r.Uvarint(), Late: time.Duration(r.Uvarint()), RoundTrips: readRoundTrips(&r)}}
	return report, r.Close()
}

func appendRoundTrips(b []byte, trips placement.RoundTrips) []byte {
	return codec.AppendList(b, slices.Sorted(maps.Keys(trips)), func(b []byte, name string) []byte {
		return codec.AppendUvarints(codec.AppendBytes(b, name), uint64(trips[name]))
	})
}

func readRoundTrips(r *codec.Reader) placement.RoundTrips {
	trips := placement.RoundTrips{}
	names := codec.List(r, func() string {
		name := string(r.Bytes())
		trips[name] = time.Duration(r.Uvarint())
		return name
	})
	r.Require(len(names) == len(trips) && slices.IsSorted(names))
	return trips
}
