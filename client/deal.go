package client

// This file chooses among the coordinators that are well. api/spread-cases.json holds Go, Node and Java to the same rules,
// and journal/spreading-checks.md has the reasons for them.

import (
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/api"
)

const (
	// Coordinators are equally near if their round trips are within nearSlack and a quarter of the shortest. It is small
	// because a check makes the trip twice, and its save may have to come all the way back. See journal/nearest-zone.md.
	nearSlack = time.Millisecond
	// A coordinator with spareCalls more than twice the open calls of another is falling behind.
	spareCalls = 8

	// A load above easyLoad counts as a wait, so that calls spill over before there is a queue. Full is as bad as fullWait.
	easyLoad, fullWait = 0.5, 50 * time.Millisecond
	// Until hardLoad, the checks of slow areas stay near and the others spill, since it is the slow ones that make the p99.
	// A check takes about slowTrips times as much longer as its submission does.
	hardLoad, slowTrips = 0.85, 3
	// A submission keeps to its issuer unless the queue there is longer than issuerPatience.
	issuerPatience = 50 * time.Millisecond
	// A full coordinator is due half as many calls as an idle one, and so is one with a queue of halfShareQueue. None is due
	// less than leastDue of that, or the client would not see its queue end.
	halfShareQueue, leastDue = 20 * time.Millisecond, 0.1

	// No coordinator is dealt over mostShare times what it is due, of about the last dealtWindow calls for each coordinator.
	mostShare, dealtWindow = 1.25, 128
	// mostAreas bounds how many areas' speeds are remembered.
	mostAreas = 1024
	// cellDegrees is the size of the area of an ask that leaves its region to the device's position.
	cellDegrees = 4
)

// An area is a hash of where checks are made. Those of one area use the same verifiers, so a coordinator serves them more
// cheaply together. Zero is none.
type area uint32

func hashOf(text string) uint32 {
	h := fnv.New32a()
	_, _ = h.Write([]byte(text)) // never fails
	return h.Sum32()
}

func areaOf(ask *api.Ask) area {
	switch {
	case len(ask.Regions) == 1:
		return area(hashOf(ask.Regions[0]))
	case len(ask.Regions) > 1 && ask.Device != nil:
		at := ask.Device.Position
		return area(hashOf(fmt.Sprintf("%d,%d", int(math.Floor(at.Lat/cellDegrees)), int(math.Floor(at.Lon/cellDegrees)))))
	}
	return area(hashOf(ask.Region))
}

// rank orders the coordinators for an area, alike in every client. This is rendezvous hashing, with MurmurHash3's finalizer.
func (a area) rank(c *coordinator) uint32 {
	h := uint32(a) ^ c.hash
	h = (h ^ h>>16) * 0x85ebca6b
	h = (h ^ h>>13) * 0xc2b2ae35
	return h ^ h>>16
}

// A wish is where a call would rather go. The zero value is anywhere.
type wish struct {
	area area
	// issuer is the URL of the coordinator that gave the challenge, which has kept room for its submission.
	issuer string
}

// A dealer spreads calls over the nearest coordinators that have room.
type dealer struct {
	dealt int
	// usual and slowness are moving means of how long a submission takes beyond its round trip: any, and one of each area.
	usual    time.Duration
	slowness map[area]time.Duration
}

// wait is how long a call would wait at a coordinator, or what its load is as bad as if that is more.
func (c *coordinator) wait(excused time.Duration) time.Duration {
	if c.load >= hardLoad {
		excused = 0
	}
	return max(c.backlog.wait, time.Duration((c.load-easyLoad)/(1-easyLoad)*float64(fullWait))-excused, 0)
}

func (c *coordinator) due() float64 {
	queue := float64(c.backlog.wait) / float64(halfShareQueue)
	return max(1/(1+max(c.load-easyLoad, 0)/(1-easyLoad)+queue*queue), leastDue)
}

// nearest returns those that are about as near as the nearest with room, and are keeping up. A random part of a
// coordinator's wait counts as distance, so the longer that is, the more of its calls it shares with farther ones.
func (d *dealer) nearest(from []*coordinator, a area, full func(*coordinator) bool) []*coordinator {
	if !slices.ContainsFunc(from, func(c *coordinator) bool { return !full(c) }) {
		return from
	}
	reach, part, excused := time.Duration(math.MaxInt64), rand.Float64(), slowTrips*max(d.slowness[a]-d.usual, 0)
	for _, c := range from {
		if !full(c) {
			reach = min(reach, c.rtt()*5/4+nearSlack+time.Duration(part*float64(c.wait(excused))))
		}
	}
	from = prefer(from, func(c *coordinator) bool { return c.rtt() <= reach })
	fewest := slices.MinFunc(from, func(a, b *coordinator) int { return a.open - b.open }).open
	return prefer(from, func(c *coordinator) bool { return c.open <= 2*fewest+spareCalls })
}

// deal returns the area's first coordinator that has not had more than its share.
func (d *dealer) deal(from, all []*coordinator, a area) (first *coordinator) {
	if a == 0 {
		a = area(rand.Uint32())
	}
	dealt, due, counted := 0.0, 0.0, 0
	for _, c := range from {
		if due += c.due(); c.counted {
			dealt, counted = dealt+c.dealt, counted+1
		}
	}
	mean := dealt / float64(max(counted, 1))
	for _, c := range from {
		if !c.counted { // It is new or back, and must not get every call until it has caught up.
			c.dealt, c.counted = mean, true
		}
	}
	dealt = 1 + mean*float64(len(from))
	for _, c := range from {
		if c.dealt < mostShare*dealt*c.due()/due && (first == nil || a.rank(c) > a.rank(first)) {
			first = c
		}
	}
	first.dealt++
	if d.dealt++; d.dealt >= dealtWindow*len(all) {
		d.dealt /= 2
		for _, c := range all {
			c.dealt /= 2
		}
	}
	return first
}

// noteSubmission takes how long one took beyond its round trip.
func (d *dealer) noteSubmission(a area, took time.Duration) {
	if a == 0 || took < 0 {
		return
	}
	if d.slowness == nil || len(d.slowness) > mostAreas {
		d.slowness = map[area]time.Duration{}
	}
	d.usual += (took - d.usual) / 256
	d.slowness[a] += (took - d.slowness[a]) / 16
}
