//go:build !linux

package dataset

import "os"

func openUncached(path string) (*os.File, error) { return os.Open(path) }

type reader struct{}

func newReader(int) (*reader, error) { return new(reader), nil }

func (*reader) close() error { return nil }

func (*reader) readAll(reads []read) error { return readEach(reads) }
