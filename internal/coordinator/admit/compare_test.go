package admit

import (
	"testing"
	"time"
)

// TestCandidatesCompared prints the journal's table: the worst of five seeds.
func TestCandidatesCompared(t *testing.T) {
	during, stall := span{4 * time.Second, 6 * time.Second}, []span{{time.Second, 4 * time.Second}}
	for name, wrong := range map[string]trouble{
		"60 ms": {span: during, delay: 60 * ms}, "200 ms for one": {span: during, detour: 200 * ms},
		"jitter": {span: during, delay: 10 * ms, jitter: 80 * ms}, "loss": {span: during, delay: 10 * ms, loss: 0.01},
	} {
		served := 1.0
		for seed := range uint64(5) {
			s := sim{seed: seed, link: 39000, trouble: wrong}
			large, _ := s.beside(steady(0, 12, 18000))
			served = min(served, large.goodShare(4, 12))
		}
		t.Logf("%s: served %.4f", name, served)
	}
	for name, shape := range map[string]sim{
		"thin": {link: 4700, pauses: stall}, "far": {link: 4700, pauses: stall, distance: 80 * ms}, "core": {cores: 3000, coordinators: 1},
	} {
		worst, p99, elections := 1.0, time.Duration(0), 0
		for seed := range uint64(5) {
			s, capacity := shape, shape.link+shape.cores
			s.seed = seed
			large, _ := s.beside(surge(0.6*capacity, 3*capacity))
			worst, p99, elections = min(worst, large.worstSecond(9, 14)/capacity), max(p99, large.p99(6, 14)), elections+s.elections
		}
		t.Logf("%s: worst second %.2f, p99 %v, %d elections", name, worst, p99, elections)
	}
}
