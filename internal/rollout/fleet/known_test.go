package fleet_test

import (
	"testing"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/known"
)

// The last release's "aps add --backhaul-mbps 5" sends the disk that the site has, just as if that had been given too.
func TestKnownIssueTheFirstLoadKeepsWhatACommandOnlyRepeated(t *testing.T) {
	t.Parallel()
	quay := quayAfterAnUpgrade(t, []fleetapi.Site{{Name: "Quay", StorageGB: 64, BackhaulMbps: 5}})
	known.Bug(t, quay.StorageGB == 500, "the row has 500 GB, and the site keeps %v", quay.StorageGB)
}
