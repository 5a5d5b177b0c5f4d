package scenario

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

// nearMisses pairs each unknown key of a city.json with the key that it looks meant for, if the file lacks that one.
func nearMisses(text []byte) (pairs [][2]string) {
	var given map[string]json.RawMessage
	if json.Unmarshal(text, &given) != nil {
		return nil
	}
	var absent []string
	for field := range reflect.TypeFor[Physics]().Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		count := len(given)
		maps.DeleteFunc(given, func(other string, _ json.RawMessage) bool { return strings.EqualFold(other, key) })
		if len(given) == count {
			absent = append(absent, key)
		}
	}
	for _, unknown := range slices.Sorted(maps.Keys(given)) {
		for _, key := range absent {
			if (table.Column{Names: []string{key}}).Resembles(unknown) {
				pairs = append(pairs, [2]string{unknown, key})
				break
			}
		}
	}
	return pairs
}
