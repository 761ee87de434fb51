package rpc

import (
	"errors"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/tree"
)

// ErrElsewhere means that the request should be made again, to whichever replica then leads.
var ErrElsewhere = errors.New("no leader has answered")

// ErrRolledBack means that the request was not carried out, since the ledger lacks its mark.
var ErrRolledBack = errors.New("the ledger has been rolled back")

// coded lists the errors that keep their meaning on the wire. The code is the place in the list, from 1.
var coded = []error{
	ErrElsewhere, entry.ErrExpired, entry.ErrConflict, entry.ErrInvalid, ErrRolledBack, tree.ErrUnprovable, entry.ErrArchive, entry.ErrStale,
}

// AppendError appends the payload of an error frame: a code, or 0, and the text.
func AppendError(b []byte, err error) []byte {
	var code byte
	for i, known := range coded {
		if errors.Is(err, known) {
			code = byte(i + 1)
		}
	}
	return append(append(b, code), err.Error()...)
}

type remoteError struct {
	text string
	is   error
}

func (e remoteError) Error() string { return e.text }
func (e remoteError) Unwrap() error { return e.is }

func decodeError(b []byte) error {
	if len(b) == 0 {
		return codec.ErrMalformed
	}
	err := remoteError{text: string(b[1:])}
	if code := int(b[0]); code > 0 && code <= len(coded) {
		err.is = coded[code-1]
	}
	return err
}
