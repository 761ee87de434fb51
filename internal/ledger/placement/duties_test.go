package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALeaderIsRelievedOnlyByAReplicaThatCanDoMore(t *testing.T) {
	for name, c := range map[string]struct {
		leader, follower Duties
		after            time.Duration // 0 for never
	}{
		"no fault":                 {},
		"the same fault":           {leader: UseArchive, follower: UseArchive},
		"a worse fault":            {leader: UseArchive, follower: ReadLog},
		"the leader's bucket":      {leader: UseArchive, after: archiveReliefHold},
		"a lesser fault":           {leader: KeepList, follower: UseArchive | ReadLog, after: reliefHold},
		"one more beside the same": {leader: UseArchive | ReadLog, follower: ReadLog, after: archiveReliefHold},
	} {
		var relief Relief
		var after time.Duration
		ranked, began := []Candidate{{Name: "leader", Unable: c.leader}, {Name: "follower", Cost: time.Second, Unable: c.follower}}, time.Now()
		for passed := time.Duration(0); passed < time.Minute && after == 0; passed += 50 * time.Millisecond {
			if heirs := relief.Heirs(began.Add(passed), c.leader, ranked); len(heirs) > 0 {
				require.Equal(t, []string{"follower"}, heirs, name)
				after = passed
			}
		}
		require.Equal(t, c.after, after, name)
	}
}
