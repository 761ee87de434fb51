package compact

import (
	"iter"
	"maps"
	"sync"

	"github.com/go-json-experiment/json"
)

// Shards is how many a Table has.
const Shards = 64

// ShardOf goes by a key's first byte, which must therefore be random. Keys that begin alike are in one shard of every Table.
func ShardOf(key string) int {
	if key == "" {
		return 0
	}
	return int(key[0]) % Shards
}

// A Table maps keys to values, and holds each as its record. Like a map, it is a reference, and nil is empty and cannot be written.
//
// Get and Set leave a value open: it can be changed through its pointer until its shard is flushed, which encodes it again.
// The pointer must not be used after that. A record is never changed in place, so it may be kept.
//
// Goroutines may use different shards at once.
type Table[T any, V Value[T]] []shard[T, V]

type shard[T any, V Value[T]] struct {
	// records has every key. That of an open value is out of date.
	records map[string][]byte
	open    map[string]V
	// spare was flushed, and is used again.
	spare   V
	loading sync.Mutex
}

// Empty returns a new table of t's type.
func (Table[T, V]) Empty() Table[T, V] { return make(Table[T, V], Shards) }

// Len is the number of keys.
func (t Table[T, V]) Len() (n int) {
	for i := range t {
		n += len(t[i].records)
	}
	return n
}

// Has reports whether there is such a key.
func (t Table[T, V]) Has(key string) (found bool) {
	if t != nil {
		_, found = t[ShardOf(key)].records[key]
	}
	return found
}

// Get opens a value, or returns nil.
func (t Table[T, V]) Get(key string) V {
	s := &t[ShardOf(key)]
	if value := s.open[key]; value != nil {
		return value
	}
	record, found := s.records[key]
	if !found {
		return nil
	}
	value := s.spare
	s.spare = nil
	if value == nil {
		value = new(T)
	}
	MustDecode(record, value)
	s.open[key] = value
	return value
}

// Set gives a key a value, which is open.
func (t Table[T, V]) Set(key string, value V) {
	s := &t[ShardOf(key)]
	s.put(key, nil)
	s.open[key] = value
}

func (s *shard[T, V]) put(key string, record []byte) {
	if s.records == nil {
		s.records, s.open = map[string][]byte{}, map[string]V{}
	}
	s.records[key] = record
}

// Delete removes a key, if it is there.
func (t Table[T, V]) Delete(key string) {
	s := &t[ShardOf(key)]
	delete(s.records, key)
	delete(s.open, key)
}

// Flush encodes the open values in a key's shard.
func (t Table[T, V]) Flush(key string) { t[ShardOf(key)].flush() }

func (s *shard[T, V]) flush() {
	for key, value := range s.open {
		s.records[key] = Encode(value)
		s.spare = value
	}
	clear(s.open)
}

// Record flushes a key's shard, and returns its record or nil.
func (t Table[T, V]) Record(key string) []byte {
	t.Flush(key)
	return t[ShardOf(key)].records[key]
}

// Records flushes every shard, and yields its records. The caller may delete keys meanwhile.
func (t Table[T, V]) Records() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for i := range t {
			t[i].flush()
			for key, record := range t[i].records {
				if !yield(key, record) {
					return
				}
			}
		}
	}
}

// All is Records with a copy of each value.
func (t Table[T, V]) All() iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		for key, record := range t.Records() {
			value := V(new(T))
			if MustDecode(record, value); !yield(key, value) {
				return
			}
		}
	}
}

// Loader returns a function that adds a stored record, unless it is malformed. Several loaders may run at once, in any shards.
func (t Table[T, V]) Loader() func(key string, record []byte) error {
	trial := V(new(T))
	return func(key string, record []byte) error {
		if err := Decode(record, trial); err != nil {
			return err
		}
		s := &t[ShardOf(key)]
		s.loading.Lock()
		defer s.loading.Unlock()
		s.put(key, record)
		return nil
	}
}

// MustDecode is Decode for a Table's record, which has been encoded or checked by this process.
func MustDecode[T any, V Value[T]](record []byte, value V) {
	if err := Decode(record, value); err != nil {
		panic("compact: a table's record is malformed")
	}
}

// MarshalJSON writes it as a map.
func (t Table[T, V]) MarshalJSON() ([]byte, error) { return json.Marshal(maps.Collect(t.All())) }

// UnmarshalJSON reads a map.
func (t *Table[T, V]) UnmarshalJSON(text []byte) error {
	var values map[string]T
	err := json.Unmarshal(text, &values)
	*t = t.Empty()
	for key, value := range values {
		(*t)[ShardOf(key)].put(key, Encode(V(&value)))
	}
	return err
}
