package load

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"regioncheck/internal/base/buffers"
)

const sheetBytes = 4 << 20

// filed holds checks until the load ends. They are encoded, since the collector would otherwise follow every pointer
// of the whole history each time, and hold up the provers while it did.
type filed[T any] struct {
	mu     sync.Mutex
	sheets [][]byte
}

func (f *filed[T]) add(c *T) error {
	line := buffers.Get()
	defer buffers.Put(line)
	if err := json.MarshalWrite(line, c); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.sheets) == 0 || len(f.sheets[len(f.sheets)-1])+line.Len() > sheetBytes {
		f.sheets = append(f.sheets, make([]byte, 0, sheetBytes))
	}
	last := &f.sheets[len(f.sheets)-1]
	*last = append(*last, line.Bytes()...)
	return nil
}

func (f *filed[T]) all() ([]T, error) {
	checks := make([][]T, len(f.sheets))
	var readers errgroup.Group
	for i, sheet := range f.sheets {
		readers.Go(func() error {
			for decoder := jsontext.NewDecoder(bytes.NewBuffer(sheet)); ; {
				var c T
				if err := json.UnmarshalDecode(decoder, &c); errors.Is(err, io.EOF) {
					return nil
				} else if err != nil {
					return err
				}
				checks[i] = append(checks[i], c)
			}
		})
	}
	err := readers.Wait()
	return slices.Concat(checks...), err
}
