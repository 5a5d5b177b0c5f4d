package fetch

import "velmora.example/roadside.git/internal/serve"

type outlook struct{}

func (v *View) planByWorth(now float64, _ Forecast) { v.planInOrder(now) }

// Staged reports the answer to a Staging.
func (v *View) Staged(answer serve.Staged) { _, _ = answer, v.outlook }
