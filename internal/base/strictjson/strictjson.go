// Package strictjson reads JSON that people and other programs write. encoding/json alone takes a null, or a
// key that it doesn't know, for 0 or false. For a longitude, or a key such as dry_run, that is a wrong answer.
//
// A struct's field needs a json tag to have a key. With `wire:"required"` the key must be given, and with
// `wire:"nullable"` it may be null. So may a list that is not required, since that is how Go writes an empty one.
package strictjson

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
)

// byteOrderMark begins the files that some Windows programs save.
const byteOrderMark = "\uFEFF"

// Unmarshal is json.Unmarshal, but refuses a null, a key that is given twice, and one that v has no field for.
func Unmarshal(text []byte, v any) error { return checker{}.unmarshal(text, v) }

// UnmarshalKnown is Unmarshal for a format that others may add keys to. It passes over those, takes its own
// in any case of letters, and refuses a null for any of them that is not tagged as nullable.
func UnmarshalKnown(text []byte, v any) error { return checker{open: true}.unmarshal(text, v) }

type checker struct {
	// open is set for a format that others may add keys to.
	open bool
}

func (c checker) unmarshal(text []byte, v any) error {
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte(byteOrderMark)))
	if err := json.Unmarshal(text, v); err != nil {
		return err
	}
	return c.value(text, reflect.TypeOf(v).Elem())
}

func isNull(value json.RawMessage) bool { return string(value) == "null" }

// value needs a value that json.Unmarshal has read into a t.
func (c checker) value(value json.RawMessage, t reflect.Type) error {
	switch {
	case isNull(value):
		return errors.New("null is not a value for it")
	case readsItself(t):
	case t.Kind() == reflect.Pointer:
		return c.value(value, t.Elem())
	case t.Kind() == reflect.Struct:
		return c.object(value, t)
	case t.Kind() == reflect.Slice && value[0] == '[':
		return c.list(value, t.Elem())
	}
	if !utf8.Valid(value) { // encoding/json has put the same sign for each such byte, so two names may have become one.
		return errors.New("it is not UTF-8, as JSON must be")
	}
	return nil
}

func readsItself(t reflect.Type) bool {
	pointer := reflect.PointerTo(t)
	return pointer.Implements(reflect.TypeFor[json.Unmarshaler]()) || pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

func (c checker) list(list json.RawMessage, t reflect.Type) error {
	var items []json.RawMessage
	if err := json.Unmarshal(list, &items); err != nil {
		return err
	}
	for i, item := range items {
		if err := c.value(item, t); err != nil {
			return fmt.Errorf("item %d: %w", i+1, err)
		}
	}
	return nil
}

func (c checker) object(object json.RawMessage, t reflect.Type) error {
	keys, fields := keysOf(t)
	given := make([]bool, len(keys))
	decoder := json.NewDecoder(bytes.NewReader(object))
	if _, err := decoder.Token(); err != nil {
		return err
	}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return err
		}
		key := fmt.Sprint(token)
		i := slices.IndexFunc(keys, func(own string) bool { return own == key || c.open && strings.EqualFold(own, key) })
		switch {
		case i < 0 && c.open:
			continue
		case i < 0:
			return fmt.Errorf("the key %.60q is unknown: the keys are %s", key, strings.Join(keys, ", "))
		case given[i]:
			return fmt.Errorf("the key %q is given twice", key)
		}
		given[i] = true
		if isNull(value) && c.mayBeNull(fields[i]) {
			continue
		}
		if err := c.value(value, fields[i].Type); err != nil {
			return fmt.Errorf("the key %q: %w", key, err)
		}
	}
	for i, field := range fields {
		if !given[i] && field.Tag.Get("wire") == "required" {
			return fmt.Errorf("the key %q is missing", keys[i])
		}
	}
	return nil
}

func (c checker) mayBeNull(field reflect.StructField) bool {
	tag := field.Tag.Get("wire")
	optionalList := field.Type.Kind() == reflect.Slice && tag != "required"
	return tag == "nullable" || optionalList && !c.open
}

// keysOf gives a struct's JSON keys, and the field of each.
func keysOf(t reflect.Type) (keys []string, fields []reflect.StructField) {
	for _, field := range reflect.VisibleFields(t) {
		key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if key != "" && key != "-" {
			keys = append(keys, key)
			fields = append(fields, field)
		}
	}
	return keys, fields
}
