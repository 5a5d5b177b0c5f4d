package catalogue

import (
	"crypto/rand"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// OfATrial gives the records on which a trial is founded, with its new keys. It is a cluster of its own, and has none of the
// backup's credentials, revocations or steps of the keys. It begins open, since no device can hand anything back to it.
func OfATrial(records []originapi.Record, keys *trust.Bundle) []originapi.Record {
	all := New(nil, nil)
	c := all.Credentials
	dropped := []string{
		lineageKey, all.Withheld.closed.prefix, all.Withheld.completed.prefix, c.tokens.prefix, c.runs.prefix, c.holders.prefix,
		c.serials.prefix, c.ended.prefix, c.endedAt.prefix, c.since.prefix, c.times.prefix, c.keySteps.prefix, c.restorations.prefix,
	}
	records = slices.DeleteFunc(slices.Clone(records), func(r originapi.Record) bool {
		return slices.ContainsFunc(dropped, func(prefix string) bool { return strings.HasPrefix(string(r.Key), prefix) })
	})
	own := c.keySteps.put(keys.KeysID(), keys.Step())
	return append(records,
		originapi.Record{Key: own.KeyBytes(), Value: own.ValueBytes()},
		originapi.Record{Key: []byte(lineageKey), Value: []byte(encodeValue(lineageKey, rand.Text()))})
}
