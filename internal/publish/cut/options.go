package cut

import (
	"fmt"
	"slices"
)

// Options is the operator's word on what a video file can't say itself. Without it such a file is refused, and
// the refusal names the flag. No option changes the cut of a file that passes without it, but for Pauses.
type Options struct {
	// Capture takes a recording that stops anywhere, unless it records a length that it doesn't reach.
	Capture bool
	// IgnoreTrailingBytes leaves unread what follows the end of the container.
	IgnoreTrailingBytes bool
	// DropLateFrames leaves out the frames and the sound whose time has passed, once a clock has gone back.
	DropLateFrames bool
	// Pauses is "keep" or "close", for the long steps of a broadcast's clock. If it is empty, the file's marks decide.
	Pauses string
	// LeaveOut has the kinds of stream that may be left out if they can't be published.
	LeaveOut []string
}

const keepPauses, closePauses = "keep", "close"

const otherPictures, otherChannels, unreadSounds, unreadSubtitles = "pictures", "channels", "sounds", "subtitles"

// LeavesOutSubtitles reports whether those that can't be published may be left out.
func (o Options) LeavesOutSubtitles() bool { return slices.Contains(o.LeaveOut, unreadSubtitles) }

// Check refuses words that mean nothing.
func (o Options) Check() error {
	if !slices.Contains([]string{"", keepPauses, closePauses}, o.Pauses) {
		return fmt.Errorf("--pauses is %q, and must be keep or close", o.Pauses)
	}
	for _, kind := range o.LeaveOut {
		if !slices.Contains([]string{otherPictures, otherChannels, unreadSounds, unreadSubtitles}, kind) {
			return fmt.Errorf("--leave-out has %q, and takes pictures, channels, sounds and subtitles", kind)
		}
	}
	return nil
}
