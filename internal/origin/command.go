package origin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"velmora.example/roadside.git/internal/origin/catalogue"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/wire"
)

// Once implements Services.
func (s *service) Once(r *http.Request, in any, order catalogue.Order, run func(context.Context) (any, error)) (json.RawMessage, error) {
	body, err := json.Marshal(in)
	if err != nil {
		return nil, err
	}
	order.Key = r.Header.Get(originapi.HeaderCommand)
	order.Request = fmt.Appendf(nil, "%s %s", r.URL.RequestURI(), body)
	return s.catalogue.Once(r.Context(), order, run)
}

// Confirm implements Services.
func (s *service) Confirm(ctx context.Context, term catalogue.Term) error {
	return s.catalogue.Confirm(ctx, term)
}

// command serves an operator's request for a change.
func command[In, Out any](s *service, limit int64, run func(*http.Request, In) (Out, error)) wire.Handler {
	return wire.Endpoint(wire.JSON, limit, func(r *http.Request, in In) (json.RawMessage, error) {
		return s.Once(r, in, catalogue.Order{}, func(ctx context.Context) (any, error) { return run(r.WithContext(ctx), in) })
	})
}

// question serves an operator's request that has a body, and does no harm if it is repeated. The body may have taken long.
func question[In, Out any](s *service, limit int64, answer func(*http.Request, In) (Out, error)) wire.Handler {
	return wire.Endpoint(wire.JSON, limit, func(r *http.Request, in In) (out Out, err error) {
		err = s.Confirm(r.Context(), nil)
		if err != nil {
			return out, err
		}
		return answer(r, in)
	})
}
