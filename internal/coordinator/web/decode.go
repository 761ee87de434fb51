package web

import (
	"bytes"
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"regioncheck/api"
)

// Decode reads the request's JSON body into value.
func (r *Request) Decode(value any, limit int64) error {
	body, err := r.readJSON(limit)
	if err != nil {
		return err
	}
	return Unmarshal(body, value)
}

// DecodeList returns the items of a JSON array, each still to be given to Unmarshal. It stops at
// the first item beyond most, so a long list of tiny ones costs nothing.
func (r *Request) DecodeList(most int, limit int64) ([][]byte, error) {
	body, err := r.readJSON(limit)
	if err != nil {
		return nil, err
	}
	// What is wrong within one item is left for that item's own answer.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if first, err := decoder.ReadToken(); err != nil {
		return nil, explain(err)
	} else if first.Kind() != '[' {
		return nil, api.Refuse(api.CodeBadRequest, "the body must be an array")
	}
	var items [][]byte
	for decoder.PeekKind() != ']' {
		item, err := decoder.ReadValue()
		if err != nil {
			return nil, explain(err)
		}
		end := decoder.InputOffset()
		if items = append(items, body[end-int64(len(item)):end]); len(items) > most {
			return nil, api.Refuse(api.CodeTooLarge, "the list is over the limit of %d items", most)
		}
	}
	if _, err := decoder.ReadToken(); err != nil {
		return nil, explain(err)
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, api.Refuse(api.CodeBadRequest, "the body goes on after its array")
	}
	return items, nil
}

func (r *Request) readJSON(limit int64) ([]byte, error) {
	given, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	if given = strings.ToLower(strings.TrimSpace(given)); given != "" && given != "application/json" && !strings.HasSuffix(given, "+json") {
		return nil, api.Refuse(api.CodeWrongMediaType, "the body is labelled %.80q: send JSON with Content-Type: application/json", given)
	}
	body, err := r.ReadBody(limit)
	switch {
	case err != nil:
		return nil, err
	case len(body) == 0:
		return nil, api.Refuse(api.CodeBadRequest, "the body is empty, and must be JSON")
	case bytes.HasPrefix(body, []byte("\xef\xbb\xbf")):
		return nil, api.Refuse(api.CodeBadRequest, "the body starts with a byte order mark: send UTF-8 without one")
	case bytes.HasPrefix(body, []byte("\xff\xfe")), bytes.HasPrefix(body, []byte("\xfe\xff")):
		return nil, api.Refuse(api.CodeBadRequest, "the body is UTF-16: send UTF-8 without a byte order mark")
	}
	return body, nil
}

// Unmarshal decodes a caller's JSON. It refuses unknown members, null and the lack of a required member, since
// a policy that is misspelt or unset by mistake must not pass as none, nor a missing lon as Greenwich.
func Unmarshal(body []byte, value any) error {
	if err := refuseNull(body); err != nil {
		return err
	}
	if err := json.Unmarshal(body, value, json.RejectUnknownMembers(true)); err != nil {
		return explain(err)
	}
	return checkBody(body, reflect.TypeOf(value))
}

func refuseNull(body []byte) error {
	if !bytes.Contains(body, []byte("null")) {
		return nil
	}
	for decoder := jsontext.NewDecoder(bytes.NewBuffer(body)); ; {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return explain(err)
		}
		if token.Kind() == 'n' {
			return api.Refuse(api.CodeBadRequest, "%s is null: give a value, or leave it out", place(decoder.StackPointer()))
		}
	}
}

// explain words a decoding error in the caller's terms, and not in Go's.
func explain(err error) error {
	fault := fmt.Sprintf("the body is not JSON: %.200v", err)
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		fault = fmt.Sprintf("the body is not JSON: %.200v, after %d bytes", syntax.Err, syntax.ByteOffset)
		if errors.Is(err, jsontext.ErrDuplicateName) {
			fault = place(syntax.JSONPointer) + " is given more than once"
		}
	} else if meaning, ok := errors.AsType[*json.SemanticError](err); ok {
		if fault = place(meaning.JSONPointer); errors.Is(err, json.ErrUnknownName) {
			fault += " is not a known member"
		} else {
			fault += " must be " + wanted(meaning.GoType)
		}
	}
	return api.Refuse(api.CodeBadRequest, "%s", fault)
}

// place names a value as the API's other messages do, such as policy.anchor.
func place(pointer jsontext.Pointer) string {
	return fmt.Sprintf("%.120s", cmp.Or(strings.ReplaceAll(strings.TrimPrefix(string(pointer), "/"), "/", "."), "the body"))
}

func wanted(t reflect.Type) string {
	if t == nil || reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
		return "a string of the right form"
	}
	switch t.Kind() {
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	case reflect.Float64:
		return "a number"
	case reflect.Struct, reflect.Map:
		return "an object"
	case reflect.Slice:
		if t.Elem().Kind() == reflect.Uint8 {
			return "a string of standard, padded base64"
		}
		return "an array"
	default:
		return "a whole number within its range"
	}
}
