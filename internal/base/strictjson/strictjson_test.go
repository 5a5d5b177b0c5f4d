package strictjson

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type road struct {
	Names  []string    `json:"names" wire:"required"`
	Shares [][]float64 `json:"shares"`
	Next   *road       `json:"next" wire:"nullable"`
}

func TestANullIsNeverTakenForAValue(t *testing.T) {
	for text, cause := range map[string]string{
		`null`:                                "null is not a value",
		`{"names": null}`:                     `"names": null`,
		`{"names": [], "shares": [null]}`:     `"shares": item 1: null`,
		`{"names": [], "shares": [[1,null]]}`: `"shares": item 1: item 2: null`,
		`{"next": {"names": ["a", null]}}`:    `"next": the key "names": item 2: null`,
		`{"names": [], "names": ["a"]}`:       "given twice",
	} {
		require.ErrorContains(t, Unmarshal([]byte(text), new(road)), cause, text)
		require.ErrorContains(t, UnmarshalKnown([]byte(text), new(road)), cause, text)
	}
	require.ErrorContains(t, Unmarshal([]byte("null"), new([]road)), "null is not a value")
}

func TestOthersKeysPassOnlyInAnOpenFormat(t *testing.T) {
	text := []byte(`{"Names": ["a"], "next": null, "theirs": null, "theirs": 1}`)
	var got road
	require.NoError(t, UnmarshalKnown(text, &got))
	require.Equal(t, road{Names: []string{"a"}}, got)
	require.ErrorContains(t, Unmarshal(text, &got), `"Names" is unknown`)
	require.ErrorContains(t, UnmarshalKnown([]byte(`{"names": [], "NAMES": []}`), &got), "given twice")
	require.ErrorContains(t, UnmarshalKnown([]byte(`{"names": [], "shares": null}`), &got), `"shares": null`)
}

func TestTextThatIsNotUTF8IsRefused(t *testing.T) {
	inWindows1251 := []byte("{\"names\": [\"\xcc\xee\xf1\xf2\"]}")
	require.ErrorContains(t, Unmarshal(inWindows1251, new(road)), "not UTF-8")
	require.ErrorContains(t, UnmarshalKnown(inWindows1251, new(road)), "not UTF-8")
	require.NoError(t, UnmarshalKnown([]byte("{\"names\": [\"Мост\"], \"theirs\": \"\xcc\"}"), new(road)))
}
