package fleetapi

// BeatsPerSecond is how many beats a node reads from one stream in a second, and at once. More would queue, with
// all that is behind them.
const BeatsPerSecond = 20
