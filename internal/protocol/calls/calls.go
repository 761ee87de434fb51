// Package calls is the format of the stream between a client and a coordinator. docs/stream.md describes it.
package calls

import (
	"bytes"
	"errors"
	"strconv"
)

const (
	// Path is the route that upgrades to a WebSocket.
	Path = "/v1/stream"
	// Subprotocol names the format and its version.
	Subprotocol = "regioncheck.v1"
	// MaxMessageBytes bounds a message from a client.
	MaxMessageBytes = 64 << 10
)

// These words begin a client's lines.
const (
	Ask     = "ask"
	Prepare = "prepare"
	Submit  = "submit"
	Ping    = "ping"
)

// These words begin a coordinator's lines.
const (
	OK      = "ok"
	Problem = "problem"
	Bye     = "bye"
)

// Append adds a line to a message. The body must hold no newline, and compact JSON never does.
func Append(message []byte, word string, id uint64, body []byte) []byte {
	message = strconv.AppendUint(append(append(message, word...), ' '), id, 10)
	return append(append(append(message, ' '), body...), '\n')
}

// ErrMalformed is the error of a line that Parse cannot read.
var ErrMalformed = errors.New("a line must be a word, a whole number under 2^53 and JSON, with a space between them")

// Parse splits a line. The word and the body share its memory.
func Parse(line []byte) (word []byte, id uint64, body []byte, err error) {
	word, rest, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
	number, body, found := bytes.Cut(rest, []byte(" "))
	if id, err = strconv.ParseUint(string(number), 10, 53); err != nil || !found {
		return nil, 0, nil, ErrMalformed
	}
	return word, id, body, nil
}
