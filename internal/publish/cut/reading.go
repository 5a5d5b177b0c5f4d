package cut

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
)

// A cut is made of all of a video's bytes, so any error in reading them fails it. ffmpeg takes one for the file's end,
// and exits with 0. Every job is therefore failed by a read error that it logs. Not all are logged, and none by ffprobe,
// so what is learnt from a video must also be the same in two readings.

// unread is an error in reading. ffmpeg has the same words for some kinds of damage.
type unread struct{ error }

var (
	// inputError is how ffmpeg gives up on an input, up to version 5 and since.
	inputError = regexp.MustCompile(`^(?:(?:sub)?file[:,].*|Error during demuxing|Error retrieving a packet from demuxer): ([^:]+)$`)
	// badBytes are the causes which say that the bytes were read.
	badBytes = regexp.MustCompile(`^(Invalid data found|End of file|Invalid argument|Not yet implemented)`)
	// overrun is what ffmpeg goes on to say once it has met a DASH segment that isn't there.
	overrun = regexp.MustCompile(`^Error when loading first fragment|` +
		`^(file:.*|Error during demuxing|Error retrieving a packet from demuxer): (No such file|Invalid data found)`)

	errReadingsDiffer = unread{errors.New("two readings of it differ")}
)

// readError gives the read error that a message of ffmpeg's reports, if any.
func readError(message string) error {
	parts := inputError.FindStringSubmatch(message)
	if parts == nil || badBytes.MatchString(parts[1]) {
		return nil
	}
	return unread{fmt.Errorf("ffmpeg says: %s", message)}
}

// twice gives the result of a reading that would pass over an error, if a second one agrees.
func twice[T any](read func() (T, error)) (T, error) {
	first, err := read()
	if err != nil {
		return first, err
	}
	second, err := read()
	if err == nil && !reflect.DeepEqual(first, second) {
		err = errReadingsDiffer
	}
	return first, err
}
