package fleet_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// description reads the one that the origin serves.
func (r *rig) description() *openapi3.T {
	text, err := r.send(r.Operator, originapi.Request{Method: http.MethodGet, Path: originapi.PathOpenAPI})
	require.NoError(r.t, err)
	document, err := openapi3.NewLoader().LoadFromData([]byte(text))
	require.NoError(r.t, err)
	require.NoError(r.t, document.Validate(r.t.Context()))
	return document
}

// forbidOtherKeys takes from an answer's schema the room that it leaves for later releases.
func forbidOtherKeys(schema *openapi3.SchemaRef) {
	if schema == nil {
		return
	}
	forbidOtherKeys(schema.Value.Items)
	for _, property := range schema.Value.Properties {
		schema.Value.WithoutAdditionalProperties()
		forbidOtherKeys(property)
	}
}

// heldTo checks each request and answer against a description, and notes the operations that succeed.
func heldTo(t *testing.T, document *openapi3.T, succeeded *sync.Map) func(http.RoundTripper) http.RoundTripper {
	return func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(request *http.Request) (*http.Response, error) {
			item := document.Paths.Find(request.URL.Path)
			operation := item.GetOperation(request.Method)
			asked := &openapi3filter.RequestValidationInput{Request: request, Route: &routers.Route{Spec: document, PathItem: item, Operation: operation}}
			asked.Options = &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc} // TLS does that.
			if operation.RequestBody != nil {                                                                  // The origin needs no type, and its own client sends none.
				for contentType := range operation.RequestBody.Value.Content {
					request.Header.Set("Content-Type", contentType)
				}
			}
			assert.NoError(t, openapi3filter.ValidateRequest(request.Context(), asked), operation.OperationID)
			answer, err := next.RoundTrip(request)
			if err != nil {
				return nil, err
			}
			defer answer.Body.Close()
			body, err := io.ReadAll(answer.Body)
			answer.Body = io.NopCloser(bytes.NewReader(body))
			answered := &openapi3filter.ResponseValidationInput{RequestValidationInput: asked, Status: answer.StatusCode, Header: answer.Header}
			assert.NoError(t, openapi3filter.ValidateResponse(request.Context(), answered.SetBodyBytes(body)), operation.OperationID)
			if answer.StatusCode == http.StatusOK {
				assert.False(t, operation.Responses.Status(http.StatusOK).Value.Content == nil && len(body) > 0, "%s has a body", operation.OperationID)
				succeeded.Store(operation.OperationID, true)
			}
			return answer, err
		})
	}
}

func TestTheOriginKeepsToItsOpenAPIDescription(t *testing.T) {
	t.Parallel()
	r, ctx := newTown(t, 1, fleet.Config{}), t.Context()
	r.publishHeld()
	require.NoError(t, r.Operator.WatchBackup(t.Context(), "far"))
	draft, objects := origintest.Draft("sequel", 50, chunks, chunkBytes)
	card := title.NewObject(title.Card{Synopsis: "More"}.Encode())
	draft.Tracks = append(draft.Tracks, title.Track{Playlist: title.CardTrack, Chunks: []title.Chunk{{Hash: card.Hash, Size: int32(len(card.Data)), Micros: 1}}})
	manifest := r.Publish(draft, append(objects, card)).Manifest.String()
	require.NoError(t, r.Operator.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathReports, missing(1)[0], nil))
	r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Passengers.PlayedSeconds > 0 })

	document := r.description()
	var operations []*openapi3.Operation
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			operations = append(operations, operation)
			for _, content := range operation.Responses.Status(http.StatusOK).Value.Content {
				forbidOtherKeys(content.Schema)
			}
		}
	}
	var succeeded sync.Map
	options := originapi.Options{WrapTransport: heldTo(t, document, &succeeded), Patience: origintest.Patience}
	client := originapi.New(r.Addresses, r.Credential(trust.RoleOperator, "ana"), options)
	defer client.Close()
	readAll := func() {
		for _, path := range []string{
			"/v1/copies?title=sequel", "/v1/title?name=sequel", "/v1/title/manifest?manifest=" + manifest, "/v1/title/card?manifest=" + manifest,
		} {
			_, err := r.send(client, originapi.Request{Method: http.MethodGet, Path: path})
			require.NoError(t, err, path)
		}
		for path, item := range document.Paths.Map() {
			if item.Get != nil {
				_, _ = r.send(client, originapi.Request{Method: http.MethodGet, Path: path}) // A refusal is checked too.
			}
		}
	}
	// TestTheTableOfRoutesIsWhole shows that these are all the commands.
	for _, route := range operatorRoutes(r.city) {
		if strings.HasPrefix(route.pattern, http.MethodGet) {
			continue
		}
		if route.pattern == "POST "+fleetapi.PathHold {
			r.settle() // No rollback begins within a chain.
		}
		if route.pattern == "POST "+originapi.PathDownload { // Its answer is no JSON.
			route.call = func(ctx context.Context, c *originapi.Client) (any, error) {
				return nil, c.Call(ctx, wire.JSON, http.MethodPost, originapi.PathDownload, []title.Hash{card.Hash}, nil)
			}
		}
		_, err := route.call(ctx, client)
		require.NoError(t, err, route.pattern)
		readAll()
	}
	for _, operation := range operations {
		_, tried := succeeded.Load(operation.OperationID)
		assert.True(t, tried, "%s never succeeded", operation.OperationID)
	}
}

func TestTheDescriptionHasEveryRouteOfTheStaffWithItsRoles(t *testing.T) {
	t.Parallel()
	r := newOrigin(t, 1, fleet.Config{})
	document := r.description()
	described := map[string][]any{"GET /console/": {"operator", "monitor"}}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			described[method+" "+path], _ = operation.Extensions["x-roles"].([]any)
		}
	}
	for roles, requests := range originAccess {
		for _, request := range requests {
			if strings.HasPrefix(roles, "operator") {
				assert.ElementsMatch(t, strings.Fields(strings.TrimSuffix(roles, " origin")), described[request], request)
				delete(described, request)
			}
		}
	}
	require.Empty(t, described)

	schema := document.Paths.Find(fleetapi.PathHold).Post.RequestBody.Value.Content.Get(wire.TypeJSON).Schema.Value
	for _, body := range []string{`{"held":true}`, `{}`, `{"held":null}`, `{"held":1}`, `{"held":true,"dry_run":true}`, `null`} {
		var value any
		require.NoError(t, json.Unmarshal([]byte(body), &value))
		_, err := r.send(r.Operator, originapi.Request{Method: http.MethodPost, Path: fleetapi.PathHold, Body: net.Buffers{[]byte(body)}})
		assert.Equal(t, schema.VisitJSON(value) == nil, err == nil, "both or neither must take %s: %v", body, err)
	}
}
