package container

import (
	"bytes"
	"errors"
	"fmt"
)

const (
	id3Header  = 10
	adtsHeader = 7
	aacSamples = 1024
)

var aacRates = []float64{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// id3Size gives the size of the ID3 tag that b begins with, or 0.
func id3Size(b []byte) int {
	if len(b) < id3Header || !bytes.HasPrefix(b, []byte("ID3")) || b[3] > 4 {
		return 0
	}
	size := id3Header + (int(b[6])<<21 | int(b[7])<<14 | int(b[8])<<7 | int(b[9]))
	if hasFooter := b[5]&0x10 != 0; hasFooter {
		size += id3Header
	}
	return size
}

func afterTags(b []byte) []byte {
	for id3Size(b) > 0 {
		b = from(b, id3Size(b))
	}
	return b
}

// adtsFrame gives the size and length of the AAC frame that b begins with, or zeros.
func adtsFrame(b []byte) (size int, seconds float64) {
	if len(b) < adtsHeader || b[0] != 0xff || b[1]&0xf6 != 0xf0 {
		return 0, 0
	}
	rate := int(b[2] >> 2 & 0x0f)
	size = int(b[3]&3)<<11 | int(b[4])<<3 | int(b[5]>>5)
	if rate >= len(aacRates) || size < adtsHeader {
		return 0, 0
	}
	blocks := float64(b[6]&3 + 1)
	return size, blocks * aacSamples / aacRates[rate]
}

func looksLikePackedAudio(b []byte) bool {
	first, _ := adtsFrame(b)
	second, _ := adtsFrame(from(b, first))
	return id3Size(b) > 0 || second > 0 || first > 0 && first == len(b)
}

// hasSoundSync reports whether b begins with the sync word of AC-3, E-AC-3 or MPEG audio. That is too little for Sniff.
func hasSoundSync(b []byte) bool {
	return bytes.HasPrefix(b, []byte("\x0b\x77")) || len(b) > 1 && b[0] == 0xff && b[1]&0xe0 == 0xe0
}

// inspectPackedAudio follows the frames of AAC. Of MP3 and AC-3 it checks only the tags before them.
func inspectPackedAudio(b []byte) (Facts, error) {
	facts := Facts{Format: PackedAudio, Sound: true}
	at := 0
	for at < len(b) {
		size, seconds := adtsFrame(b[at:])
		size = max(size, id3Size(b[at:]))
		switch {
		case size == 0 && facts.Seconds == 0 && !allZeros(b[at:]):
			return facts, nil
		case size == 0:
			return facts, fmt.Errorf("no audio frame starts %d bytes into it", at)
		}
		at += size
		facts.Seconds += seconds
	}
	if at > len(b) || facts.Seconds == 0 {
		return facts, errors.New("its audio frames are cut short")
	}
	return facts, nil
}
