package history

import (
	"io"
	"runtime"
	"slices"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"
)

// WriteLines writes each item as a line of JSON. It encodes on all cores, since a run has millions.
func WriteLines[T any](w io.Writer, items []T) error {
	const perCore = 4096
	buffers := make([][]byte, runtime.GOMAXPROCS(0))
	for round := range slices.Chunk(items, perCore*len(buffers)) {
		var encoders errgroup.Group
		chunks := slices.Collect(slices.Chunk(round, perCore))
		for i, chunk := range chunks {
			encoders.Go(func() error {
				buffers[i] = buffers[i][:0]
				for j := range chunk {
					line, err := json.Marshal(&chunk[j])
					if err != nil {
						return err
					}
					buffers[i] = append(append(buffers[i], line...), '\n')
				}
				return nil
			})
		}
		if err := encoders.Wait(); err != nil {
			return err
		}
		for _, buffer := range buffers[:len(chunks)] {
			if _, err := w.Write(buffer); err != nil {
				return err
			}
		}
	}
	return nil
}
