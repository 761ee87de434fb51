package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"regioncheck/lab/run/scenario"
)

// shareCPUs sets cores aside for the link, and gives coordinators and verifiers their own. All else keeps off the link's,
// and off each role's too if they are no more than a role's share.
func (c *Cluster) shareCPUs() error {
	if c.config.VerifierCPUs == 0 && c.config.CoordinatorCPUs == 0 && c.config.LinkCPUs == 0 {
		return nil
	}
	cpus, err := UsableCPUs()
	if err != nil {
		return err
	}
	// Labs that share a machine should seldom choose the same cores.
	first := rand.N(len(cpus))
	cpus = slices.Concat(cpus[first:], cpus[:first])
	c.linkCPUs, cpus = cpus[:c.config.LinkCPUs], cpus[c.config.LinkCPUs:]
	c.proxyCPUs = cpus
	cpus = deal(cpus, c.membersOf(scenario.Coordinator), c.config.CoordinatorCPUs)
	if verifiers := c.membersOf(scenario.Verifier); c.config.VerifierCPUs > 0 {
		c.spareCPUs = deal(cpus, verifiers, c.config.VerifierCPUs)
	} else if c.spareCPUs = cpus; len(verifiers) < len(c.members) {
		if c.spareCPUs = setApart(cpus, verifiers); c.config.Guest {
			c.guestCPUs = takeQuarter(verifiers)
		}
	}
	if c.config.VerifierCPUs > 0 || c.config.CoordinatorCPUs > 0 {
		c.proxyCPUs = c.spareCPUs // The scenario has promised those cores.
	}
	for _, m := range c.members {
		if m.cpus == nil {
			m.cpus = c.spareCPUs
		}
	}
	return nil
}

// sizeVerifiers tells verifiers that share cores of only as many as their own machines would have. Each would otherwise
// run a worker on every one.
func sizeVerifiers(verifiers []*member, machineCores int) {
	if len(verifiers) < 2 || !slices.Equal(verifiers[0].cpus, verifiers[1].cpus) {
		return
	}
	shared := cmp.Or(len(verifiers[0].cpus), machineCores)
	for _, m := range verifiers {
		m.env = []string{"GOMAXPROCS=" + strconv.Itoa(min(shared, max(1, m.Cores, shared/len(verifiers))))}
	}
}

func (c *Cluster) membersOf(role scenario.Role) []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m.Role != role })
}

// roleShare is how many of so many cores one role may have to itself. It is the verifiers' part of a check's work.
func roleShare(cpus []int) int { return len(cpus) * 3 / 5 }

// deal gives each member so many cores, and returns those that other nodes may use.
func deal(cpus []int, members []*member, each int) []int {
	taken := 0
	for _, m := range members {
		for len(m.cpus) < min(each, len(cpus)) {
			m.cpus = append(m.cpus, cpus[taken%len(cpus)])
			taken++
		}
	}
	if taken > roleShare(cpus) {
		return cpus
	}
	return cpus[taken:]
}

// setApart gives verifiers a role's share of the cores, and returns the rest. A few get their own, since busy ones that
// share cores wait as long as they run. Many share them all, where their waking seldom interrupts a coordinator or
// replica. The others may then use a quarter of those too, or one side would be full while the other had cores idle.
func setApart(cpus []int, verifiers []*member) []int {
	const least, most = 2, 4
	share := roleShare(cpus)
	if len(verifiers) == 0 || share < least {
		return cpus
	}
	if each := share / len(verifiers); each >= least {
		return deal(cpus, verifiers, min(each, most))
	}
	for _, m := range verifiers {
		m.cpus = cpus[:share]
	}
	return cpus[share-(share+1)/4:]
}

// takeQuarter takes a quarter of the cores that verifiers share, if they do.
func takeQuarter(verifiers []*member) []int {
	if len(verifiers) < 2 || !slices.Equal(verifiers[0].cpus, verifiers[1].cpus) {
		return nil
	}
	shared := verifiers[0].cpus
	for _, m := range verifiers {
		m.cpus = shared[len(shared)/4:]
	}
	return shared[:len(shared)/4]
}

// StartGuest starts a program on the cores that Config.Guest asked for, or with none on the caller's.
func (c *Cluster) StartGuest(cmd *exec.Cmd) error { return spawn(cmd, c.guestCPUs) }

// LinkCPUs returns the cores that no node uses.
func (c *Cluster) LinkCPUs() []int { return c.linkCPUs }

// KeepToSpareCPUs moves this whole process, for good, off the cores that the link and nodes have to themselves.
func (c *Cluster) KeepToSpareCPUs() error {
	if c.spareCPUs == nil {
		return nil
	}
	return Pin(os.Getpid(), c.spareCPUs)
}

// Pin moves every thread of a process to those cores.
func Pin(pid int, cpus []int) error {
	return eachThread(pid, "choosing cores", func(id int) error { return unix.SchedSetaffinity(id, cpuSet(cpus)) })
}

// giveWaySteps leave each thread a sixth of its weight.
const giveWaySteps = 8

// GiveWay lowers the nodes' priority for good. A delay line or proxy that is already running then gets a core when it
// needs one, even on a machine with none to spare. This process gives way too, with all that it starts from now on,
// unless the lines have their own cores: its lateness would count as the nodes'.
func (c *Cluster) GiveWay() (err error) {
	inherited := len(c.linkCPUs) == 0
	if inherited {
		err = lower(os.Getpid(), giveWaySteps)
	}
	for _, m := range c.members {
		m.mu.Lock()
		m.lowerAtStart = !inherited
		if m.process != nil && m.process.running() {
			for _, pid := range family(m.process.cmd.Process.Pid) {
				err = errors.Join(err, lower(pid, giveWaySteps))
			}
		}
		m.mu.Unlock()
	}
	return err
}

// lower lowers a process's priority from what it is, so that a coordinator stays ahead of its worker.
func lower(pid, steps int) error {
	inverted, err := unix.Getpriority(unix.PRIO_PROCESS, pid)
	if err == nil {
		err = eachThread(pid, "lowering a priority", func(id int) error { return unix.Setpriority(unix.PRIO_PROCESS, id, 20-inverted+steps) })
	}
	if errors.Is(err, unix.ESRCH) || errors.Is(err, os.ErrNotExist) {
		return nil // It has ended.
	}
	return err
}

// eachThread changes a setting that Linux keeps for each thread of a process.
func eachThread(pid int, doing string, set func(id int) error) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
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

// UsableCPUs lists the cores that the lab may use.
func UsableCPUs() ([]int, error) {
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
