package origin

import (
	"math"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/prometheus/client_golang/prometheus"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

const (
	// longestBackup is more than any run takes.
	longestBackup      = 365 * 24 * time.Hour
	longestFolderBytes = 1 << 10
)

// backupAge follows how old the last whole backup in each folder is, so that monitoring can tell when one has stopped.
type backupAge struct {
	backups *catalogue.Backups
	now     func() time.Time
}

func checkFolderName(name string) error {
	if name == "" || len(name) > longestFolderBytes || strings.ContainsFunc(name, unicode.IsControl) {
		return wire.Errorf(http.StatusBadRequest, "a backup's name has 1 to %d bytes, and no control characters", longestFolderBytes)
	}
	return nil
}

func (b backupAge) list(*http.Request) ([]originapi.WatchedBackup, error) {
	return b.backups.Folders(), nil
}

func (b backupAge) watch(r *http.Request, in originapi.BackupFolder) (done struct{}, err error) {
	err = checkFolderName(in.Folder)
	if err != nil {
		return done, err
	}
	return done, b.backups.Watch(r.Context(), in.Folder)
}

func (b backupAge) forget(r *http.Request, in originapi.BackupFolder) (done struct{}, err error) {
	return done, b.backups.Forget(r.Context(), in.Folder)
}

func (b backupAge) note(r *http.Request, whole originapi.WholeBackup) (done struct{}, err error) {
	if whole.AgeSeconds < 0 || whole.AgeSeconds > longestBackup.Seconds() {
		return done, wire.Errorf(http.StatusBadRequest, "age_seconds must be between 0 and a year's")
	}
	if err := checkFolderName(whole.Folder); whole.Folder != "" && err != nil {
		return done, err
	}
	now := b.now()
	return done, b.backups.Note(r.Context(), whole.Folder, now.Add(-time.Duration(whole.AgeSeconds*float64(time.Second))), now)
}

// since is infinite for the zero time, and for one that lies ahead, which would hide that backups have stopped.
func (b backupAge) since(taken time.Time) float64 {
	const clocksDiffer = time.Hour
	age := b.now().Sub(taken)
	if taken.IsZero() || age < -clocksDiffer {
		return math.Inf(1)
	}
	return max(age, 0).Seconds()
}

// oldest gives the age of the folder that is furthest behind.
func (b backupAge) oldest() (seconds float64) {
	folders := b.backups.Folders()
	if len(folders) == 0 {
		return b.since(b.backups.Last(""))
	}
	for _, folder := range folders {
		seconds = max(seconds, b.since(folder.Taken))
	}
	return seconds
}

var folderAge = prometheus.NewDesc("roadside_origin_backup_folder_age_seconds",
	"Time since the snapshot of a folder's last whole backup was taken. It is infinite if there has been none.", []string{"folder"}, nil)

func (b backupAge) collect(samples chan<- prometheus.Metric) {
	for _, folder := range b.backups.Folders() {
		samples <- prometheus.MustNewConstMetric(folderAge, prometheus.GaugeValue, b.since(folder.Taken), folder.Folder)
	}
}
