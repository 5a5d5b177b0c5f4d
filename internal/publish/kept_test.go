package publish

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// unreadOrigin has a disk that fails to read manifests or cards.
type unreadOrigin struct {
	*fakeOrigin
	failing string
}

var errDisk = wire.Errorf(http.StatusInternalServerError, "input/output error")

// Title names a manifest that can't be read by its true hash.
func (o unreadOrigin) Title(ctx context.Context, name string) (originapi.Title, error) {
	entry, err := o.fakeOrigin.Title(ctx, name)
	if o.failing != "manifest" {
		return entry, err
	}
	m := o.titles[name]
	m.SetVersion(m.Version)
	encoded, err := m.Encode()
	entry.Version, entry.Manifest = m.Version, title.Sum(encoded)
	return entry, err
}

func (o unreadOrigin) ManifestToChange(ctx context.Context, digest title.Hash) (*title.Manifest, error) {
	if o.failing == "manifest" {
		return nil, errDisk
	}
	return o.fakeOrigin.ManifestToChange(ctx, digest)
}

func (o unreadOrigin) CardToChange(context.Context, title.Hash, title.Chunk) ([]byte, error) {
	return nil, errDisk
}

func TestAReadErrorAtTheOriginTakesNoDetailAway(t *testing.T) {
	t.Parallel()
	source := filepath.Join(packaged(t, testPicture+asPackage+"-t 1 index.m3u8").write(t), "index.m3u8")
	detailed := Item{Name: "film", Source: source, Details: Details{Age: "18", Synopsis: "Dark"}}
	for _, failing := range []string{"manifest", "card"} {
		origin := newOrigin()
		_, err := Publisher{Origin: origin}.Publish(t.Context(), detailed)
		require.NoError(t, err)

		p := Publisher{Origin: unreadOrigin{origin, failing}}
		_, err = p.Publish(t.Context(), Item{Name: "film", Source: source})
		require.ErrorContains(t, err, "input/output error", failing)

		_, err = p.Publish(t.Context(), detailed)
		require.NoError(t, err, "the very same version mends the %s", failing)
		require.EqualValues(t, 1, origin.titles["film"].Version)
	}
}
