package wire

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
)

// People write JSON requests by hand, and encoding/json reads whatever it doesn't understand as
// "false". For a key such as dry_run that is the opposite of what was asked.

// byteOrderMark begins the files that some Windows programs save.
const byteOrderMark = "\uFEFF"

// TrimJSON takes off what an editor may have put around a value.
func TrimJSON(body []byte) []byte {
	return bytes.TrimSpace(bytes.TrimPrefix(body, []byte(byteOrderMark)))
}

// UnmarshalStrict is json.Unmarshal for a request. It refuses a key that v has no field for, a key
// that is given twice, a null in place of anything but a list, and the lack of a key whose field has
// the tag `wire:"required"`.
func UnmarshalStrict(body []byte, v any) error {
	body = TrimJSON(body)
	if err := json.Unmarshal(body, v); err != nil {
		return err
	}
	return checkValue(body, reflect.TypeOf(v).Elem())
}

// checkValue needs a value that json.Unmarshal has read into a t.
func checkValue(value json.RawMessage, t reflect.Type) error {
	isNull := string(value) == "null"
	switch {
	case isNull && t.Kind() != reflect.Slice:
		return errors.New("null is not a value for it")
	case readsItself(t):
		return nil
	case t.Kind() == reflect.Pointer:
		return checkValue(value, t.Elem())
	case t.Kind() == reflect.Struct:
		return checkObject(value, t)
	case t.Kind() == reflect.Slice && value[0] == '[':
		return checkList(value, t.Elem())
	}
	return nil
}

func readsItself(t reflect.Type) bool {
	pointer := reflect.PointerTo(t)
	return pointer.Implements(reflect.TypeFor[json.Unmarshaler]()) || pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

func checkList(list json.RawMessage, t reflect.Type) error {
	var items []json.RawMessage
	if err := json.Unmarshal(list, &items); err != nil {
		return err
	}
	for i, item := range items {
		if err := checkValue(item, t); err != nil {
			return fmt.Errorf("item %d: %w", i+1, err)
		}
	}
	return nil
}

func checkObject(object json.RawMessage, t reflect.Type) error {
	keys, fields := keysOf(t)
	given := make([]bool, len(keys))
	decoder := json.NewDecoder(bytes.NewReader(object))
	if _, err := decoder.Token(); err != nil {
		return err
	}
	for decoder.More() {
		key, err := decoder.Token()
		if err != nil {
			return err
		}
		i := slices.Index(keys, fmt.Sprint(key))
		if i < 0 {
			return fmt.Errorf("the key %.60q is unknown: the keys are %s", key, strings.Join(keys, ", "))
		}
		if given[i] {
			return fmt.Errorf("the key %q is given twice", key)
		}
		given[i] = true
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return err
		}
		if err := checkValue(value, fields[i].Type); err != nil {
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

// keysOf gives a struct's JSON keys, and the field of each. A field needs a tag to have a key.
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

// OnlyParameters refuses a request whose query has any parameter but the named ones, or one of them twice.
func OnlyParameters(next http.Handler, names ...string) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		query, err := url.ParseQuery(r.URL.RawQuery)
		if err != nil {
			return Errorf(http.StatusBadRequest, "the query: %v", err)
		}
		for name, values := range query {
			switch {
			case len(names) == 0:
				return Errorf(http.StatusBadRequest, "the query parameter %.60q is unknown: this request takes none", name)
			case !slices.Contains(names, name):
				return Errorf(http.StatusBadRequest, "the query parameter %.60q is unknown: this request takes %s", name, strings.Join(names, ", "))
			case len(values) > 1:
				return Errorf(http.StatusBadRequest, "the query parameter %q is given twice", name)
			}
		}
		next.ServeHTTP(w, r)
		return nil
	}
}

// NoBody refuses a request that has a body, which its sender would take to have been obeyed.
func NoBody(next Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if _, err := ReadAll(r.Body, r.ContentLength, 0); err != nil {
			return Errorf(http.StatusBadRequest, "this request takes no body")
		}
		return next(w, r)
	}
}
