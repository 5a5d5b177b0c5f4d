package passenger

import (
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATranslatorIsGivenAllThatThePageSays(t *testing.T) {
	said := map[string]bool{}
	for files, pattern := range map[string]string{
		"page/*.js":   `\btr\("([^"]+)"()`,
		"page/*.html": `>([^<>]*[a-z][^<>]*)<|(?:aria-label|placeholder|title)="([^"]+)"`,
	} {
		names, err := fs.Glob(page, files)
		require.NoError(t, err)
		for _, name := range names {
			text, err := page.ReadFile(name)
			require.NoError(t, err)
			for _, found := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
				said[found[1]+found[2]] = true
			}
		}
	}
	own, err := ReadTranslation(english)
	require.NoError(t, err)
	require.Equal(t, slices.Sorted(maps.Keys(said)), slices.Sorted(maps.Keys(own.Words)))
}

func TestATranslationIsReadAsSavedOrItsFaultIsNamed(t *testing.T) {
	_, err := ReadTranslation([]byte("\ufeff" + `{"language": "pt-BR", "words": {"{count} films": "{count} filmes", "Play": ""}}` + "\r\n"))
	require.NoError(t, err)
	for text, cause := range map[string]string{
		`{"language": "Portuguese", "words": {}}`:                      "a tag such as",
		`{"language": "pt", "words": {"Paly": "Ver"}}`:                 "doesn't say",
		`{"language": "pt", "words": {"{count} films": "{n} filmes"}}`: "in braces",
		`{"Play": "Ver"}`: "english.json",
		"\xff\xfe{\x00":   "UTF-8",
	} {
		_, err := ReadTranslation([]byte(text))
		require.ErrorContains(t, err, cause)
	}
}
