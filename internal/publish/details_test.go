package publish

import (
	"bytes"
	"context"
	"image"
	"image/png"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

func (o *fakeOrigin) CardToChange(_ context.Context, _ title.Hash, want title.Chunk) ([]byte, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.chunks[want.Hash] == nil {
		return nil, wire.Errorf(http.StatusGone, "no such chunk")
	}
	return o.chunks[want.Hash], nil
}

func withPoster(t *testing.T, f files) files {
	var poster bytes.Buffer
	require.NoError(t, png.Encode(&poster, image.NewGray(image.Rect(0, 0, 1000, 1500))))
	return f.with(files{"poster.png": poster.String(), "half.png": poster.String()[:poster.Len()/2]})
}

func TestPublishingAgainChangesOnlyTheDetailsThatAreGiven(t *testing.T) {
	t.Parallel()
	f, origin := withPoster(t, packaged(t, testPicture+testCoding+"-t 1 film.mp4")), newOrigin()
	publish := func(columns, cells string) (title.Details, title.Card, error) {
		list := "title,path," + columns + "\nfilm,film.mp4," + cells + "\n"
		items, _, err := Items(filepath.Join(f.with(files{"list.csv": list}).write(t), "list.csv"))
		require.NoError(t, err)
		_, failure := Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), items[0])
		chunk, _ := origin.titles["film"].Card()
		card, _ := title.DecodeCard(origin.chunks[chunk.Hash])
		return origin.titles["film"].Details, card, failure
	}
	details, first, err := publish("Poster,Synopsis,Series,Season,Episode,Age rating", "poster.png,\"Two lines,\nhere\",Harbour,2,10.0,12+")
	require.NoError(t, err)
	require.Equal(t, title.Details{Series: "Harbour", Season: 2, Episode: 10, Age: new(12)}, details)
	require.Equal(t, "Two lines,\nhere", first.Synopsis)
	size, format, err := image.DecodeConfig(bytes.NewReader(first.Poster))
	require.NoError(t, err)
	require.Equal(t, []any{"jpeg", posterWidth, posterHeight}, []any{format, size.Width, size.Height})

	delete(origin.chunks, origin.titles["film"].Tracks[0].Chunks[0].Hash)
	kept, card, err := publish("poster,age", ",")
	require.NoError(t, err)
	require.Equal(t, []any{details, first, uint64(1)}, []any{kept, card, origin.titles["film"].Version})

	details, card, err = publish("synopsis,series,age", "none,none,0")
	require.NoError(t, err)
	require.Equal(t, title.Details{Season: 2, Episode: 10, Age: new(0)}, details)
	require.Equal(t, title.Card{Poster: first.Poster}, card)

	_, _, err = publish("poster", "half.png")
	require.ErrorContains(t, err, "half.png is damaged")
}

func TestAListWithADetailThatCantBeUsedIsRefused(t *testing.T) {
	t.Parallel()
	read := func(column, cell string, ignored ...string) ([]Item, error) {
		f := withPoster(t, files{"a.mp4": "a", "list.csv": "title,path," + column + "\nfilm,a.mp4," + cell})
		items, _, err := Items(filepath.Join(f.write(t), "list.csv"), ignored...)
		return items, err
	}
	for _, c := range [][3]string{
		{"age", "PG-13\n", "whole number from 0 to 21"}, {"age", "180\n", "whole number"}, {"episode", "-1\n", "whole number"}, {"age", "1", "cut short"},
		{"poster", "gone.png\n", "gone.png"}, {"poster", "a.mp4\n", "not a JPEG"}, {"synopsis", strings.Repeat("a", 5000) + "\n", "limit"},
	} {
		_, err := read(c[0], c[1])
		require.ErrorContains(t, err, c[2])
		items, err := read(c[0], c[1], strings.ToUpper(c[0]))
		require.NoError(t, err)
		require.Zero(t, items[0].Details)
	}
}
