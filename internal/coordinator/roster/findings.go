package roster

import (
	"encoding/binary"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/beat"
)

const (
	// findingLife outlasts every challenge that a finding is about.
	findingLife = api.ChallengeLife + 10*time.Second
	// maxFindings keeps a note within a frame, whatever the names.
	maxFindings = 600
)

// A finding is what is known against one verifier. Its times are those of a view.
type finding struct {
	verifier             string
	run                  uint64
	lostUntil, slowUntil time.Duration
	slow                 bool
}

// fleetIsSlow is a finding against no one verifier. It stands for ErrClocks, and binds only its writer's next run.
var fleetIsSlow = finding{slow: true}

// hearsay is another coordinator's finding, from before this one had heard the verifier.
type hearsay struct {
	finding
	until time.Duration // it is passed on until then, on the roster's clock
}

func appendFinding(b []byte, f finding) []byte {
	b = binary.BigEndian.AppendUint64(codec.AppendBytes(b, f.verifier), f.run)
	return codec.AppendBool(codec.AppendUvarints(b, uint64(f.lostUntil), uint64(f.slowUntil)), f.slow)
}

func readFinding(r *codec.Reader) finding {
	return finding{string(r.Bytes()), r.Uint64(), time.Duration(r.Uvarint()), time.Duration(r.Uvarint()), r.Bool()}
}

// writeNotes has the witness book sign what has changed. The caller holds r.mu.
func (r *Roster) writeNotes(now time.Duration) {
	if !r.learnt || now < r.notesDue {
		return
	}
	r.notesDue = now + beat.Interval
	r.book.Write(r.wall(), codec.AppendList(nil, r.findings(now), appendFinding))
}

func (r *Roster) findings(now time.Duration) (all []finding) {
	if r.ClockDoubt(0) != nil {
		all = append(all, fleetIsSlow)
	}
	for _, m := range r.members {
		v := m.view.Load()
		f := finding{m.name, v.Run, v.lostUntil, max(v.slowUntil, v.sightedUntil), v.slow}
		if until := max(f.lostUntil, f.slowUntil); v.slow {
			all = slices.Insert(all, 0, f) // never cut off
		} else if until > 0 && until+findingLife > v.Clock+now-v.heardAt {
			all = append(all, f)
		}
	}
	for _, m := range r.members { // These notes replace the ones that it came in.
		if now < m.hearsay.until && m.view.Load().issuer == nil {
			all = append(all, m.hearsay.finding)
		}
	}
	return all[:min(len(all), maxFindings)]
}
