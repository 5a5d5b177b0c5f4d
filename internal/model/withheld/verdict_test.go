package withheld

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnotherClustersAnswerOverrulesNoEntry(t *testing.T) {
	var list List
	limit := Entry{Key: AgeLimitOf(""), Age: new(12), Revision: 3}
	change, err := list.Consider([]*Part{{To: Version{Cluster: 1, Era: 1, Revision: 3}, Entries: []Entry{limit}}}, Keys{})
	require.NoError(t, err)
	list.Apply(change)
	list.Keep(1)
	require.Nil(t, list.AgeLimit(Version{Cluster: 1, Era: 1, Revision: 9}, ""))
	require.Equal(t, new(12), list.AgeLimit(Version{Cluster: 2, Era: 1, Revision: 9}, ""))
}
