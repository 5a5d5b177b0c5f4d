package origin

import (
	"math"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// longestBackup is more than any run takes.
const longestBackup = 365 * 24 * time.Hour

// backupAge follows how old the last whole backup is, so that monitoring can tell when backups have stopped.
type backupAge struct {
	backups *catalogue.Backups
	now     func() time.Time
}

func (b backupAge) note(r *http.Request, whole originapi.WholeBackup) (done struct{}, err error) {
	if whole.AgeSeconds < 0 || whole.AgeSeconds > longestBackup.Seconds() {
		return done, wire.Errorf(http.StatusBadRequest, "age_seconds must be between 0 and a year's")
	}
	now := b.now()
	return done, b.backups.Note(r.Context(), now.Add(-time.Duration(whole.AgeSeconds*float64(time.Second))), now)
}

// seconds is infinite until there has been one, and while its time lies ahead, which would hide that backups have stopped.
func (b backupAge) seconds() float64 {
	const clocksDiffer = time.Hour
	taken, exists := b.backups.Last()
	age := b.now().Sub(taken)
	if !exists || age < -clocksDiffer {
		return math.Inf(1)
	}
	return max(age, 0).Seconds()
}
