package fetch

import "velmora.example/roadside.git/internal/scenario"

// ConfigFor describes a tablet with a city's links, and all its room given to one view.
func ConfigFor(policy Policy, p *scenario.Physics) Config {
	return Config{
		Policy: policy, Room: int64(p.TabletGB * 1e9), Startup: p.StartupS, Join: p.JoinS,
		LinkRate:     scenario.BytesPerSecond(p.RadioLinkMbps),
		RadioRate:    scenario.BytesPerSecond(p.RadioAPMbps),
		CellularRate: scenario.BytesPerSecond(min(p.CellularLinkMbps, p.CellularDistrictMbps)),
	}
}
