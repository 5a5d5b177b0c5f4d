package fetch

import "velmora.example/roadside.git/internal/serve"

type outlook struct{}

func (v *View) planByWorth(now float64, _ Forecast) { v.planInOrder(now) }

// Staged reports the answer to a Staging.
func (v *View) Staged(answer serve.Staged) { _, _ = answer, v.outlook }

// Expects reports whether the view counts on meeting a placed copy of the chunk in time.
func (v *View) Expects(index int32) bool { return index < 0 }
