package drill_test

import (
	"testing"

	"velmora.example/roadside.git/internal/citygen"
	"velmora.example/roadside.git/internal/scenario"
)

func TestAScenarioThatLeavesTheOriginDownIsStillAuditedAndScored(t *testing.T) {
	t.Parallel()
	options := town(t, citygen.Evening)
	options.Origins = 3
	options.Live.Events = []scenario.Event{{At: 15, Kind: scenario.OriginDown, Target: 0}, {At: 15, Kind: scenario.OriginDown, Target: 1}}
	play(t, options)
}

func TestASiteMayHaveNoDiskOrNoBackhaul(t *testing.T) {
	t.Parallel()
	options := town(t, citygen.Evening)
	options.Settle, options.City.APs[0].StorageGB, options.City.APs[1].BackhaulMbps = 0, 0, 0
	play(t, options)
}
