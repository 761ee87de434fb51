package run

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"regioncheck/lab/run/report"
)

func TestAMachinesFiguresAreOfTheTimeBetweenTwoReadings(t *testing.T) {
	after := func(s float64) counters {
		n := uint64(s)
		return counters{
			at:    time.Unix(int64(s), 0),
			cpu:   procfs.CPUStat{User: s, Nice: s, System: s, SoftIRQ: s, Steal: 2 * s, Idle: 2 * s},
			nets:  procfs.NetDev{"lo": {TxBytes: 1e9 * n}, "eth0": {TxBytes: 1e6 * n, RxBytes: 2e6 * n}},
			disks: []blockdevice.Diskstats{{IOStats: blockdevice.IOStats{WriteSectors: 1e6 * n, IOsTotalTicks: 500 * n}}},
		}
	}
	want := report.Machine{User: 25, Kernel: 25, Stolen: 25, Idle: 25, MbitOut: 8, MbitIn: 16, DiskMB: 512, DiskBusy: 50}
	if got := after(12).since(after(10)); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
