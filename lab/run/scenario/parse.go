package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/scenarios"
)

// maxSeconds is a day.
const maxSeconds = 86400

// maxTenants is the most that a cluster takes.
const maxTenants = 10_000

// Load reads a scenario file. A bare name that is not a file, such as smoke.json or smoke, is a built-in scenario.
func Load(name string) (*Scenario, error) {
	data, err := os.ReadFile(name)
	if err != nil && !strings.ContainsRune(name, os.PathSeparator) {
		builtIn, missing := scenarios.Files.ReadFile(strings.TrimSuffix(name, ".json") + ".json")
		if missing != nil {
			names, _ := fs.Glob(scenarios.Files, "*.json")
			return nil, fmt.Errorf("%w; the built-in scenarios are %s", err, strings.Join(names, ", "))
		}
		data, err = builtIn, nil
	}
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return s, nil
}

// Parse reads and checks a scenario, and fills in its defaults. An unknown field is an error.
func Parse(data []byte) (*Scenario, error) {
	if bytes.HasPrefix(data, []byte{0xff, 0xfe}) || bytes.HasPrefix(data, []byte{0xfe, 0xff}) {
		return nil, errors.New("the file is UTF-16: save it as UTF-8")
	}
	s := &Scenario{Seed: 1, Map: "fibre", Coordinators: 3, Replicas: 3}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), s, json.RejectUnknownMembers(true)); err != nil {
		return nil, err
	}
	return s, s.check()
}

func (s *Scenario) check() error {
	switch {
	case !(s.Seconds > 0 && s.Seconds <= maxSeconds):
		return fmt.Errorf("seconds must be above 0, and at most %d", maxSeconds)
	case s.Coordinators < 1 || s.Replicas < 1:
		return errors.New("coordinators and replicas must be at least 1")
	case s.VerifierCPUs < 0 || s.CoordinatorCPUs < 0:
		return errors.New("verifier_cpus and coordinator_cpus must not be negative")
	case s.LedgerMbit != 0 && s.LedgerMbit < 1:
		return errors.New("ledger_mbit must be at least 1")
	case len(s.Load) == 0:
		return errors.New("load must have at least one stream")
	}
	for i, stream := range s.Load {
		if err := stream.check(); err != nil {
			return fmt.Errorf("stream %d: %w", i+1, err)
		}
	}
	for i, fault := range s.Faults {
		if err := s.checkFault(fault); err != nil {
			return fmt.Errorf("fault %d: %w", i+1, err)
		}
	}
	return errors.Join(s.Zones.check(), s.Greedy.check(s), s.CheckChores())
}

func (s *Stream) check() error {
	switch {
	case s.Tenant == "":
		return errors.New("tenant is missing")
	case s.Tenants < 0 || s.Tenants > maxTenants || s.Tenants > 0 && s.Trial != nil:
		return fmt.Errorf("tenants is from 1 to %d, and does not go with a trial", maxTenants)
	case s.From != FromPlaces && s.From != FromSites:
		return fmt.Errorf("from is %q, not places or sites", s.From)
	case s.Transport != UDP && s.Transport != Browser:
		return fmt.Errorf("transport is %q, not udp or browser", s.Transport)
	case (s.Data || s.Cheaters["moved_data"] > 0) && (s.From != FromSites || s.Transport != UDP):
		return errors.New("data and moved_data are for servers: they need from to be sites, and transport udp")
	case s.ReadUs != nil && (!s.Data || *s.ReadUs < 0 || *s.ReadUs > 1e6):
		return errors.New("read_us needs data, and is from 0 to 1000000")
	case s.Backend != nil && !Point(*s.Backend).Valid():
		return errors.New("backend is [lat, lon], from -90 to 90 and from -180 to 180")
	case s.PrepareSeconds != 0 && (s.Transport != Browser || s.PrepareSeconds < 0 || s.PrepareSeconds >= api.IdleLife.Seconds()):
		return fmt.Errorf("prepare_seconds needs transport browser, and is from 0 to under %v", api.IdleLife.Seconds())
	case s.Returning != 0 && (s.Transport != Browser || s.Returning < 0 || s.Returning > 1):
		return errors.New("returning needs transport browser, and is a share from 0 to 1")
	case len(s.Rate) == 0:
		return errors.New("rate needs at least one [second, checks a second] point")
	case s.Subjects < 1:
		return errors.New("subjects must be at least 1")
	case s.Zipf < 0 || s.HoldSeconds < 0:
		return errors.New("zipf and hold_seconds must not be negative")
	case s.Hint < 0 || s.Hint > 1 || s.Resubmit < 0 || s.Resubmit > 1:
		return errors.New("hint and resubmit are shares, from 0 to 1")
	case s.P256 < 0 || s.P256 > 1:
		return errors.New("p256 is a share, from 0 to 1")
	case s.Trial != nil && (min(s.Trial.PassHonest, s.Trial.PassCheaters) < 0 || max(s.Trial.PassHonest, s.Trial.PassCheaters) > 1):
		return errors.New("a trial's pass_honest and pass_cheaters are shares, from 0 to 1")
	}
	return s.checkLists()
}

func (s *Stream) checkLists() error {
	for i, point := range s.Rate {
		if point[0] < 0 || point[1] < 0 || i > 0 && point[0] < s.Rate[i-1][0] {
			return fmt.Errorf("rate point %d is negative, or earlier than the one before", i+1)
		}
	}
	if weight, ok := sum(s.Regions); !ok || weight == 0 && len(s.Regions) > 0 {
		return errors.New("region weights must not be negative, or all 0")
	}
	for kind := range s.Cheaters {
		if !slices.Contains(CheaterKinds, kind) {
			return fmt.Errorf("no cheater is called %q: the kinds are %s", kind, strings.Join(CheaterKinds, ", "))
		}
	}
	if share, ok := sum(s.Cheaters); !ok || share > 1+1e-9 {
		return errors.New("cheaters' shares must not be negative, or add up to more than 1")
	}
	return s.Policy.Check()
}

// sum adds up weights, and says whether none is negative.
func sum(weights map[string]float64) (total float64, ok bool) {
	for _, w := range weights {
		if w < 0 {
			return 0, false
		}
		total += w
	}
	return total, true
}

func (s *Scenario) checkFault(f Fault) error {
	switch {
	case !slices.Contains(Actions, f.Do):
		return fmt.Errorf("do is %q, not one of %v", f.Do, Actions)
	case f.At < 0 || f.At > s.Seconds:
		return fmt.Errorf("at must be from 0 to the scenario's %g seconds", s.Seconds)
	case f.For < 0:
		return errors.New("for must not be negative")
	case f.DelayMs < 0 || f.JitterMs < 0 || (f.Do == SlowLink) != (f.Lag != Lag{}):
		return errors.New("slow_link needs a delay_ms or jitter_ms above 0, and no other fault takes them")
	}
	who, err := ParseWho(f.Who)
	if err == nil && f.Do == SlowLink && who.Role == Verifier {
		return errors.New("only a coordinator's or a replica's links can be slowed")
	}
	if err == nil && f.Do == Lie && who.Role != Verifier {
		return errors.New("only a verifier can lie")
	}
	if err == nil && f.Do == BlockProbes && who.Role != Verifier {
		return errors.New("only a verifier's probes can be blocked")
	}
	return err
}

// SetSeconds changes how long checks keep arriving, and drops the faults that would begin later.
func (s *Scenario) SetSeconds(seconds float64) error {
	s.Seconds, s.Faults = seconds, slices.DeleteFunc(s.Faults, func(f Fault) bool { return f.At >= seconds })
	return s.check()
}
