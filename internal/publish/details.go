package publish

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/table"
	"velmora.example/roadside.git/internal/media/title"
)

// Details are a release list's cells about a title. An empty one keeps what the title has, and "none" takes that away.
type Details struct {
	// Poster is the path of an image.
	Poster, Synopsis, Series, Season, Episode, Age string
}

// detailColumns are those of the fields of Details, in their order.
var detailColumns = table.Columns("poster?", "synopsis?", "series?", "season?", "episode?", "age|age_rating?")

func isNone(cell string) bool { return strings.EqualFold(cell, "none") }

// readDetails reads the columns from first on, and checks each cell by itself.
func readDetails(row *table.Row, first int, folder string, ignored []string) (d Details) {
	for i, cell := range []*string{&d.Poster, &d.Synopsis, &d.Series, &d.Season, &d.Episode, &d.Age} {
		column := first + i
		if isAmong(ignored, row.Heading(column)) {
			continue
		}
		*cell = row.TextOr(column, "")
		checkEnded(row, column)
		_, err := d.applyTo(title.Details{})
		switch {
		case cell == &d.Poster && d.hasPoster():
			d.Poster = listedPath(folder, d.Poster)
			_, err = checkPoster(d.Poster)
		case cell == &d.Synopsis && len(d.Synopsis) > title.MaxSynopsisBytes:
			err = fmt.Errorf("it has %d bytes, and the limit is %d", len(d.Synopsis), title.MaxSynopsisBytes)
		case cell == &d.Age && row.EndsWithin(column) && slices.Contains([]string{"", "1", "2"}, d.Age):
			err = errors.New(cutShort)
		}
		if err != nil {
			row.Fail(column, "can't be used: %v", err)
			break
		}
	}
	return d
}

func (d Details) hasPoster() bool { return d.Poster != "" && !isNone(d.Poster) }

func changedText(had, cell string) string {
	switch {
	case cell == "":
		return had
	case isNone(cell):
		return ""
	}
	return cell
}

// changedNumber gives nil for none. Spreadsheets may write a whole number with a point.
func changedNumber(had *int, cell string, most int) (*int, error) {
	switch {
	case cell == "":
		return had, nil
	case isNone(cell):
		return nil, nil
	}
	n, err := strconv.Atoi(strings.TrimSuffix(strings.TrimSuffix(cell, "+"), ".0"))
	if err != nil || n < 0 || n > most {
		return nil, fmt.Errorf("%.40q is not a whole number from 0 to %d, or none", cell, most)
	}
	return &n, nil
}

func (d Details) applyTo(had title.Details) (title.Details, error) {
	now := title.Details{Series: title.Spelling(changedText(had.Series, d.Series))}
	season, badSeason := changedNumber(&had.Season, d.Season, title.MaxEpisode)
	episode, badEpisode := changedNumber(&had.Episode, d.Episode, title.MaxEpisode)
	if season != nil {
		now.Season = *season
	}
	if episode != nil {
		now.Episode = *episode
	}
	var badAge, badName error
	now.Age, badAge = changedNumber(had.Age, d.Age, title.MaxAge)
	if now.Series != "" {
		badName = title.CheckName(now.Series)
	}
	return now, errors.Join(badSeason, badEpisode, badAge, badName)
}

// currentCard gives the card that the title has, if any.
func (a attempt) currentCard(ctx context.Context) (none title.Card, err error) {
	if a.current == nil {
		return none, nil
	}
	chunk, hasCard := a.current.Card()
	if !hasCard {
		return none, nil
	}
	encoded, err := a.Origin.CardToChange(ctx, a.entry.Manifest, chunk)
	if wire.Status(err) == http.StatusGone {
		slog.Warn("the origin has lost the title's poster and synopsis, so it has only those that are given now", "title", a.item.Name)
		return none, nil
	}
	if err != nil {
		return none, err
	}
	return title.DecodeCard(encoded)
}

func (a attempt) nextCard() (card title.Card, err error) {
	d, card := a.item.Details, a.card
	card.Synopsis = changedText(card.Synopsis, d.Synopsis)
	if isNone(d.Poster) {
		card.Poster = nil
	}
	if d.hasPoster() {
		card.Poster, err = readPoster(d.Poster)
	}
	if err != nil {
		return card, sourceError{err}
	}
	return card, nil
}

// withDetails gives the package with the details and the card that the title is to have.
func (a attempt) withDetails(film *Package) (*Package, error) {
	card, err := a.nextCard()
	if err != nil {
		return nil, err
	}
	pkg, m := *film, *film.Manifest
	pkg.Manifest, m.Tracks = &m, slices.Clone(m.Film())
	if a.current != nil {
		m.Details = a.current.Details
	}
	m.Details, err = a.item.Details.applyTo(m.Details)
	if err != nil {
		return nil, sourceError{err}
	}
	if card.Synopsis == "" && card.Poster == nil {
		return &pkg, nil
	}
	encoded := card.Encode()
	chunk := title.Chunk{Hash: title.Sum(encoded), Size: int32(len(encoded)), Micros: spareMicros}
	m.Tracks = append(m.Tracks, title.Track{Playlist: title.CardTrack, Chunks: []title.Chunk{chunk}})
	pkg.read = func(track, index int, into []byte) error {
		if track < len(m.Film()) {
			return film.read(track, index, into)
		}
		copy(into, encoded)
		return nil
	}
	return &pkg, nil
}
