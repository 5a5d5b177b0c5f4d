// Package routes is the table of the operator's API. The origin serves a route only by its row here, which says who
// may call it and with which parameters. Package openapi describes the same rows.
package routes

import (
	"net/http"
	"reflect"
	"slices"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// Route is one row of the table.
type Route struct {
	// Name is what generated clients call it, so it must not change.
	Name, Summary string
	Method, Path  string
	Roles         []trust.Role
	Parameters    []Parameter
	// Body and Answer are sent as JSON, but for Nothing, Bytes, CBOR and Text.
	Body, Answer reflect.Type
	// IsCommand says that it is carried out once for each key, and enters the audit log.
	IsCommand bool
}

// Parameter is one of a query.
type Parameter struct {
	Name, Meaning string
}

// These stand for bodies that are not JSON.
type (
	// Nothing is no body.
	Nothing struct{}
	// Bytes is in one of the project's own encodings.
	Bytes []byte
	// CBOR is for the roadside program alone.
	CBOR []byte
	// Text is plain text.
	Text string
)

var table []*Route

// All gives every row. Don't change them.
func All() []*Route { return slices.Clone(table) }

func row[Body, Answer any](method, name, path, summary string) *Route {
	r := &Route{
		Name: name, Summary: summary, Method: method, Path: path, Roles: []trust.Role{trust.RoleOperator},
		Body: reflect.TypeFor[Body](), Answer: reflect.TypeFor[Answer](),
	}
	table = append(table, r)
	return r
}

func read[Answer any](name, path, summary string) *Route {
	return row[Nothing, Answer](http.MethodGet, name, path, summary)
}

// ask is for a request that has a body, and does no harm if it is repeated.
func ask[Body, Answer any](name, path, summary string) *Route {
	return row[Body, Answer](http.MethodPost, name, path, summary)
}

func command[Body, Answer any](name, path, summary string) *Route {
	r := ask[Body, Answer](name, path, summary)
	r.IsCommand = true
	return r
}

func (r *Route) by(method string) *Route {
	r.Method = method
	return r
}

// also lets in roles beside the operator's.
func (r *Route) also(roles ...trust.Role) *Route {
	r.Roles = append(r.Roles, roles...)
	return r
}

func (r *Route) takes(parameter, meaning string) *Route {
	r.Parameters = append(r.Parameters, Parameter{parameter, meaning})
	return r
}

// Pattern is the route as an http.ServeMux takes it.
func (r *Route) Pattern() string { return r.Method + " " + r.Path }

// Check fails unless the caller may use the route.
func (r *Route) Check(guard *wire.Guard, request *http.Request) error {
	_, err := guard.Caller(request, r.Roles...)
	return err
}

// OnlyParameters refuses a query that has any but the route's own.
func (r *Route) OnlyParameters(next http.Handler) http.Handler {
	var names []string
	for _, p := range r.Parameters {
		names = append(names, p.Name)
	}
	return wire.OnlyParameters(next, names...)
}

// Protect lets through only the route's roles, with its own parameters.
func (r *Route) Protect(guard *wire.Guard, next http.Handler) http.Handler {
	return guard.Require(r.OnlyParameters(next), r.Roles...)
}
