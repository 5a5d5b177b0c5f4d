package container

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Units of H.264 with just their IDs, and a last byte that tells them apart.
var (
	delimiter, message, keySlice, plainSlice = []byte{9, 0xf0}, []byte{6, 1}, []byte{5, 0xe0}, []byte{1, 0xe0}
	initSPS, ownSPS                          = []byte{7, 100, 0, 30, 0x80, 1}, []byte{7, 100, 0, 30, 0x80, 2}
	initPPS, ownPPS                          = []byte{8, 0xc0, 1}, []byte{8, 0xc0, 2}
	secondPPS, secondsSlice                  = []byte{8, 0x50, 3}, []byte{1, 0xd0}
)

type accessUnit [][]byte

var avcInit = Init{Format: MP4, order: []uint64{1}, tracks: map[uint64]track{
	1: {handler: "vide", coding: "avc1", lengthBytes: 4, parameterSets: [][]byte{initSPS, initPPS}},
}}

// segmentOf gives each sample a fragment of its own.
func segmentOf(samples ...accessUnit) (segment []byte) {
	for _, units := range samples {
		r := run{track: 1}
		for _, u := range units {
			r.data = avcInit.tracks[1].appendUnit(r.data, u)
		}
		r.samples = []sample{{size: uint64(len(r.data)), flags: notKeyFrame}}
		size := len(appendMoof(nil, nil, []run{r}, 0))
		segment = appendBox(appendMoof(segment, nil, []run{r}, size+boxHead), "mdat", r.data)
	}
	return segment
}

func TestRestatingGivesOnlyTheSetsThatHold(t *testing.T) {
	for name, c := range map[string]struct{ samples, want []accessUnit }{
		"two fields in one sample": {
			[]accessUnit{{delimiter, keySlice, delimiter, plainSlice}, {plainSlice}},
			[]accessUnit{{delimiter, initSPS, initPPS, keySlice, delimiter, plainSlice}, {plainSlice}},
		},
		"the stream replaces both": {
			[]accessUnit{{ownSPS, ownPPS, keySlice}, {message, plainSlice}, {keySlice}},
			[]accessUnit{{initSPS, initPPS, ownSPS, ownPPS, keySlice}, {ownSPS, ownPPS, message, plainSlice}, {ownSPS, ownPPS, keySlice}},
		},
		"it replaces one and adds one, between key frames": {
			[]accessUnit{{keySlice}, {ownPPS, secondPPS, plainSlice}, {keySlice}},
			[]accessUnit{{initSPS, initPPS, keySlice}, {ownPPS, secondPPS, plainSlice}, {initSPS, ownPPS, secondPPS, keySlice}},
		},
		"a new sequence ends the old one's sets": {
			[]accessUnit{{secondPPS, keySlice}, {ownSPS, initPPS, keySlice}, {keySlice}},
			[]accessUnit{{initSPS, initPPS, secondPPS, keySlice}, {initSPS, initPPS, secondPPS, ownSPS, initPPS, keySlice}, {ownSPS, initPPS, keySlice}},
		},
	} {
		restated, err := avcInit.Restate(segmentOf(c.samples...), avcInit)
		require.NoError(t, err)
		var got []accessUnit
		for _, data := range all(restated, "mdat") {
			got = append(got, avcInit.tracks[1].units(data))
		}
		require.Equal(t, c.want, got, name)
	}
}

func TestASegmentStandsAloneUnlessItUsesAnEarlierOnesSets(t *testing.T) {
	for name, c := range map[string]struct {
		first, second accessUnit
		want          bool
	}{
		"the init section's, said again": {accessUnit{initSPS, initPPS, keySlice}, accessUnit{keySlice}, true},
		"its own":                        {accessUnit{ownSPS, ownPPS, keySlice}, accessUnit{ownSPS, ownPPS, keySlice}, true},
		"one that it doesn't use":        {accessUnit{secondPPS, keySlice}, accessUnit{keySlice}, true},
		"one that was added":             {accessUnit{secondPPS, keySlice}, accessUnit{keySlice, secondsSlice}, false},
		"one that was replaced":          {accessUnit{ownPPS, keySlice}, accessUnit{keySlice}, false},
		"one that its own builds on":     {accessUnit{ownSPS, ownPPS, keySlice}, accessUnit{ownPPS, keySlice}, false},
	} {
		var earlier Succession
		standsAlone := func(units accessUnit) bool {
			table := newSetTable(false, avcInit.tracks[1].parameterSets)
			for _, u := range units {
				require.NoError(t, table.read(u, len(u)))
			}
			return earlier.StandsAlone(Coding{streams: []stream{{legacy: table.legacy()}}})
		}
		require.True(t, standsAlone(c.first), name)
		require.Equal(t, c.want, standsAlone(c.second), name)
	}
}
