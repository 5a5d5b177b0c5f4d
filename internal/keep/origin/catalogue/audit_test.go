package catalogue

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"velmora.example/roadside.git/internal/api/originapi"
)

func TestAPageOfTheAuditLogBeginsAtTheFirstEntryThatIsNewEnough(t *testing.T) {
	const entries, fromAFastClock = 4 * auditPage, 7
	start := time.Date(2027, 1, 6, 9, 0, 0, 0, time.UTC)
	id := func(i int) string { return fmt.Sprintf("%04d", i) }
	var index auditIndex
	for i := range 2 * entries { // Each is written twice, as an outcome is.
		i = (i * 7) % entries
		action := originapi.Action{Time: start.Add(time.Duration(i) * time.Second)}
		if i == fromAFastClock {
			action.Time = start.Add(time.Hour)
		}
		key := auditPrefix + id(i)
		require.NoError(t, index.add(&mvccpb.KeyValue{Key: []byte(key), Value: []byte(encodeValue(key, action))}, false))
	}
	require.Len(t, index.entries, entries)

	var pages []string
	since := start.Add((entries - 3) * time.Second)
	for page := index.page("", since); len(page) > 0; page = index.page(page[len(page)-1].id, since) {
		pages = append(pages, page[0].id+" to "+page[len(page)-1].id)
	}
	require.Equal(t, []string{"0007 to 0256", "0997 to 0999"}, pages)
}
