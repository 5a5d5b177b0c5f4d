package scenario

import "velmora.example/roadside.git/internal/base/table"

// MaxCrowd bounds the tablets that may be announced in range of one access point.
const MaxCrowd = 10_000

// AnnouncementKind is the kind column of announcements.csv.
type AnnouncementKind string

// What an operator can announce.
const (
	Crowd  AnnouncementKind = "crowd"  // more tablets than usual
	Closed AnnouncementKind = "closed" // no traffic
	Away   AnnouncementKind = "away"   // switched off, for maintenance
)

// An Announcement is what an operator has said ahead of time of one access point. It may be wrong.
type Announcement struct {
	From, To float64
	Kind     AnnouncementKind
	AP       int32
	// Tablets is how many of a Crowd are in range together.
	Tablets float64
}

var announcementsTable = layout{"announcements.csv", table.Columns("from_s", "to_s", "kind", "ap", "value?")}

func (c *City) loadAnnouncements(dir string) error {
	if len(announcementsTable.paths(dir)) == 0 {
		return nil
	}
	aps := c.apNames()
	return announcementsTable.read(dir, func(row *table.Row) {
		a := Announcement{From: seconds(row, 0), To: seconds(row, 1), Kind: choose(row, 2, Crowd, Closed, Away), AP: aps.find(row, 3, apsTable)}
		if a.To <= a.From {
			row.Fail(1, "must be after from_s")
		}
		if a.Kind == Crowd {
			a.Tablets = row.Float(4, 0, MaxCrowd)
		}
		c.Announcements = append(c.Announcements, a)
	})
}

func (w *writer) writeAnnouncements(dir string) {
	if len(w.city.Announcements) == 0 {
		return
	}
	w.start(dir, announcementsTable, func(row rowWriter) {
		for _, a := range w.city.Announcements {
			var value string
			if a.Kind == Crowd {
				value = decimal(a.Tablets)
			}
			row(decimal(a.From), decimal(a.To), string(a.Kind), w.city.APs[a.AP].Name, value)
		}
	})
}
