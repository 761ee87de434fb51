package witness

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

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

	topicMark = beat.TopicMark // the latest commit that the writer knows of
	// TopicFindings is that of what the writer holds against verifiers. Only the Fleet reads its body.
	TopicFindings = 1

	// maxOpened bounds the memory of notes that need not be checked again.
	maxOpened = 4096
)

// Versions counts the notes of each topic that this coordinator has written.
type Versions [beat.Topics]int

// ownNotes are those that this coordinator leaves.
type ownNotes struct {
	bodies, signed [beat.Topics][]byte
	versions       Versions
	stamp          uint64 // of the latest, in this run or an earlier one
}

// A Carrier is one stream of a verifier, as a source of notes. The zero value is ready for use.
type Carrier struct {
	tooNew atomic.Pointer[[]byte] // a note that it has brought under a later authority
}

// Write signs each note whose body has changed. Call it only after Await, or the notes would replace better ones
// of an earlier coordinator at this address.
func (b *Book) Write(wall time.Time, findings []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sign(topicMark, b.cfg.Marks.Mark(), uint64(wall.UnixNano()))
	b.sign(TopicFindings, findings, uint64(wall.UnixNano()))
}

// sign needs the lock.
func (b *Book) sign(topic int, body []byte, leastStamp uint64) {
	if bytes.Equal(body, b.own.bodies[topic]) {
		return
	}
	b.own.stamp = max(leastStamp, b.own.stamp+1)
	head := binary.BigEndian.AppendUint64([]byte{noteVersion, byte(topic)}, b.own.stamp)
	signed, err := b.cfg.Identity.Sign(notePurpose, append(head, body...))
	if err != nil {
		b.cfg.Log.Error("cannot sign a note for coordinators that start later", "error", err)
		return
	}
	b.own.bodies[topic], b.own.signed[topic] = body, signed
	b.own.versions[topic]++
}

// Unsent returns the notes that a stream lacks if it has been sent those versions, and the versions that it then has.
func (b *Book) Unsent(sent Versions) (notes [beat.Topics][]byte, now Versions) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for topic, version := range b.own.versions {
		if version != sent[topic] {
			notes[topic] = b.own.signed[topic]
		}
	}
	return notes, b.own.versions
}

// Read takes in a note of any coordinator that a verifier has brought. It fails if that verifier must not be the first witness:
// a coordinator that was put back to before a new authority cannot check the marks that would show it.
func (b *Book) Read(from *Carrier, signed []byte) error {
	if tooNew := b.takeNote(signed, false); !tooNew {
		return nil
	}
	from.tooNew.Store(new(bytes.Clone(signed)))
	if !b.Witnessed() {
		return identity.ErrLaterAuthority
	}
	return nil
}

// takeNote ignores what is no coordinator's note. One that comes first-hand from its writer is the latest, whatever its stamp.
// It reports whether the note is too new to be checked.
func (b *Book) takeNote(signed []byte, firstHand bool) (tooNew bool) {
	if b.cfg.Identity == nil {
		return false
	}
	sum := sha256.Sum256(signed)
	b.opening.Lock() // so that a stream's first beat is heard after its notes, even if another stream brought them too
	defer b.opening.Unlock()
	if b.opened[sum] && !firstHand {
		return false
	}
	note, writer, err := b.cfg.Identity.Open(notePurpose, signed)
	if errors.Is(err, identity.ErrLaterAuthority) {
		return true
	}
	if len(b.opened) >= maxOpened {
		clear(b.opened)
	}
	b.opened[sum] = true
	in := codec.NewReader(note)
	version, topic, written := in.Below(256), in.Below(256), in.Uint64()
	switch {
	case err != nil || writer.Role != identity.Coordinator || version != noteVersion:
		b.cfg.Log.Debug("ignored a note that is not a coordinator's", "error", err)
	case topic == topicMark:
		b.cfg.Marks.Require(in.Rest())
	case topic == TopicFindings:
		if writer.Name == b.cfg.Identity.Name {
			b.stampAfter(written)
		}
		b.fleet.Tell(writer.Name, written, in.Rest(), firstHand)
	}
	return false
}

// stampAfter makes this coordinator's next notes follow one of an earlier run's.
func (b *Book) stampAfter(written uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.own.stamp = max(b.own.stamp, written)
}
