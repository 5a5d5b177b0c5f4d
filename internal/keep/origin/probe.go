package origin

import (
	"errors"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// refuseProbe is not nil if a request only tests whether this node would send chunks, and it can't read its bucket.
// Access points test that by a name that is no hash. A real chunk is still tried, since the bucket may be back.
func (b *bucketStatus) refuseProbe(r *http.Request) error {
	fault := b.lacksBucket()
	if fault == nil || errors.Is(fault, errNoWrites) {
		return nil
	}
	if _, err := title.ParseHash(r.PathValue("hash")); err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "%s %v", b.group.Self.Name, ErrNoBucket)
	}
	return nil
}
