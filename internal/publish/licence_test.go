package publish

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestATitleCanBeWatchedOnlyWithinItsLicence(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	film := filepath.Join(night(t, 1), "0")
	publishWith := func(dates string) error {
		list := files{"list.csv": "title,path,from,until\nother," + film + ",,\nfilm," + film + "," + dates + "\n"}.write(t)
		items, _, err := Items(filepath.Join(list, "list.csv"))
		if err != nil {
			return err
		}
		return Publisher{Origin: c.Operator}.Release(t.Context(), items, func(_ Item, _ Result, err error) { require.NoError(t, err) })
	}
	for _, step := range []struct {
		dates string
		want  originapi.State
	}{
		{"2999-01-01,", originapi.NotYetLicensed},
		{",", originapi.NotYetLicensed},
		{"none,2020-01-01T00:00:00+01:00", originapi.NoLongerLicensed},
		{"2020-01-01,2999-01-01", originapi.Live},
	} {
		require.NoError(t, publishWith(step.dates))
		answer, err := c.Operator.Lookup(t.Context(), "film", "nonce")
		require.NoError(t, err)
		lookup, err := originapi.OpenLookup(c.Authority.Bundle, answer, "film", "nonce")
		require.NoError(t, err)
		require.Equal(t, step.want, lookup.State, step.dates)
		require.EqualValues(t, 1, lookup.Version)
	}
	entry, err := c.Operator.Title(t.Context(), "film")
	require.NoError(t, err)
	require.Equal(t, originapi.Live, entry.StateAt(time.Date(2999, 1, 1, 23, 59, 0, 0, time.UTC)), "all of the last day counts")

	require.ErrorContains(t, publishWith("01/02/2027,"), "line 3")
	require.ErrorContains(t, publishWith("2027-02-01,2027-01-01"), "ends before it begins")
}

func TestADayIsReadAsSpreadsheetsSaveItUnlessThatIsAmbiguous(t *testing.T) {
	for _, text := range []string{"2027-03-01", "2027/03/01", "01.03.2027", "1 Mar 2027", "01-MAR-2027", "1 March 2027", "Mar 1, 2027"} {
		licence, err := ParseLicence(text, "None")
		require.NoError(t, err, text)
		require.Equal(t, time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC), *licence.From, text)
	}
	for _, text := range []string{"01/03/2027", "01-03-2027", "01.03.27", "46447", "2027-02-30"} {
		_, err := ParseLicence(text, "")
		require.ErrorContains(t, err, "such as 2027-03-01", text)
	}
}
