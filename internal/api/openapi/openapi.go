// Package openapi describes the rows of package routes in OpenAPI 3.1.
package openapi

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/version"
)

const introduction = `Any origin node answers, over TLS with a client certificate of one of the roles that an operation names.
Answers may gain keys in later releases. Sizes are bytes, and shares are fractions of 1. docs/api.md explains the keys that need it.`

type object = map[string]any

// Description gives the one document, to be written as JSON.
var Description = sync.OnceValues(describe)

func describe() (any, error) {
	paths := map[string]object{}
	for _, route := range routes.All() {
		operation, err := operationOf(route)
		if err != nil {
			return nil, fmt.Errorf("describe %s: %w", route.Pattern(), err)
		}
		if paths[route.Path] == nil {
			paths[route.Path] = object{}
		}
		paths[route.Path][strings.ToLower(route.Method)] = operation
	}
	failure, err := responseOf(reflect.TypeFor[wire.Error](), "A failure. After a 503 the request may have been done: repeat it")
	return object{
		"openapi":  "3.1.0",
		"info":     object{"title": "The roadside operator's API", "description": introduction, "version": version.Current()},
		"servers":  []object{{"url": "https://{node}", "variables": object{"node": object{"default": "localhost:" + originapi.DefaultPort}}}},
		"security": []object{{"credential": []string{}}},
		"paths":    paths,
		"components": object{
			"securitySchemes": object{"credential": object{"type": "mutualTLS"}},
			"responses":       object{"Failure": failure},
		},
	}, err
}

func operationOf(route *routes.Route) (object, error) {
	success, answerErr := responseOf(route.Answer, "Done")
	operation := object{
		"operationId": route.Name, "summary": route.Summary, "parameters": parametersOf(route),
		"description": fmt.Sprintf("It needs a role of %v.", route.Roles), "x-roles": route.Roles,
		"responses": object{"200": success, "default": object{"$ref": "#/components/responses/Failure"}},
	}
	body, bodyErr := contentOf(route.Body, forRequests)
	if body != nil {
		operation["requestBody"] = object{"required": true, "content": body}
	}
	return operation, errors.Join(answerErr, bodyErr)
}

func parametersOf(route *routes.Route) []object {
	parameters := []object{}
	add := func(in, name, meaning string) {
		parameters = append(parameters, object{"in": in, "name": name, "description": meaning, "schema": object{"type": "string"}})
	}
	for _, parameter := range route.Parameters {
		add("query", parameter.Name, parameter.Meaning)
	}
	if route.IsCommand {
		add("header", originapi.HeaderCommand, "A new random text of 128 bits, and the same with each repeat. The command is then carried out once")
		add("header", originapi.HeaderSeen, "A text from getMark. If the command comes late, and could undo a change since then, it gets a 412")
	}
	return parameters
}

func responseOf(t reflect.Type, meaning string) (object, error) {
	response := object{"description": meaning}
	content, err := contentOf(t, forAnswers)
	if content != nil {
		response["content"] = content
	}
	return response, err
}
