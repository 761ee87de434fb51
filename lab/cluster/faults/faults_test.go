package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

func newChooser(faults ...scenario.Fault) *Chooser {
	return &Chooser{
		Scenario: &scenario.Scenario{Seed: 1, Seconds: 10, Faults: faults},
		Layout:   cluster.NewLayout([]world.Verifier{{ID: "cmh-1"}, {ID: "cmh-2"}, {ID: "den-1"}}, 2, 3),
		Leader:   func(context.Context) (string, error) { return "replica-2", nil },
		Work:     func(verifier string) uint64 { return map[string]uint64{"cmh-1": 1, "cmh-2": 9, "den-1": 5}[verifier] },
	}
}

func TestEveryWayToNameVictims(t *testing.T) {
	for who, want := range map[string][]string{
		"den-1":            {"den-1"},
		"cmh-*":            {"cmh-1", "cmh-2"},
		"verifier:busiest": {"cmh-2"},
		"coordinator:all":  {"coordinator-1", "coordinator-2"},
		"coordinator:2":    {"coordinator-2"},
		"replica:leader":   {"replica-2"},
		"replica:3":        {"replica-3"},
	} {
		got, err := newChooser(scenario.Fault{Who: who}).Victims(t.Context(), 0)
		require.NoError(t, err)
		assert.Equal(t, want, got, who)
	}
}

func TestAChoiceSparesNodesThatAreAlreadyHit(t *testing.T) {
	for seed := range uint64(20) {
		c := newChooser(scenario.Fault{At: 1, Who: "replica:follower", For: 5}, scenario.Fault{At: 2, Who: "replica:follower"})
		c.Scenario.Seed = seed
		first, err := c.Victims(t.Context(), 0)
		require.NoError(t, err)
		second, err := c.Victims(t.Context(), 1)
		require.NoError(t, err)
		assert.ElementsMatch(t, []string{"replica-1", "replica-3"}, append(first, second...))
	}
}

func TestCheckFindsFaultsWithNoVictim(t *testing.T) {
	for _, who := range []string{"phl-*", "replica:4"} {
		c := newChooser(scenario.Fault{Who: who})
		assert.ErrorContains(t, Check(c.Scenario, c.Layout), "names no node")
	}
}

// diary is a stage on which only replicas are here, and injuring takes 5 ms.
type diary struct {
	start time.Time
	mu    sync.Mutex
	lines []string
}

func (d *diary) write(what, node string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lines = append(d.lines, fmt.Sprint(time.Since(d.start), " ", what, " ", node))
}

func (d *diary) Injure(action scenario.Action, node string) bool {
	d.write(string(action), node)
	time.Sleep(5 * time.Millisecond)
	return node[0] == 'r'
}

func (d *diary) Heal(_ scenario.Action, node string) error {
	d.write("heal", node)
	return nil
}

func (d *diary) SlowLink(node string, lag scenario.Lag) (bool, func()) {
	d.write(fmt.Sprint("slow by ", lag.DelayMs), node)
	return false, func() { d.write("heal", node) }
}

func TestPlayKeepsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChooser(
			scenario.Fault{At: 1, Do: scenario.Kill, Who: "replica:leader", For: 0.5},
			scenario.Fault{At: 1.2, Do: scenario.Cut, Who: "den-1", For: 2},
			scenario.Fault{At: 4, Do: scenario.Pause, Who: "replica:1"},
			scenario.Fault{At: 5, Do: scenario.SlowLink, Who: "replica:3", For: 1, Lag: scenario.Lag{DelayMs: 60}},
		)
		stage := &diary{start: time.Now()}
		done, err := Play(t.Context(), c.Scenario, stage.start, stage, c.Victims)
		require.NoError(t, err)
		assert.Equal(t, []string{
			"1s kill replica-2", "1.2s cut den-1", "1.505s heal replica-2", "3.205s heal den-1", "4s pause replica-1",
			"5s slow by 60 replica-3", "6s heal replica-3", "10s heal replica-1",
		}, stage.lines)
		assert.Equal(t, []history.Fault{
			{FromMs: 1005, ToMs: 1505, Do: "kill", Node: "replica-2"}, {FromMs: 4005, ToMs: 10000, Do: "pause", Node: "replica-1"},
		}, done)
	})
}

func TestPlayReportsAFaultThatItCouldNotDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChooser(scenario.Fault{At: 1, Do: scenario.Kill, Who: "replica:leader", For: 1})
		c.Leader = func(context.Context) (string, error) { return "", errors.New("none") }
		done, err := Play(t.Context(), c.Scenario, time.Now(), &diary{}, c.Victims)
		assert.ErrorContains(t, err, "kill of replica:leader at 1 s")
		assert.Empty(t, done)
	})
}

func TestRandomFaultsCoverEverythingButAMajorityOfDisks(t *testing.T) {
	for _, replicas := range []int{1, 3, 5} {
		s, err := scenario.Load("disks")
		require.NoError(t, err)
		s.Seconds, s.Replicas = 2000, replicas
		s.Faults = Random(s, 7)
		assert.Equal(t, s.Faults, Random(s, 7))
		assert.NotEqual(t, s.Faults, Random(s, 8))
		text, err := json.Marshal(s)
		require.NoError(t, err)
		_, err = scenario.Parse(text)
		require.NoError(t, err)

		kinds, disks := map[string]bool{}, map[string]bool{}
		for _, f := range s.Faults {
			who, _ := scenario.ParseWho(f.Who)
			kinds[fmt.Sprint(who.Role, f.Do)] = true
			if who.Role == scenario.Replica && (f.Do == scenario.Wipe || f.Do == scenario.Rewind) {
				assert.Regexp(t, `^replica:\d$`, f.Who)
				disks[f.Who] = true
			}
			assert.Less(t, s.End(f), s.Seconds)
		}
		assert.Len(t, disks, (replicas-1)/2)
		if replicas > 1 {
			assert.Len(t, kinds, 3*len(RandomActions))
		}
	}
}
