package ledger

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/meter"
	"regioncheck/internal/ledger/placement"
	"regioncheck/internal/ledger/rpc"
)

const (
	// loadEvery is how often the load is traded: twice for each reading that admission takes.
	loadEvery = 25 * time.Millisecond
	// longestDistance keeps a disk whose writes pile up from passing for a slow one.
	longestDistance = 750 * time.Millisecond
)

// load is what a client knows of the saves that wait for the ledger.
type load struct {
	own      meter.Meter
	distance atomic.Int64 // a time.Duration

	mu  sync.Mutex
	all meter.Sum
}

// Load is the reading of all coordinators' saves together, except that Silent is of this client's.
func (c *Client) Load() meter.Reading {
	c.load.mu.Lock()
	defer c.load.mu.Unlock()
	r := c.load.all.Reading
	r.Silent = c.load.own.Read(time.Now(), 0).Silent
	return r
}

func (c *Client) distance() time.Duration { return time.Duration(c.load.distance.Load()) }

// tradeLoads gives the leader this client's reading in return for everyone's, until the client is closed.
func (c *Client) tradeLoads() {
	for id, ticks := rand.Uint64(), time.Tick(loadEvery); ; {
		select {
		case <-ticks:
			go c.tradeLoad(rpc.Loads{id: c.load.own.Read(time.Now(), -c.distance())}) // The leader may be further away than that.
		case <-c.closed:
			return
		}
	}
}

func (c *Client) tradeLoad(own rpc.Loads) {
	reply, err := c.tryOnce(rpc.KindLoad, own.Encode())
	if all, malformed := rpc.DecodeLoads(reply); err == nil && malformed == nil {
		c.load.mu.Lock()
		defer c.load.mu.Unlock()
		c.load.all.Add(all)
		now := time.Now()
		c.outbox.mu.Lock()
		defer c.outbox.mu.Unlock()
		c.outbox.window.Share(now, c.load.own.Read(now, 0).Waiting, c.load.all.Reading, c.distance())
		c.startSender()
	}
}

// measureDistance works out how long a save through this leader or relay takes with no queue. It needs the lock.
func (c *Client) measureDistance(to *server) {
	network := placement.Network{Replicas: map[string]placement.Replica{}, Quorum: to.announcement.View.Quorum()}
	for _, s := range c.servers {
		if s.announcement != nil {
			network.Replicas[s.name] = s.announcement.Measured
		}
	}
	distance, _ := to.link.RoundTrip()
	commit, known := network.Commit(to.announcement.Measured)
	if distance += commit; to == c.relay || !known { // Replicas that this client does not hear are on the way.
		distance += 2 * slices.Max(slices.AppendSeq([]time.Duration{0}, maps.Values(to.announcement.Measured.RoundTrips)))
	}
	c.load.distance.Store(int64(min(distance, longestDistance)))
}
