package container

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"unicode/utf8"
)

const cueTime = `(\d+:)?[0-5]\d:[0-5]\d\.\d{3}`

var (
	webVTTHeader = regexp.MustCompile(`^\x{feff}?WEBVTT(\s|$)`)
	lineEnd      = regexp.MustCompile("\r\n?|\n")
	// cueAttempt matches what is meant as a cue's times, and cueTimes what players can read.
	cueAttempt = regexp.MustCompile(`^\s*\d+:\d[\d:.,]*\s*(-+>|[–—]>|-+$)`)
	cueTimes   = regexp.MustCompile(`^\s*` + cueTime + `\s*-->\s*` + cueTime + `(\s|$)`)
)

// checkCues catches what makes a player drop a cue, or show it garbled.
func checkCues(b []byte) error {
	if !utf8.Valid(b) || bytes.IndexByte(b, 0) >= 0 {
		return errors.New("it is not UTF-8 text, as WebVTT must be")
	}
	for i, line := range lineEnd.Split(string(b), -1) {
		if cueAttempt.MatchString(line) && !cueTimes.MatchString(line) {
			return fmt.Errorf("line %d, %.60q, is not a cue's times, such as 00:01:02.000 --> 00:01:04.500", i+1, line)
		}
	}
	return nil
}
