package hls

// These are the seconds by which the parts of a whole film may differ in length.
const (
	// RoundingSlack allows for a length that is written in whole seconds.
	RoundingSlack = 1.0
	// PictureSlack is below the length of a usual segment, so that one left out shows.
	PictureSlack = 1.9
	// SoundSlack allows for a film that fades out in silence. Players wait for sound that ends much earlier.
	SoundSlack = 5.0
)
