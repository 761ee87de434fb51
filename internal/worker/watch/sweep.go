package watch

// This file has what a fold does to all of its servers at once.

import (
	"maps"
	"net/netip"
	"slices"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

// sweep visits some servers, on every core. Each visit gets a fold of its own, and may touch only its server's memory and account.
func (f *fold) sweep(all []*server, visit func(own *fold, i int)) {
	const run = 4096
	shardOf := make([]uint8, len(all))
	parallel.Each(slices.Collect(slices.Chunk(all, run)), func(number int, some *[]*server) { // Each stamp is a miss of the cache.
		for i, s := range *some {
			shardOf[number*run+i] = uint8(compact.ShardOf(s.Stamp))
		}
	})
	var shards [compact.Shards][]int32
	for i, shard := range shardOf {
		shards[shard] = append(shards[shard], int32(i))
	}
	busy := slices.DeleteFunc(shards[:], func(places []int32) bool { return len(places) == 0 })
	used := make([][]borderUse, len(busy))
	parallel.Each(busy, func(shard int, places *[]int32) {
		own := *f
		own.progress = new(*f.progress)
		own.Today.Borders = nil
		own.outages = f.outages.Fork()
		for _, i := range *places {
			visit(&own, int(i))
			own.flush(all[i])
		}
		used[shard] = own.Today.Borders
	})
	for _, use := range slices.Concat(used...) {
		f.Today.Borders = withUse(f.Today.Borders, use)
	}
}

// flush comes after each event of a server. No pointer to a memory or an account may be kept across it.
func (f *fold) flush(s *server) {
	f.Memories.Flush(s.Stamp)
	f.Today.Accounts.Flush(s.Stamp)
}

// enrolled returns the servers in no order.
func (t *timeline) enrolled() []*server {
	return slices.AppendSeq(make([]*server, 0, len(t.enrolments)), maps.Values(t.enrolments))
}

// settleAll brings every account up to a time, and forgets the enrolments that 0.2.0 had ended by then.
func (f *fold) settleAll(toMs int64) {
	all := f.enrolled()
	f.sweep(all, func(own *fold, i int) {
		if s := all[i]; s.Began.Number != 0 || s.SinceMs < toMs {
			own.settle(s, toMs)
		}
	})
	for _, s := range all {
		if s.unmarkedEndMs() <= toMs {
			f.Memories.Delete(s.Stamp)
			delete(f.enrolments, s.Stamp)
		}
	}
	maps.DeleteFunc(f.ended, func(_ string, s *server) bool { return !f.endedLately(s, toMs) })
	f.SettledMs = toMs
	f.LatestMs = max(f.LatestMs, toMs)
}

// compare gives each server what the others show, and forgets the removed ones that are no longer awaited.
func (f *fold) compare(nowMs int64) {
	all := f.enrolled()
	found := state.Compare(f.samples(all, nowMs))
	f.sweep(all, func(own *fold, i int) { own.memory(all[i]).Compare(found.Of(i)) })
	if f.Memories.Len() == len(all) {
		return
	}
	for stamp, record := range f.Memories.Records() {
		if f.enrolments[stamp] != nil {
			continue
		}
		if compact.MustDecode(record, &f.peeked); !awaitsReturn(&f.peeked, nowMs) {
			f.Memories.Delete(stamp)
		}
	}
	f.makeRoom(max(mostMemories, 2*len(all)), f.ended)
}

func (f *fold) samples(all []*server, nowMs int64) []state.Sample {
	samples := make([]state.Sample, len(all))
	f.sweep(all, func(own *fold, i int) { samples[i] = own.peek(all[i]).Sample(own.outagesOf(all[i]), nowMs) })
	return samples
}

// peek returns a copy of an enrolled server's memory, which is good until the next call.
func (f *fold) peek(s *server) *state.Server {
	if record := f.Memories.Record(s.Stamp); record != nil {
		compact.MustDecode(record, &f.peeked)
		f.peeked.Terms = s.terms()
		return &f.peeked
	}
	return state.New(s.terms(), s.SinceMs)
}

// sharingIn returns the names of the servers in some networks that have a distant site's address.
func (f *fold) sharingIn(networks map[netip.Addr]bool) map[string]bool {
	if len(networks) == 0 {
		return nil
	}
	var users []*server
	for stamp, glance := range f.glances() {
		if networks[state.NetworkOf(glance.Address)] && f.enrolments[stamp] != nil {
			users = append(users, f.enrolments[stamp])
		}
	}
	names := map[string]bool{}
	for i := range state.Sharing(f.samples(users, f.LatestMs)) {
		names[users[i].Name] = true
	}
	return names
}
