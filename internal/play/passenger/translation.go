package passenger

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"unicode/utf8"

	"velmora.example/roadside.git/internal/base/strictjson"
)

// Translation has the page's words in one language, by their English. Those that it lacks stay in English.
type Translation struct {
	Language string            `json:"language" wire:"required"`
	Words    map[string]string `json:"words" wire:"required"`
}

// english is the file that a translator begins with.
//
//go:embed page/english.json
var english []byte

var (
	languageTag = regexp.MustCompile(`^[A-Za-z]{2,3}(-[A-Za-z]{4})?(-[A-Za-z]{2}|-\d{3})?$`)
	placeholder = regexp.MustCompile(`\{\w*\}`)
)

// ReadTranslation reads and checks a translator's file.
func ReadTranslation(text []byte) (t Translation, err error) {
	if !utf8.Valid(text) {
		return t, errors.New("a translation must be saved as UTF-8")
	}
	var own Translation
	err = errors.Join(json.Unmarshal(english, &own), strictjson.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &t))
	if err != nil {
		return t, fmt.Errorf("a translation must have the form of /page/english.json: %w", err)
	}
	if !languageTag.MatchString(t.Language) {
		return t, fmt.Errorf("a translation's language is a tag such as pt or pt-BR, not %.40q", t.Language)
	}
	for _, words := range slices.Sorted(maps.Keys(t.Words)) {
		switch {
		case own.Words[words] == "":
			return t, fmt.Errorf("the translation into %s has %.80q, which the page doesn't say: see /page/english.json", t.Language, words)
		case t.Words[words] != "" && !slices.Equal(placeholders(words), placeholders(t.Words[words])):
			return t, fmt.Errorf("the translation into %s of %q must keep what is in braces", t.Language, words)
		}
	}
	return t, nil
}

func placeholders(words string) []string {
	return slices.Sorted(slices.Values(placeholder.FindAllString(words, -1)))
}
