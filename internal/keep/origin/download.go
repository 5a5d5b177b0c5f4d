package origin

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// serveDownload sends those of the chunks that serveChunk would.
func (s *service) serveDownload(w http.ResponseWriter, r *http.Request) error {
	var hashes []title.Hash
	err := wire.JSON.Read(r, listBytes, &hashes)
	if err != nil {
		return err
	}
	err = s.Confirm(r.Context(), nil) // The body may have taken long.
	if err != nil {
		return err
	}
	wire.SetType(w, wire.TypeBytes)
	for _, hash := range hashes {
		refusal := routes.Download.Check(&s.guard, r)
		if refusal != nil || r.Context().Err() != nil {
			break
		}
		if s.checkChunk(r, hash) != nil {
			continue
		}
		if data, err := blob.ReadAll(s.openChunk(r.Context(), hash)); err == nil {
			parts := title.EncodeBatch([]title.Object{{Hash: hash, Data: data}})
			_, _ = parts.WriteTo(w) // A failure ends the request's context.
		}
	}
	return nil
}
