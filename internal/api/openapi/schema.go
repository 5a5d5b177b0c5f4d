package openapi

import (
	"go/token"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/google/jsonschema-go/jsonschema"

	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// A direction says by whose rules a type is described: package strictjson's, or those by which encoding/json writes.
type direction bool

const forRequests, forAnswers direction = true, false

// writtenAsText has the types whose JSON is not what their Go form suggests.
var writtenAsText = map[reflect.Type]*jsonschema.Schema{
	reflect.TypeFor[title.Hash](): {Type: "string", Pattern: "^[0-9a-f]{64}$"},
	reflect.TypeFor[time.Time]():  {Type: "string", Format: "date-time"},
	reflect.TypeFor[[]byte]():     {Type: "string", ContentEncoding: "base64"},
}

// contentOf gives nil for no body.
func contentOf(t reflect.Type, d direction) (object, error) {
	switch t {
	case reflect.TypeFor[routes.Nothing]():
		return nil, nil
	case reflect.TypeFor[routes.Bytes]():
		return object{wire.TypeBytes: object{}}, nil
	case reflect.TypeFor[routes.CBOR]():
		return object{wire.TypeCBOR: object{}}, nil
	case reflect.TypeFor[routes.Text]():
		return object{"text/plain": object{}}, nil
	}
	schema, err := jsonschema.ForType(t, &jsonschema.ForOptions{TypeSchemas: writtenAsText})
	if err != nil {
		return nil, err
	}
	d.adjust(t, schema)
	if d == forRequests {
		refuseNull(schema)
	}
	return object{wire.TypeJSON: object{"schema": schema}}, nil
}

// adjust goes through a type and the schema that was inferred from it.
func (d direction) adjust(t reflect.Type, schema *jsonschema.Schema) {
	switch {
	case writtenAsText[t] != nil:
	case t.Kind() == reflect.Pointer:
		d.adjust(t.Elem(), schema)
	case t.Kind() == reflect.Slice, t.Kind() == reflect.Array:
		d.adjust(t.Elem(), schema.Items)
	case t.Kind() == reflect.Map:
		d.adjust(t.Elem(), schema.AdditionalProperties)
	case t.Kind() == reflect.Struct:
		d.adjustObject(t, schema)
	}
}

func (d direction) adjustObject(t reflect.Type, schema *jsonschema.Schema) {
	if token.IsExported(t.Name()) {
		schema.Title = t.Name()
	}
	if d == forRequests {
		schema.Required = nil
	} else {
		schema.AdditionalProperties = nil
	}
	for _, field := range reflect.VisibleFields(t) {
		key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		property := schema.Properties[key]
		if property == nil {
			continue
		}
		d.adjust(field.Type, property)
		if d == forAnswers {
			continue
		}
		rule := field.Tag.Get("wire")
		if rule == "required" {
			schema.Required = append(schema.Required, key)
		}
		isOptionalList := field.Type.Kind() == reflect.Slice && rule != "required"
		if rule != "nullable" && !isOptionalList {
			refuseNull(property)
		}
	}
}

func refuseNull(schema *jsonschema.Schema) {
	others := slices.DeleteFunc(slices.Clone(schema.Types), func(name string) bool { return name == "null" })
	if len(others) == 1 {
		schema.Type, schema.Types = others[0], nil
	}
}
