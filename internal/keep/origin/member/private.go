package member

import (
	"fmt"
	"reflect"
	"strings"
)

// private reads a field that etcd does not export, and that it no longer changes. The path leads there from
// a pointer to a struct. A release of etcd that moves the field fails every start, and so every test.
func private[T any](owner any, path ...string) (value T, err error) {
	field := reflect.ValueOf(owner)
	for _, name := range path {
		if field.Kind() == reflect.Interface {
			field = field.Elem()
		}
		field = reflect.Indirect(field)
		if field.Kind() == reflect.Struct {
			field = field.FieldByName(name)
		}
	}
	isFound := false
	if field.CanAddr() {
		value, isFound = reflect.TypeAssert[T](reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem())
	}
	if !isFound {
		return value, fmt.Errorf("this program was built with a release of etcd that has no %s", strings.Join(path, "."))
	}
	return value, nil
}
