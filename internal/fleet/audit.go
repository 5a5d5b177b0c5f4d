package fleet

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/trust"
)

const (
	// mostDetailBytes holds any command but a long list, and a thousand names of that.
	mostDetailBytes = 16 << 10
	// mostObjectBytes holds the names of a city's sites or titles, and leaves a transaction room for the change itself.
	mostObjectBytes = 400 << 10
)

// entryFor gives a command's entry in the audit log, or nil if the origin logs it itself, name by name.
func entryFor(r *http.Request, in any) (*originapi.Action, error) {
	if r.URL.Path == fleetapi.PathTokens || r.URL.Path == fleetapi.PathRevoke {
		return nil, nil
	}
	detail := r.URL.Query().Encode()
	if r.URL.Path != fleetapi.PathCity {
		body, err := json.Marshal(in)
		if err != nil {
			return nil, err
		}
		detail = string(body)
	}
	if len(detail) > mostDetailBytes {
		detail = fmt.Sprintf("%s... (%d bytes)", strings.ToValidUTF8(detail[:mostDetailBytes], ""), len(detail))
	}
	entry := &originapi.Action{What: strings.TrimPrefix(r.URL.Path, "/v1/"), Detail: detail}
	room := mostObjectBytes
	for _, object := range objectsOf(in) {
		room -= len(object) + 2 // and the most that CBOR adds
		if room < 0 {
			break
		}
		entry.Objects = append(entry.Objects, object)
	}
	return entry, nil
}

// objectsOf gives the titles and the access points' subjects that a command names.
func objectsOf(in any) (objects []string) {
	site := func(name string) string { return trust.Identity{Role: trust.RoleAP, Name: name}.Subject() }
	switch in := in.(type) {
	case []fleetapi.Forecast:
		for _, forecast := range in {
			objects = append(objects, forecast.Title)
		}
	case []fleetapi.Site:
		for _, s := range in {
			objects = append(objects, site(s.Name))
		}
	case fleetapi.Names:
		for _, name := range in.Names {
			objects = append(objects, site(name))
		}
	}
	return objects
}
