package viewing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// filed gives the books in which a ledger puts 4 s of the title "a".
func filed(t *testing.T, origin, tablet time.Time, named string, unpublished Unpublished) map[string]Seconds {
	l := NewLedger(nil)
	claim := &Claim{Meter: 7, Statements: []Statement{{1, []Entry{{Month: named, Title: "a", Seconds: 4}}}}, Clock: tablet.Unix()}
	_, err := l.Take(origin, Sender{Credential: "tablet/bus"}, claim, unpublished)
	require.NoError(t, err)
	batch := l.Batch(origin)
	require.EqualValues(t, 1, batch.Marks[7].Number)
	return batch.Months
}

func TestTimeCountsInAMonthOnlyIfBothClocksAgreeOnIt(t *testing.T) {
	unset, midnight := time.Unix(0, 0), time.Date(2030, 4, 1, 0, 0, 0, 0, time.UTC)
	months := func(n int) time.Time { return today.AddDate(0, n, 0) }
	for name, c := range map[string]struct {
		origin, tablet time.Time
		named, want    string
	}{
		"both are right":                    {today, today, "2030-03", "2030-03"},
		"it comes late":                     {today, today, "2028-02", "2028-02"},
		"the month ends between the clocks": {midnight.Add(-time.Second), midnight, "2030-04", "2030-04"},
		"they differ within the month":      {today, today.AddDate(0, 0, 9), "2030-03", "2030-03"},
		"the tablet's is unset":             {today, unset, "1970-01", "2030-03"},
		"the tablet's was unset":            {today, today, "1970-01", "2030-03"},
		"the origin's is unset":             {unset, today, "2030-03", "2030-03"},
		"the tablet is behind":              {today, months(-6), "2029-09", "2029-09/2030-03"},
		"the tablet is ahead":               {today, months(1), "2030-04", "2030-04/2030-03"},
		"the tablet was ahead":              {today, today, "2099-01", "2099-01/2030-03"},
		"the origin is behind":              {months(-1), today, "2030-03", "2030-03/2030-02"},
		"the origin is ahead":               {months(36), today, "2030-03", "2030-03/2033-03"},
		"the claim has no clock":            {today, unset, "2030-02", "2030-02/2030-03"},
	} {
		got := map[[2]string]float64{}
		for book, names := range filed(t, c.origin, c.tablet, c.named, Unpublished{}) {
			for inBook, seconds := range names {
				period, title := ReadName(book, inBook)
				got[[2]string{period, title}] += seconds
			}
		}
		require.Equal(t, map[[2]string]float64{{c.want, "a"}: 4}, got, name)
	}
}

func TestAnUnpublishedTitlesTimeIsKeptOnlyIfTheTitleMayBeLost(t *testing.T) {
	require.Empty(t, filed(t, today, today, "2030-03", Unpublished{Titles: []string{"a"}}))
	kept := filed(t, today, today, "2030-03", Unpublished{Titles: []string{"a"}, MayBeLost: true})
	require.Equal(t, map[string]Seconds{"?/2030-03": {"2030-03 a": 4}}, kept)
}
