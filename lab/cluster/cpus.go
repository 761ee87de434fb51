package cluster
import "regioncheck/internal/knob"

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"regioncheck/lab/scenario"
)

// shareCPUs sets cores aside for the link, and gives each verifier its own. All else keeps off the link's, and off the
// verifiers' too if they leave at least half of the rest.
func (c *Cluster) shareCPUs() error {
	if c.config.VerifierCPUs == 0 && c.config.LinkCPUs == 0 {
		return nil
	}
	cpus, err := usableCPUs()
	if err != nil {
		return err
	}
	// Labs that share a machine should seldom choose the same cores.
	first := rand.N(len(cpus))
	cpus = slices.Concat(cpus[first:], cpus[:first])
	c.linkCPUs, cpus = cpus[:c.config.LinkCPUs], cpus[c.config.LinkCPUs:]
	each, taken := cmp.Or(c.config.VerifierCPUs, int(knob.F("XE",0)), c.fairShare(len(cpus))), 0
	for _, m := range c.members {
		for m.Role == scenario.Verifier && len(m.cpus) < min(each, len(cpus)) {
			m.cpus = append(m.cpus, cpus[taken%len(cpus)])
			taken++
		}
	}
	if c.spareCPUs = cpus; taken <= len(cpus)/2 {
		c.spareCPUs = cpus[taken:]
	}
	if n := int(knob.F("XV",0)); n > 0 {
		for _, m := range c.members {
			if m.Role == scenario.Verifier {
				m.cpus = cpus[:n]
			}
		}
		c.spareCPUs = cpus[n:]
	}
	if knob.F("XE",0) > 0 { c.spareCPUs = cpus[taken:] }
	for _, m := range c.members {
		if m.cpus == nil {
			m.cpus = c.spareCPUs
		}
	}
	return nil
}

// fairShare returns how many of so many cores each verifier gets when the scenario does not say, or 0 if they are too
// many to have their own. A few busy verifiers that share cores wait for one as long as they run.
func (c *Cluster) fairShare(cpus int) int {
	verifiers := 0
	for _, m := range c.members {
		if m.Role == scenario.Verifier {
			verifiers++
		}
	}
	const least, most = 2, 4
	if each := cpus / 2 / max(1, verifiers); each >= least {
		return min(each, most)
	}
	return 0
}

// LinkCPUs returns the cores that no node uses.
func (c *Cluster) LinkCPUs() []int { return c.linkCPUs }

// KeepToSpareCPUs moves this whole process, for good, off the cores that the link and verifiers have to themselves.
func (c *Cluster) KeepToSpareCPUs() error {
	if c.spareCPUs == nil {
		return nil
	}
	return eachThread("choosing cores", func(id int) error { return unix.SchedSetaffinity(id, cpuSet(c.spareCPUs)) })
}

// GiveWay lowers, for good, the priority of the nodes, of this process and of all that it starts from now on. A delay
// line that is already running then gets a core when it needs one, even on a machine with none to spare.
func (c *Cluster) GiveWay() error {
	const steps = 8 // which leave each thread a sixth of the line's weight
	inverted, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	nice := 20 - inverted + steps
	err = eachThread("lowering the lab's priority", func(id int) error { return unix.Setpriority(unix.PRIO_PROCESS, id, nice) })
	for _, m := range c.members {
		m.mu.Lock()
		if m.process != nil && m.process.running() {
			err = errors.Join(err, unix.Setpriority(unix.PRIO_PGRP, m.process.cmd.Process.Pid, nice))
		}
		m.mu.Unlock()
	}
	return err
}

// eachThread changes a setting that Linux keeps for each thread of this process.
func eachThread(doing string, set func(id int) error) error {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := set(id); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("%s: %w", doing, err)
		}
	}
	return nil
}

// onCPUs calls start with this thread's affinity narrowed, for a child to inherit.
func onCPUs(cpus []int, start func() error) error {
	if len(cpus) == 0 {
		return start()
	}
	var before unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &before), unix.SchedSetaffinity(0, cpuSet(cpus))); err != nil {
		return fmt.Errorf("choosing cores: %w", err)
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &before))
}

func cpuSet(cpus []int) *unix.CPUSet {
	set := new(unix.CPUSet)
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return set
}

// usableCPUs lists the cores that the lab may use.
func usableCPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil, err
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}
