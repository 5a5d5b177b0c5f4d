package fleet

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// mostDetailBytes holds any command but a long list, and a thousand names of that.
	mostDetailBytes = 16 << 10
	// mostObjectBytes holds the names of a city's sites or titles, and leaves a transaction room for the change itself.
	mostObjectBytes = 400 << 10
)

// orderFor says what a command does. The origin logs a credential's changes itself, name by name.
func orderFor(r *http.Request, in any) (origin.Order, error) {
	switch r.URL.Path {
	case fleetapi.PathTokens:
		return origin.Order{Intent: originapi.Action{What: "token", Objects: objectsOf(in)}}, nil
	case fleetapi.PathRevoke:
		return origin.Order{Intent: originapi.Action{What: "revoke", Objects: objectsOf(in)}}, nil
	}
	detail := r.URL.Query().Encode()
	if r.URL.Path != fleetapi.PathCity {
		body, err := json.Marshal(in)
		if err != nil {
			return origin.Order{}, err
		}
		detail = string(body)
	}
	if len(detail) > mostDetailBytes {
		detail = fmt.Sprintf("%s... (%d bytes)", strings.ToValidUTF8(detail[:mostDetailBytes], ""), len(detail))
	}
	entry := originapi.Action{What: strings.TrimPrefix(r.URL.Path, "/v1/"), Detail: detail}
	room := mostObjectBytes
	for _, object := range objectsOf(in) {
		room -= len(object) + 2 // and the most that CBOR adds
		if room < 0 {
			break
		}
		entry.Objects = append(entry.Objects, object)
	}
	return origin.Order{Intent: entry, Logged: true}, nil
}

// objectsOf gives the titles and the access points' subjects that a command names.
func objectsOf(in any) (objects []string) {
	switch in := in.(type) {
	case []fleetapi.Forecast:
		for _, forecast := range in {
			objects = append(objects, title.Spelling(forecast.Title))
		}
	case []fleetapi.Registration:
		for _, s := range in {
			objects = append(objects, trust.Subjects(trust.RoleAP, s.Name)...)
		}
	case fleetapi.Names:
		return trust.Subjects(trust.RoleAP, in.Names...)
	case fleetapi.TokenRequest:
		return trust.Subjects(trust.RoleAP, in.Names...)
	}
	return objects
}
