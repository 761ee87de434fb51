package report

import (
	"fmt"
	"math"
)

// Ms is a time in milliseconds. It is endless for what never happened, and then "endless" in JSON.
type Ms float64

var endless = math.Inf(1)

// MarshalJSON implements json.Marshaler.
func (m Ms) MarshalJSON() ([]byte, error) {
	if float64(m) == endless {
		return []byte(`"endless"`), nil
	}
	return fmt.Appendf(nil, "%.3f", float64(m)), nil
}

func (m Ms) String() string {
	switch size := math.Abs(float64(m)); {
	case size == endless:
		return "endless"
	case size < 1:
		return fmt.Sprintf("%.3f", float64(m))
	case size < 1000:
		return fmt.Sprintf("%.1f", float64(m))
	default:
		return fmt.Sprintf("%.0f", float64(m))
	}
}

// Spread sums up a set of times. Each figure is one of the times, and a percentile errs upwards by under 0.4%.
type Spread struct {
	Count int `json:"count"`
	Min   Ms  `json:"min_ms"`
	P50   Ms  `json:"p50_ms"`
	P90   Ms  `json:"p90_ms"`
	P99   Ms  `json:"p99_ms"`
	P999  Ms  `json:"p999_ms"`
	Max   Ms  `json:"max_ms"`
}

// Share is how many of some checks had a property.
type Share struct {
	Count int `json:"count"`
	Of    int `json:"of"`
}

func (s *Share) add(has bool) {
	s.Of++
	if has {
		s.Count++
	}
}

func (s *Share) merge(other Share) {
	s.Count += other.Count
	s.Of += other.Of
}

// perMillion rounds up, as it counts failures.
func (s Share) perMillion() int {
	return int(math.Ceil(1e6 * float64(s.Count) / float64(max(1, s.Of))))
}

// String rounds down, so that a target is never shown as met when it is not.
func (s Share) String() string {
	if s.Of == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f%%", float64(s.Count*10000/s.Of)/100)
}
