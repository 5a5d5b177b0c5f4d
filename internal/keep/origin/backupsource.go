package origin

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
)

// backupSource gives a backup its snapshot of the metadata.
type backupSource struct {
	catalogue *catalogue.Catalogue
	hooks     *Hooks
	member    *member.Member
}

// backUp does without what the mounted part can't save, and says so, since a backup is most wanted when something is wrong.
func (b *backupSource) backUp(r *http.Request) (answer backup.Answer, err error) {
	if b.hooks.BeforeBackup != nil {
		const saveWait = 10 * time.Second
		ctx, cancel := context.WithTimeout(r.Context(), saveWait)
		defer cancel()
		err := b.hooks.BeforeBackup(ctx)
		if err != nil {
			answer.Unsaved = err.Error()
		}
	}
	answer.Snapshot, err = b.snapshot(r)
	return answer, err
}

// snapshot gives what a backup holds beside the objects.
func (b *backupSource) snapshot(r *http.Request) (originapi.Snapshot, error) {
	snapshot, err := b.catalogue.Snapshot(r.Context())
	if b.member != nil {
		snapshot.FoundedAt = b.member.FoundedAt()
	}
	if err != nil {
		return snapshot, err
	}
	return snapshot, catalogue.HideSalts(snapshot.Records)
}
