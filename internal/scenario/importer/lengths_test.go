package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/importer"
)

func TestLengthsThatAreFractionsOfADayAreRefused(t *testing.T) {
	c := town(t)
	c.Associations, c.Start = []string{write(t, "log.csv", "mac,ap,start,duration\nm,A,500,0.000231481\nm,A,600,0.000347222\n")}, "00:10"
	_, _, _, err := importer.Import(c)
	require.ErrorContains(t, err, "fractions of a day")

	c.Associations = []string{write(t, "log.csv", "mac,ap,start,duration\nm,A,500,20\nm,A,600,30\nm,B,640,0.0002\nm,B,650,0.0002\n")}
	city, live, notes := run(t, c)
	require.Equal(t, []string{"A 0-30"}, passes(city, live.Period))
	require.Contains(t, notes, "2 stays dropped: they take no time")
}
