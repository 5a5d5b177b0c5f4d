package fleet

import (
	"cmp"
	"crypto/rand"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/viewing"
)

// Each save of a setting, or of viewing time, replaces the one before. So salvaged metadata may name a save that is
// long gone. A save's blob therefore says what it is and when it was made, for salvage.go to find.

// A stamp puts saves in order.
type stamp struct {
	Era      uint32
	Revision int64
}

func (s stamp) after(other stamp) bool {
	return cmp.Or(cmp.Compare(s.Era, other.Era), cmp.Compare(s.Revision, other.Revision)) > 0
}

// nextStamp is after that of the settings, and of every blob that has been stored. It needs a.writing.
func (a *archive) nextStamp() (stamp, error) {
	revision, err := a.write(nil)
	if err == nil {
		a.stamped = stamp{a.node.host.Era, revision}
	}
	return a.stamped, err
}

// A settingName is that of a field of the settings whose blob can't be made anew.
type settingName string

const (
	settingStreets   settingName = "streets"
	settingTraffic   settingName = "traffic"
	settingForecasts settingName = "forecasts"
	settingLines     settingName = "lines"

	settingListedForecasts settingName = "listed-forecasts"
)

func (s *settings) byName() map[settingName]*title.Hash {
	return map[settingName]*title.Hash{
		settingStreets: &s.Streets, settingTraffic: &s.Traffic, settingForecasts: &s.Forecasts, settingLines: &s.Lines,
		settingListedForecasts: &s.ListedForecasts,
	}
}

// A settingSave is stored with its setting's value.
type settingSave struct {
	stamp
	Name settingName
}

// savedSetting can also be read as a salted[T].
type savedSetting[T any] struct {
	salted[T]
	Setting settingSave
}

// putSetting stores a value, and names it in s. It needs a.writing until s has been saved.
func putSetting[T any](a *archive, s *settings, name settingName, value T) error {
	waiting := a.searching()
	if waiting != nil && *s.byName()[name] == (title.Hash{}) { // The search may yet find one, which this would hide.
		return waiting
	}
	at, err := a.nextStamp()
	if err != nil {
		return err
	}
	packed, err := fleetapi.Pack(savedSetting[T]{salted[T]{rand.Text(), value}, settingSave{at, name}})
	if err != nil {
		return err
	}
	*s.byName()[name], err = a.putListed(keyBlobs, packed, 0)
	return err
}

// A viewingSave is stored with its meters' marks, which are its last blob.
type viewingSave struct {
	stamp
	Months map[string]title.Hash
	// Cellular repeats each month's count, as of these marks.
	Cellular viewing.Bytes `cbor:",omitempty"`
}

// savedMarks can also be read as a salted[viewing.Marks].
type savedMarks struct {
	salted[viewing.Marks]
	Save viewingSave
	// Spares repeats the blobs of the months that the save has changed.
	Spares map[title.Hash][]byte
	// Unchecked is nil unless the settings name LostMeters.
	Unchecked *viewing.Unchecked `cbor:",omitempty"`
}

// putMarks stores the last blob of a save. It needs v.archive.writing, as putValue does.
func (v *viewingTime) putMarks(batch *viewing.Batch, months map[string]title.Hash) (title.Hash, error) {
	at, err := v.archive.nextStamp()
	if err != nil {
		return title.Hash{}, err
	}
	save := viewingSave{at, months, v.billing.months().Plus(batch.Cellular)}
	marks := savedMarks{salted[viewing.Marks]{rand.Text(), batch.Marks}, save, map[title.Hash][]byte{}, batch.Unchecked}
	for month := range batch.Months {
		marks.Spares[months[month]], err = v.archive.placements().Get(placement.Digest(months[month]))
		if err != nil {
			return title.Hash{}, err
		}
	}
	packed, err := fleetapi.Pack(marks)
	if err != nil {
		return title.Hash{}, err
	}
	return v.archive.putListed(keyViewingBlobs, packed, 0)
}

// readLastSave reads some fields of the last savedMarks.
func (v *viewingTime) readLastSave(into any) error {
	packed, err := v.archive.placements().Get(placement.Digest(v.archive.currentSettings().Meters))
	if err != nil {
		return err
	}
	return fleetapi.Unpack(packed, into)
}

// getMonth reads a month's totals, or writes them off until they are mended. It needs v.archive.writing.
func (v *viewingTime) getMonth(digest title.Hash) (viewing.Seconds, error) {
	seconds, failure := v.getMonthOrSpare(digest)
	if !blob.Lost(failure) || v.node.host.IsWrittenOff(digest) {
		return seconds, failure
	}
	return nil, cmp.Or(v.node.host.WriteOffBlob(v.ctx, digest, v.fence), failure)
}

// getMonthOrSpare stores the last save's spare of totals that are lost.
func (v *viewingTime) getMonthOrSpare(digest title.Hash) (viewing.Seconds, error) {
	seconds, failure := getValue[viewing.Seconds](v.archive, digest)
	if !blob.Lost(failure) {
		return seconds, failure
	}
	var marks struct{ Spares map[title.Hash][]byte }
	err := v.readLastSave(&marks)
	if err != nil || marks.Spares[digest] == nil {
		return nil, cmp.Or(err, failure)
	}
	_, err = v.archive.putListed(keyViewingBlobs, marks.Spares[digest], 0)
	if err != nil {
		return nil, err
	}
	return getValue[viewing.Seconds](v.archive, digest)
}
