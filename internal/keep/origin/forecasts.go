package origin

import (
	"context"

	"velmora.example/roadside.git/internal/media/title"
)

// Forecasts are those that operators have set in place of the publishers'. They never change, and nil has none.
type Forecasts struct {
	// BySpelling has them by title.Spelling.
	BySpelling map[string]float64
}

// Of gives a title's, or nil.
func (f *Forecasts) Of(name string) *float64 {
	if f == nil {
		return nil
	}
	views, set := f.BySpelling[title.Spelling(name)]
	if !set {
		return nil
	}
	return &views
}

// ForecastSource gives the same Forecasts for as long as they stand, and nil if they are lost.
type ForecastSource interface {
	// Current has every change that was acknowledged before the call, or fails.
	Current(ctx context.Context) (*Forecasts, error)
	// Recent may be behind, and needs no majority.
	Recent(ctx context.Context) *Forecasts
}

// noForecasts is the source of a node that has nothing mounted.
type noForecasts struct{}

func (noForecasts) Current(context.Context) (*Forecasts, error) { return nil, nil }
func (noForecasts) Recent(context.Context) *Forecasts           { return nil }
