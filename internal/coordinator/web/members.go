package web

// This file checks what a decoded value cannot show: whether a member that is zero was given. A field's tag
// `member:"required"` refuses a body without it, and `member:"filled"` one that gives it as an empty string.
// A date that may be left out is refused if it is given as the zero time, which would pass for none.

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/api"
)

type member struct {
	name, rule string
	of         reflect.Type
}

// optionalDate is the rule of each such date.
const optionalDate = "date"

var knownMembers sync.Map // from a struct's type to its []member

func membersOf(t reflect.Type) []member {
	if known, ok := knownMembers.Load(t); ok {
		return known.([]member)
	}
	var members []member
	for _, field := range reflect.VisibleFields(t) {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		rule := field.Tag.Get("member")
		if field.Type == reflect.TypeFor[time.Time]() && options == "omitzero" {
			rule = optionalDate
		}
		if name != "" {
			members = append(members, member{name, rule, field.Type})
		}
	}
	knownMembers.Store(t, members)
	return members
}

var decoders = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// checkBody is checkMembers for a whole body.
func checkBody(body []byte, t reflect.Type) error {
	decoder := decoders.Get().(*jsontext.Decoder)
	defer decoders.Put(decoder)
	decoder.Reset(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true))
	return checkMembers(decoder, t)
}

// checkMembers reads a value that is known to decode as a t.
func checkMembers(decoder *jsontext.Decoder, t reflect.Type) error {
	switch kind := decoder.PeekKind(); {
	case t.Kind() == reflect.Pointer:
		return checkMembers(decoder, t.Elem())
	case kind == '{' && t.Kind() == reflect.Struct:
		return checkObject(decoder, membersOf(t))
	case kind == '[' && t.Kind() == reflect.Slice:
		_, err := decoder.ReadToken()
		for err == nil && decoder.PeekKind() != ']' {
			err = checkMembers(decoder, t.Elem())
		}
		if err == nil {
			_, err = decoder.ReadToken()
		}
		return err
	}
	return decoder.SkipValue()
}

func checkObject(decoder *jsontext.Decoder, members []member) error {
	given := make([]bool, len(members))
	_, err := decoder.ReadToken()
	for err == nil {
		var token jsontext.Token
		if token, err = decoder.ReadToken(); err != nil || token.Kind() == '}' {
			break
		}
		name := token.String()
		if i := slices.IndexFunc(members, func(m member) bool { return m.name == name }); i < 0 {
			err = decoder.SkipValue()
		} else {
			given[i], err = true, members[i].check(decoder)
		}
	}
	for i, m := range members {
		if err == nil && m.rule == "required" && !given[i] {
			return api.Refuse(api.CodeBadRequest, "%s is missing", place(decoder.StackPointer().AppendToken(m.name)))
		}
	}
	return err
}

func (m member) check(decoder *jsontext.Decoder) error {
	if m.rule == optionalDate {
		return checkDate(decoder)
	}
	if m.rule != "filled" {
		return checkMembers(decoder, m.of)
	}
	value, err := decoder.ReadValue()
	if bytes.Equal(value, []byte(`""`)) {
		return api.Refuse(api.CodeBadRequest, "%s is empty: give a value, or leave it out", place(decoder.StackPointer()))
	}
	return err
}

func checkDate(decoder *jsontext.Decoder) error {
	value, err := decoder.ReadValue()
	var date time.Time
	if json.Unmarshal(value, &date) == nil && date.IsZero() {
		return api.Refuse(api.CodeBadRequest, "%s is in the year 1, as a date that was never set is: give a date, or leave it out", place(decoder.StackPointer()))
	}
	return err
}
