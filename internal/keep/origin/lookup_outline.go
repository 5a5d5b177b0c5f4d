package origin

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// writeLookup sends a signed answer, with the title's outline if the caller wants that and may have it.
func (s *service) writeLookup(w http.ResponseWriter, r *http.Request, lookup originapi.Lookup, answer []byte) {
	isLiveTitle := lookup.State == originapi.Live && title.CheckName(lookup.Name) == nil
	if isLiveTitle && r.URL.Query().Has(originapi.ParameterOutline) {
		outline, err := s.openManifest(r, lookup.Manifest)
		if err == nil { // Otherwise the caller asks for it by itself, and hears why.
			defer outline.Close()
			originapi.ServeWithOutline(w, r, answer, outline)
			return
		}
	}
	wire.CBOR.WriteEncoded(w, answer)
}
