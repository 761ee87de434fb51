package quickjson

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
)

// Read sets a value that is zero, and reports whether it has. It takes only bodies that have no null, no escape and no
// unknown or repeated member, and that keep to the tags `member:"required"` and `member:"filled"`.
func Read(body []byte, value any) bool {
	r := reader{rest: body}
	return r.known(value)
}

// Unmarshal is json.Unmarshal, for a value that is zero.
func Unmarshal(body []byte, value any) error {
	if Read(body, value) {
		return nil
	}
	return json.Unmarshal(body, value)
}

type reader struct {
	rest     []byte
	decoded  []byte // the binary members share this
	declined bool
}

func (r *reader) require(ok bool) { r.declined = r.declined || !ok }

// ended reports whether all was read, and nothing declined.
func (r *reader) ended() bool {
	r.skipSpace()
	return len(r.rest) == 0 && !r.declined
}

func (r *reader) skipSpace() {
	for len(r.rest) > 0 && (r.rest[0] == ' ' || r.rest[0] == '\n' || r.rest[0] == '\r' || r.rest[0] == '\t') {
		r.rest = r.rest[1:]
	}
}

// take passes over spaces and that token, if it comes next.
func (r *reader) take(token string) bool {
	r.skipSpace()
	return r.follows(token)
}

// mark is take for one character.
func (r *reader) mark(c byte) bool {
	if len(r.rest) > 0 && r.rest[0] <= ' ' {
		r.skipSpace()
	}
	if len(r.rest) == 0 || r.rest[0] != c {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

func (r *reader) follows(text string) bool {
	if len(r.rest) < len(text) || string(r.rest[:len(text)]) != text {
		return false
	}
	r.rest = r.rest[len(text):]
	return true
}

// begin opens an object or an array, and reports whether it has a part. more does so for each further one.
func (r *reader) begin(brackets string) bool {
	r.require(r.mark(brackets[0]))
	return !r.declined && !r.mark(brackets[1])
}

func (r *reader) more(brackets string) bool {
	if r.mark(',') {
		return !r.declined
	}
	r.require(r.mark(brackets[1]))
	return false
}

// name need not be plain, since no other is a member's.
func (r *reader) name() []byte {
	name := r.quoted()
	r.require(r.mark(':'))
	return name
}

// once notes that an object's member with that bit has come.
func (r *reader) once(given *uint64, bit uint64) {
	r.require(*given&bit == 0)
	*given |= bit
}

func (r *reader) text() []byte {
	text := r.quoted()
	r.require(plain(text))
	return text
}

func (r *reader) quoted() []byte {
	r.require(r.mark('"'))
	end := bytes.IndexByte(r.rest, '"')
	if end < 0 {
		r.require(false)
		return nil
	}
	text := r.rest[:end]
	r.rest = r.rest[end+1:]
	return text
}

func (r *reader) bytes() []byte {
	const usualCount = 8
	text := r.text()
	if cap(r.decoded)-len(r.decoded) < base64.StdEncoding.DecodedLen(len(text)) || r.decoded == nil {
		r.decoded = make([]byte, 0, base64.StdEncoding.DecodedLen(min(usualCount*len(text), len(text)+len(r.rest))))
	}
	all, err := base64.StdEncoding.AppendDecode(r.decoded, text)
	r.require(err == nil)
	b := all[len(r.decoded):len(all):len(all)]
	r.decoded = all
	return b
}

func (r *reader) flag() bool {
	if r.take("true") {
		return true
	}
	r.require(r.take("false"))
	return false
}

// numeral reads a number that has no exponent.
func (r *reader) numeral() []byte {
	r.skipSpace()
	from := r.rest
	if r.follows("-"); !r.follows("0") {
		r.digits()
	}
	if r.follows(".") {
		r.digits()
	}
	return from[:len(from)-len(r.rest)]
}

func (r *reader) digits() {
	count := 0
	for count < len(r.rest) && r.rest[count]-'0' <= 9 {
		count++
	}
	r.rest = r.rest[count:]
	r.require(count > 0)
}

func (r *reader) number() float64 {
	f, err := strconv.ParseFloat(string(r.numeral()), 64)
	r.require(err == nil)
	return f
}

func (r *reader) whole(bits int) int64 {
	n, err := strconv.ParseInt(string(r.numeral()), 10, bits)
	r.require(err == nil)
	return n
}

func (r *reader) unsigned() uint64 {
	n, err := strconv.ParseUint(string(r.numeral()), 10, 64)
	r.require(err == nil)
	return n
}

// time declines the zero time, which would pass for none.
func (r *reader) time(t *time.Time) {
	from := r.rest
	// The library is stricter than package time only about a zone's offset, an hour of one digit and a comma.
	if text := r.text(); bytes.HasSuffix(text, []byte("Z")) && len(text) > 19 && text[13] == ':' && text[19] != ',' {
		r.require(t.UnmarshalText(text) == nil)
	} else {
		r.require(json.Unmarshal(from[:len(from)-len(r.rest)], t) == nil)
	}
	r.require(!t.IsZero())
}

func (r *reader) addresses(a *api.Addresses) {
	if r.skipSpace(); bytes.HasPrefix(r.rest, []byte(`"`)) {
		*a = api.Addresses{string(r.text())}
		return
	}
	*a = api.Addresses{}
	for more := r.begin("[]"); more; more = r.more("[]") {
		*a = append(*a, string(r.text()))
	}
}
