package report

import (
	"cmp"
	"maps"
	"slices"
)

// Machine is what one host's kernel counted over the peak. The first five shares add up to all of its cores.
type Machine struct {
	Host string `json:"host"`
	// Roles names what runs there.
	Roles string `json:"roles"`

	User   float64 `json:"user_percent"`
	Kernel float64 `json:"kernel_percent"`
	// Stolen is what a virtual machine's host took.
	Stolen  float64 `json:"stolen_percent"`
	ForDisk float64 `json:"idle_for_disk_percent"`
	Idle    float64 `json:"idle_percent"`
	// Own is the part of User and Kernel that the run's processes used.
	Own float64 `json:"own_percent"`

	// These two are of its busiest network interface, other than loopback.
	MbitOut float64 `json:"mbit_out"`
	MbitIn  float64 `json:"mbit_in"`
	// These two are of its busiest disk.
	DiskMB   float64 `json:"disk_mb_per_s"`
	DiskBusy float64 `json:"disk_busy_percent"`
}

// printMachines shows the middle, the ninth tenth and the last of each kind of machine, by how little they were idle.
func (r *Report) printMachines(row printer) {
	kinds := map[string][]Machine{}
	for _, m := range r.Machines {
		kinds[m.Roles] = append(kinds[m.Roles], m)
	}
	if len(kinds) > 0 {
		row("\nMachines at the peak, %%\thost\tuser\tkernel\tstolen\tidle for disk\tidle\tthe run's own\tMbit/s out\tin\tdisk MB/s\tdisk busy")
	}
	for _, roles := range slices.Sorted(maps.Keys(kinds)) {
		all := slices.SortedStableFunc(slices.Values(kinds[roles]), func(a, b Machine) int { return cmp.Compare(b.Idle, a.Idle) })
		for _, rank := range slices.Compact([]int{(len(all) + 1) / 2, (9*len(all) + 9) / 10, len(all)}) {
			m := all[rank-1]
			row("%s, %d of %d\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f",
				roles, rank, len(all), m.Host, m.User, m.Kernel, m.Stolen, m.ForDisk, m.Idle, m.Own, m.MbitOut, m.MbitIn, m.DiskMB, m.DiskBusy)
		}
	}
	for _, line := range r.LeftOut {
		row("Left out before the run: %s", line)
	}
}
