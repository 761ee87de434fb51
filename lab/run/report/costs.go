package report

import (
	"slices"

	"regioncheck/lab/run/scenario"
)

// These stand beside the kinds of node for the lab's own processes.
const (
	Lab   = "lab"   // provers' HTTPS calls
	Link  = "link"  // delay lines, and provers' exchanges with verifiers
	Proxy = "proxy" // what delays and cuts the links between nodes
)

// Sample is what the processes of one role used in one second.
type Sample struct {
	// Cores is the CPU seconds of all of them, and Busiest those of the busiest.
	Cores   float64 `json:"cores"`
	Busiest float64 `json:"busiest_cores"`
	// MemoryMB is the resident memory of the largest now, and PeakMB the most that any has had.
	MemoryMB float64 `json:"memory_mb"`
	PeakMB   float64 `json:"-"`
}

// Usage has, for each role, a sample for each second from the start of the load.
type Usage map[string][]Sample

// Add counts some processes' sample in with the rest.
func (u Usage) Add(role string, second int, s Sample) {
	for len(u[role]) <= second {
		u[role] = append(u[role], Sample{})
	}
	sum := &u[role][second]
	*sum = Sample{sum.Cores + s.Cores, max(sum.Busiest, s.Busiest), max(sum.MemoryMB, s.MemoryMB), max(sum.PeakMB, s.PeakMB)}
}

// Cost is what a role used.
type Cost struct {
	Role string `json:"role"`
	// CPUMicros is all its CPU time over the verdicts, idling and refusals included, and PeakCPUMicros that at the peak.
	CPUMicros     float64 `json:"cpu_us_per_check"`
	PeakCPUMicros float64 `json:"peak_cpu_us_per_check"`
	// PeakCores is the mean at the peak, and BusiestCores the most that one process used in one second.
	PeakCores    float64 `json:"peak_cores"`
	BusiestCores float64 `json:"busiest_cores"`
	// MemoryMB is the most that one process had.
	MemoryMB float64 `json:"peak_memory_mb"`
}

func (r *Report) measureCosts(usage Usage) {
	isPeak := peakSeconds(r.Scenario)
	for _, role := range []string{string(scenario.Verifier), string(scenario.Coordinator), string(scenario.Replica), Lab, Link, Proxy} {
		if role == Proxy && usage[role] == nil {
			continue
		}
		cost := Cost{Role: role}
		for i, sample := range usage[role] {
			cost.CPUMicros += 1e6 * sample.Cores / float64(max(1, r.Verdicts))
			cost.BusiestCores, cost.MemoryMB = max(cost.BusiestCores, sample.Busiest), max(cost.MemoryMB, sample.PeakMB)
			if i < len(isPeak) && isPeak[i] {
				cost.PeakCores += sample.Cores / float64(r.Peak.Seconds)
			}
			s := r.second(float64(1000 * i))
			if s.Roles == nil {
				s.Roles = map[string]Sample{}
			}
			s.Roles[role] = sample
		}
		cost.PeakCPUMicros = 1e6 * cost.PeakCores / max(1, r.Peak.Verdicts)
		r.Costs = append(r.Costs, cost)
	}
}

// coresOf returns the cores that a role used at the peak.
func (r *Report) coresOf(role scenario.Role) float64 {
	return r.Costs[slices.IndexFunc(r.Costs, func(c Cost) bool { return c.Role == string(role) })].PeakCores
}
