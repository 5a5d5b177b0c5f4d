package guide

// An access point may ask for WorkPerSecond of Ask.Work, and for WorkBurst at once. A jam of 300 tablets asks
// for ten a second for each track that they play, and for all at once when the access point restarts.
const (
	WorkPerSecond = 40
	WorkBurst     = 300
)
