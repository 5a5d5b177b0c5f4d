package originapi

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/media/title"
)

// A new version takes over some things from the one before. These give a publisher those, open or not, and no chunk of the film.
const (
	PathManifest = "/v1/title/manifest" // GET
	PathCard     = "/v1/title/card"     // GET
	// ParameterManifest names the version, by its manifest's hash.
	ParameterManifest = "manifest"
)

// readOfVersion gives a 410 for what the origin doesn't have.
func (c *Client) readOfVersion(ctx context.Context, path string, manifest title.Hash, limit int64, verify func([]byte) error) ([]byte, error) {
	request := Request{Method: http.MethodGet, Path: path + "?" + ParameterManifest + "=" + manifest.String()}
	return c.read(ctx, request, limit, verify)
}

// ManifestToChange is Manifest for a publisher.
func (c *Client) ManifestToChange(ctx context.Context, digest title.Hash) (*title.Manifest, error) {
	verify := func(data []byte) error { return title.Verify(title.Object{Hash: digest, Data: data}) }
	encoded, err := c.readOfVersion(ctx, PathManifest, digest, title.MaxManifestBytes, verify)
	if err != nil {
		return nil, err
	}
	return title.Decode(encoded)
}

// CardToChange fetches and checks the card that a manifest names.
func (c *Client) CardToChange(ctx context.Context, manifest title.Hash, card title.Chunk) ([]byte, error) {
	return c.readOfVersion(ctx, PathCard, manifest, int64(card.Size), card.Verify)
}
