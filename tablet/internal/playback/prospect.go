package playback

// A Prospect is what a seat's passenger may play next. Its Choice has no title.
type Prospect struct {
	Choice
	// Open is the title whose details are open, if any. Marked are the bookmarks, latest first.
	Open   Place
	Marked []Place
}

// A Place is a point in a title, with the sound that it would be played in.
type Place struct {
	Title   string
	Seconds float64
	// Sound is "language/name". It may be empty, or anything else.
	Sound string
}
