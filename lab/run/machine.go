package run

// This file reads what the whole machine did at the peak.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"regioncheck/internal/base/sleep"
	"regioncheck/lab/run/report"
)

// counters are the kernel's, at one time.
type counters struct {
	at    time.Time
	cpu   procfs.CPUStat
	nets  procfs.NetDev
	disks []blockdevice.Diskstats
}

func readCounters() (c counters, err error) {
	proc, procErr := procfs.NewDefaultFS()
	block, blockErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, blockErr); err != nil {
		return c, err
	}
	stat, statErr := proc.Stat()
	nets, netErr := proc.NetDev()
	disks, diskErr := block.ProcDiskstats()
	return counters{time.Now(), stat.CPUTotal, nets, disks}, errors.Join(statErr, netErr, diskErr)
}

// since works out what a machine did between two readings.
func (c counters) since(was counters) (m report.Machine) {
	const sectorBytes = 512
	seconds := c.at.Sub(was.at).Seconds()
	shares := func(s procfs.CPUStat) [5]float64 {
		return [5]float64{s.User + s.Nice, s.System + s.IRQ + s.SoftIRQ, s.Steal, s.Iowait, s.Idle}
	}
	spent, all := shares(c.cpu), 0.0
	for i, before := range shares(was.cpu) {
		spent[i] -= before
		all += spent[i]
	}
	for i, share := range []*float64{&m.User, &m.Kernel, &m.Stolen, &m.ForDisk, &m.Idle} {
		*share = 100 * spent[i] / max(all, 0.01)
	}
	delete(c.nets, "lo")
	for name, net := range c.nets {
		m.MbitOut = max(m.MbitOut, 8e-6*float64(net.TxBytes-was.nets[name].TxBytes)/seconds)
		m.MbitIn = max(m.MbitIn, 8e-6*float64(net.RxBytes-was.nets[name].RxBytes)/seconds)
	}
	for _, disk := range c.disks {
		if i := slices.IndexFunc(was.disks, func(d blockdevice.Diskstats) bool { return d.Info == disk.Info }); i >= 0 {
			old := was.disks[i]
			m.DiskMB = max(m.DiskMB, 1e-6*sectorBytes*float64(disk.ReadSectors+disk.WriteSectors-old.ReadSectors-old.WriteSectors)/seconds)
			m.DiskBusy = max(m.DiskBusy, float64(disk.IOsTotalTicks-old.IOsTotalTicks)/10/seconds)
		}
	}
	return m
}

// watchMachine returns what the machine did during the peak, or nothing if its kernel does not say.
func (h *host) watchMachine(ctx context.Context, start time.Time) []report.Machine {
	from, to := report.PeakSpan(h.Scenario)
	_ = sleep.Until(ctx, start.Add(time.Duration(from)*time.Second))
	before, firstErr := readCounters()
	_ = sleep.Until(ctx, start.Add(time.Duration(to)*time.Second))
	after, lastErr := readCounters()
	if err := errors.Join(firstErr, lastErr); err != nil {
		h.say("the machines' figures leave out this one: %v", err)
		return nil
	}
	var roles []string
	if h.Load {
		roles = append(roles, loadRole)
	}
	for _, n := range h.cluster.Nodes() {
		roles = append(roles, string(n.Role))
	}
	slices.Sort(roles)
	m := after.since(before)
	m.Host, m.Roles = h.Name, strings.Join(slices.Compact(roles), "+")
	return []report.Machine{m}
}

// noteOwnShare says how much of the machine the run's processes used during the peak.
func (h *host) noteOwnShare() {
	from, to := report.PeakSpan(h.Scenario)
	for i := range h.result.Machines {
		for _, seconds := range h.result.Usage {
			for _, used := range seconds[min(from, len(seconds)):min(to, len(seconds))] {
				h.result.Machines[i].Own += 100 * used.Cores / float64((to-from)*h.result.Cores)
			}
		}
	}
}
