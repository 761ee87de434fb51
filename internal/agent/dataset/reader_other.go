//go:build !linux

package dataset

import (
	"os"

	"golang.org/x/sync/errgroup"
)

func openUncached(path string) (*os.File, error) { return os.Open(path) }

type reader struct{}

func newReader(int) (*reader, error) { return new(reader), nil }

func (*reader) close() error { return nil }

// readAll gives each read a thread of its own.
func (*reader) readAll(reads []read) error {
	var all errgroup.Group
	for i := range reads {
		all.Go(reads[i].do)
	}
	return all.Wait()
}
