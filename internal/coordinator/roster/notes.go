package roster

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/beat"
)

// A coordinator that starts must know what the others have seen. So each
// leaves signed notes with every verifier, and a verifier begins every stream with those that it has.
//
// A note is a version (1), a topic (1), a stamp (8) and a body. The stamp orders one writer's notes. It is the
// writer's wall clock, unless that is behind an earlier note of the writer's.
const (
	notePurpose = "coordinator's note"
	noteVersion = 1

	topicMark     = beat.TopicMark // the latest commit that the writer knows of
	topicFindings = 1              // what it holds against verifiers

	// findingLife outlasts every challenge that a finding is about.
	findingLife = api.ChallengeLife + 10*time.Second
	// maxFindings keeps a note within a frame, whatever the names.
	maxFindings = 600
	// maxOpened bounds the memory of notes that need not be checked again.
	maxOpened = 4096
)

// Marks is the part of a ledger.Client that notices a rollback.
type Marks interface {
	Mark() []byte
	Require(mark []byte)
}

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

// ownNotes are those that this coordinator leaves. They are guarded by roster.mu.
type ownNotes struct {
	bodies, signed [beat.Topics][]byte
	versions       [beat.Topics]int
	due            time.Duration
	stamp          uint64 // of the latest
}

// writeNotes signs each note whose body has changed. The caller holds r.mu.
func (r *Roster) writeNotes(now time.Duration) {
	// Until it has learnt, its notes would replace better ones of an earlier coordinator at its address.
	if !r.learnt || now < r.notes.due {
		return
	}
	r.notes.due = now + beat.Interval
	bodies := [beat.Topics][]byte{topicMark: r.cfg.Marks.Mark(), topicFindings: codec.AppendList(nil, r.findings(now), appendFinding)}
	for topic, body := range bodies {
		if bytes.Equal(body, r.notes.bodies[topic]) {
			continue
		}
		r.notes.stamp = max(uint64(r.wall().UnixNano()), r.notes.stamp+1, r.told[r.cfg.Identity.Name].written+1)
		head := binary.BigEndian.AppendUint64([]byte{noteVersion, byte(topic)}, r.notes.stamp)
		signed, err := r.cfg.Identity.Sign(notePurpose, append(head, body...))
		if err != nil {
			r.cfg.Log.Error("cannot sign a note for coordinators that start later", "error", err)
			continue
		}
		r.notes.bodies[topic], r.notes.signed[topic] = body, signed
		r.notes.versions[topic]++
	}
}

func (r *Roster) findings(now time.Duration) (all []finding) {
	if r.ClockDoubt(0) != nil {
		all = append(all, fleetIsSlow)
	}
	for _, m := range r.members {
		v := m.view.Load()
		f := finding{m.name, v.Run, v.lostUntil, v.slowUntil, v.slow}
		if until := max(v.lostUntil, v.slowUntil); v.slow {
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

// unsent returns the notes that a stream has not had.
func (n *ownNotes) unsent(sent [beat.Topics]int) (notes [beat.Topics][]byte) {
	for topic, version := range n.versions {
		if version != sent[topic] {
			notes[topic] = n.signed[topic]
		}
	}
	return notes
}

// readNote takes in a note of any coordinator that a verifier has brought. It fails if that verifier must not be the first witness:
// a coordinator that was put back to before a new authority cannot check the marks that would show it.
func (r *Roster) readNote(s *stream, signed []byte) error {
	if tooNew := r.takeNote(signed, false); !tooNew {
		return nil
	}
	if s.tooNew.Store(new(bytes.Clone(signed))); !r.witnessed() {
		return identity.ErrLaterAuthority
	}
	return nil
}

// takeNote ignores what is no coordinator's note. One that comes first-hand from its writer is the latest, whatever its stamp.
// It reports whether the note is too new to be checked.
func (r *Roster) takeNote(signed []byte, firstHand bool) (tooNew bool) {
	if r.cfg.Identity == nil {
		return false
	}
	sum := sha256.Sum256(signed)
	r.opening.Lock() // so that a stream's first beat is heard after its notes, even if another stream brought them too
	defer r.opening.Unlock()
	if r.opened[sum] && !firstHand {
		return false
	}
	note, writer, err := r.cfg.Identity.Open(notePurpose, signed)
	if errors.Is(err, identity.ErrLaterAuthority) {
		return true
	}
	if len(r.opened) >= maxOpened {
		clear(r.opened)
	}
	r.opened[sum] = true
	in := codec.NewReader(note)
	version, topic, written := in.Below(256), in.Below(256), in.Uint64()
	switch {
	case err != nil || writer.Role != identity.Coordinator || version != noteVersion:
		r.cfg.Log.Debug("ignored a note that is not a coordinator's", "error", err)
	case topic == topicMark:
		r.cfg.Marks.Require(in.Rest())
	case topic == topicFindings:
		if findings := codec.List(&in, func() finding { return readFinding(&in) }); in.Close() == nil {
			r.tell(writer.Name, told{written, findings}, firstHand)
		}
	}
	return false
}
