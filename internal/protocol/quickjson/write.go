// Package quickjson reads and writes the JSON of a check, and of pages of verdicts, without reflection, by code that is generated from package api.
// It gives the library's very bytes and values. It declines input that is unusual or wrong, which is the library's to read or refuse.
package quickjson

//go:generate go run ./generate generated.go

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/internal/base/buffers"
)

// Write is json.MarshalWrite. The options must not change how a valid value is written.
func Write(out io.Writer, value any, options ...json.Options) error {
	const usualSize = 4 << 10
	scratch, isBuffer := out.(*bytes.Buffer) // whose own spare room then serves
	if !isBuffer {
		scratch = buffers.Get()
		defer buffers.Put(scratch)
	}
	scratch.Grow(usualSize)
	if w := (writer{b: scratch.AvailableBuffer()}); w.known(value) && !w.declined {
		_, err := out.Write(w.b)
		return err
	}
	return json.MarshalWrite(out, value, options...)
}

type writer struct {
	b        []byte
	declined bool
}

func (w *writer) raw(s string) { w.b = append(w.b, s...) }

// end closes an object or an array that began at that offset. Each of its parts was written after a comma.
func (w *writer) end(began int, brackets string) {
	if len(w.b) == began {
		w.raw(brackets)
		return
	}
	w.b[began] = brackets[0]
	w.b = append(w.b, brackets[1])
}

// plain reports whether text is printable ASCII that needs no escape. It tests eight bytes at once, since tokens are long.
func plain(text []byte) bool {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	var odd uint64
	for ; len(text) >= 8; text = text[8:] {
		x := binary.LittleEndian.Uint64(text)
		odd |= x | (x - ' '*ones) | (x ^ '"'*ones - ones) | (x ^ '\\'*ones - ones)
	}
	for _, c := range text {
		if c < ' ' || c > 0x7f || c == '"' || c == '\\' {
			return false
		}
	}
	return odd&highs == 0
}

func (w *writer) text(s string) {
	began := len(w.b)
	if w.b = append(append(w.b, '"'), s...); plain(w.b[began+1:]) {
		w.b = append(w.b, '"')
		return
	}
	var err error
	w.b, err = jsontext.AppendQuote(w.b[:began], s)
	w.declined = w.declined || err != nil
}

func (w *writer) bytes(b []byte) {
	w.b = append(base64.StdEncoding.AppendEncode(append(w.b, '"'), b), '"')
}

func (w *writer) flag(b bool)       { w.b = strconv.AppendBool(w.b, b) }
func (w *writer) whole(n int64)     { w.b = strconv.AppendInt(w.b, n, 10) }
func (w *writer) unsigned(n uint64) { w.b = strconv.AppendUint(w.b, n, 10) }

func (w *writer) number(f float64) {
	w.b, w.declined = jsontext.AppendFloat(w.b, f, 64), w.declined || math.IsNaN(f) || math.IsInf(f, 0)
}

func (w *writer) time(t time.Time) {
	b, err := t.AppendText(append(w.b, '"'))
	if err != nil {
		w.declined = true
		return
	}
	w.b = b
	w.raw(`"`)
}

// other is for a type that has no generated writer.
func (w *writer) other(value any) {
	encoded, err := json.Marshal(value)
	w.b, w.declined = append(w.b, encoded...), w.declined || err != nil
}
