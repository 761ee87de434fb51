package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// NoteFile is where a replica keeps its Note, in its credentials folder. It has any number of notes, as lines
// of JSON, and stands for their union. In version 1 it had one.
const NoteFile = "ledger-erasures.json"

const (
	// noteVersion is also that of 0.3.0, whose lines have no checksum and no lasting changes. That release ignores
	// both, so it can apply the erasures of this one when an operator goes back to it.
	noteVersion = 2
	// sumMember ends a line. It is the checksum of all that comes before it, without white space.
	sumMember = `,"crc32c":"%08x"}`
	sumLength = len(`,"crc32c":"00000000"}`)
)

// A Note lists a ledger's removals and lasting changes apart from its data folder, so that a recovery can apply them again.
type Note struct {
	// Founding is the term of the ledger's first entry, which no restore changes.
	Founding uint64 `json:"founding,string"`
	// Replicas names those whose lists it holds.
	Replicas []string `json:"replicas,omitzero"`
	entry.List
	// Unchecked are removals that only one replica's list has, in a line with no checksum. They are never applied,
	// since one flipped bit can turn a removal into another tenant's.
	Unchecked []entry.Removal `json:"-"`
}

type noteLine struct {
	Version int `json:"version"`
	Note
	Sum string `json:"crc32c,omitzero"`
}

var (
	// ErrOtherLedger refuses to join the notes of two ledgers.
	ErrOtherLedger = errors.New("the lists of erasures are of different ledgers")
	errNotANote    = errors.New("it is damaged, or is not a list of erasures that this version can read")
)

// ReadNote returns the union of some NoteFiles. It leaves out a last line that was cut short, whose erasures were never answered.
func ReadNote(disk vfs.FS, paths ...string) (*Note, error) {
	var reader noteReader
	for _, path := range paths {
		content, err := disklog.ReadFile(disk, path)
		if err != nil {
			return nil, err
		}
		if err := reader.read(path, content); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return reader.union(), nil
}

// A noteReader joins lines.
type noteReader struct {
	all     Note
	begun   bool
	sources map[entry.Removal]string // whose list first had each unchecked removal
}

func (r *noteReader) read(path string, content []byte) error {
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	// Each file that was joined begins with a line that names its replica, unless it is of version 1.
	source := path
	for lines, first := jsontext.NewDecoder(bytes.NewReader(content)), true; ; first = false {
		rest := bytes.TrimLeft(content[lines.InputOffset():], " \t\r\n")
		value, err := lines.ReadValue()
		if err != nil && !first && bytes.IndexByte(rest, '\n') < 0 {
			return nil
		}
		var line noteLine
		switch {
		case err != nil || !line.decode(value):
			return errNotANote
		case r.begun && line.Founding != r.all.Founding:
			return ErrOtherLedger
		case len(line.Replicas) > 0:
			source = line.Replicas[0]
		}
		r.add(source, &line)
	}
}

func (l *noteLine) decode(value jsontext.Value) (sound bool) {
	compact := value.Clone()
	if compact.Compact() != nil || json.Unmarshal(compact, l) != nil || l.Version < 1 || l.Version > noteVersion {
		return false
	}
	if l.Sum == "" {
		return len(l.Lasting) == 0 // No release wrote those without a checksum.
	}
	return bytes.Equal(compact, withSum(compact[:max(len(compact)-sumLength, 0)]))
}

func withSum(members []byte) []byte {
	return fmt.Appendf(slices.Clip(members), sumMember, disklog.Checksum(members))
}

func (r *noteReader) add(source string, line *noteLine) {
	all := &r.all
	r.begun, all.Founding, all.Replicas = true, line.Founding, union(all.Replicas, line.Replicas...)
	if line.Sum != "" {
		all.Removals, all.Lasting = append(all.Removals, line.Removals...), append(all.Lasting, line.Lasting...)
		return
	}
	if r.sources == nil {
		r.sources = map[entry.Removal]string{}
	}
	for _, removal := range line.Removals {
		if r.sources[removal] = cmp.Or(r.sources[removal], source); r.sources[removal] == source {
			all.Unchecked = append(all.Unchecked, removal)
		} else { // Two replicas' copies that agree are as good as a checksum.
			all.Removals = append(all.Removals, removal)
		}
	}
}

func (r *noteReader) union() *Note {
	// 0.4.0 listed an expiry that a restore had cut short under the name of the whole one.
	longest := map[string]entry.Removal{}
	for _, removal := range r.all.Removals {
		if other, seen := longest[removal.Name()]; !seen || removal.Whole().UpTo > other.Whole().UpTo {
			longest[removal.Name()] = removal
		}
	}
	for i := range r.all.Removals {
		r.all.Removals[i] = longest[r.all.Removals[i].Name()]
	}
	known := knownKeys{}
	r.all.List = known.add(r.all.List)
	r.all.Unchecked = slices.DeleteFunc(r.all.Unchecked, func(removal entry.Removal) bool {
		_, unseen := r.sources[removal]
		delete(r.sources, removal)
		return !unseen || known[removal.Name()]
	})
	return &r.all
}

func union(names []string, more ...string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, more))))
}

// lines encodes the note. Unchecked removals are kept as they came, with no checksum.
func (n *Note) lines() ([]byte, error) {
	line, err := json.Marshal(noteLine{Version: noteVersion, Note: *n})
	if err != nil {
		return nil, err
	}
	lines := append(withSum(line[:len(line)-1]), '\n')
	if len(n.Unchecked) == 0 {
		return lines, nil
	}
	line, err = json.Marshal(noteLine{Version: noteVersion, Note: Note{Founding: n.Founding, List: entry.List{Removals: n.Unchecked}}})
	return append(append(lines, line...), '\n'), err
}

// Write replaces a file with the note.
func (n *Note) Write(disk vfs.FS, path string) error {
	lines, err := n.lines()
	if err != nil {
		return err
	}
	return disklog.WriteFile(disk, path, lines)
}

// Lacks returns what a list has and the note does not, each once.
func (n *Note) Lacks(other entry.List) entry.List {
	known := knownKeys{}
	known.add(n.List)
	return known.add(other)
}

// Join adds what another note of the same ledger has.
func (n *Note) Join(other *Note) error {
	if n.Founding != other.Founding {
		return ErrOtherLedger
	}
	added := n.Lacks(other.List)
	n.Removals = append(n.Removals, added.Removals...)
	n.Lasting = append(n.Lasting, added.Lasting...)
	return nil
}

// knownKeys is a set of removals, by name, and of lasting changes, by id. Only a removal's name has a slash.
type knownKeys map[string]bool

// add returns those that were not yet in the set.
func (known knownKeys) add(list entry.List) (added entry.List) {
	for _, r := range list.Removals {
		if !known[r.Name()] {
			known[r.Name()], added.Removals = true, append(added.Removals, r)
		}
	}
	for _, l := range list.Lasting {
		key := l.ID
		if len(l.Writes) == 0 { // A restore may have left the change out, and the lists must say so too.
			key += " left out"
		}
		if !known[key] {
			known[key], added.Lasting = true, append(added.Lasting, l)
		}
	}
	return added
}
