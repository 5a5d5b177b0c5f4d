package placement

import "math"

// LevelsPerOctave levels double a value, so one more is 9% higher.
const LevelsPerOctave = 8

// ValueOf gives the value that a level stands for, in a unit that is the same for all of a table.
func ValueOf(level Level) float64 { return math.Exp2(float64(level) / LevelsPerOctave) }
