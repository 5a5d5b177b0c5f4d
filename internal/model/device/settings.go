// Package device has what the origin and a device say to each other about the device itself: the settings that
// operators make centrally, and its word that it is there.
package device

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"velmora.example/roadside.git/internal/base/numeral"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Values has settings by name. A device passes over any that it doesn't know or can't read.
type Values map[string]string

// Stamp orders the changes to the settings.
type Stamp struct {
	_ struct{} `cbor:",toarray"`
	// Era is the origin's, so a restored one's settings replace the later ones that its backup lacks.
	Era uint32
	// At is in Unix milliseconds, and rises with each change whatever the clock says. It is 0 before the first.
	At int64
}

// Replaces reports whether s is of a later change than other. A restore alone is no change.
func (s Stamp) Replaces(other Stamp) bool {
	if s.Era == other.Era {
		return s.At > other.At
	}
	return s.Era > other.Era && s.At != other.At
}

// Succeeds reports whether a tablet with other takes s. It takes the same change in a later era too, so that it
// then refuses those which the restore has undone.
func (s Stamp) Succeeds(other Stamp) bool {
	return s.Replaces(other) || s.Era > other.Era && s.At != 0
}

// Settings are all that one device is told.
type Settings struct {
	Stamp  Stamp  `cbor:"1,keyasint"`
	Values Values `cbor:"2,keyasint,omitempty"`
	// Groups has the values for named groups of tablets.
	Groups map[string]Values `cbor:"3,keyasint,omitempty"`
	// Cluster is the origin's, in the tablets' settings. Stamps of two clusters have no order.
	Cluster withheld.Cluster `cbor:"4,keyasint,omitempty"`
}

// A Setting has the name, and takes the values, of one of a device's flags. None holds an address, a credential or
// an interface, so none can lead a device away from the origin.
type Setting[T any] struct {
	Name  string
	parse func(string) (T, error)
}

// The settings.
var (
	BackhaulMbps = Setting[float64]{"backhaul-mbps", parseBackhaul}
	LogLevel     = Setting[slog.Level]{"log-level", parseLogLevel}
	CellularCap  = Setting[int64]{"cellular-cap", ParseCap}
	AgeLimit     = Setting[int]{"age-limit", parseAge}
	Screen       = Setting[display.Size]{"screen", display.ParseSize}
)

// In gives the setting's value, if it has a good one.
func (s Setting[T]) In(values Values) (value T, isSet bool) {
	value, err := s.parse(values[s.Name])
	return value, err == nil
}

func (s Setting[T]) check(text string) error {
	_, err := s.parse(text)
	return err
}

// A Definition is a Setting as operators see it.
type Definition struct {
	Name, Meaning string
	// OfTablets is false for a setting of access points.
	OfTablets bool
	check     func(string) error
}

// Definitions lists the settings.
var Definitions = []Definition{
	{BackhaulMbps.Name, "the rate of access points' backhaul, in place of their own flag", false, BackhaulMbps.check},
	{LogLevel.Name, "the least level that access points log, in place of their own flag", false, LogLevel.check},
	{CellularCap.Name, "each tablet's cellular data in a month; a lower flag of its own holds", true, CellularCap.check},
	{AgeLimit.Name, "the highest age rating that tablets play; a lower flag of their own holds", true, AgeLimit.check},
	{Screen.Name, "the largest screen that tablets fetch pictures for; a smaller one of a player's or a tablet's own holds", true, Screen.check},
}

// Define finds a setting by its name.
func Define(name string) (Definition, error) {
	var names []string
	for _, d := range Definitions {
		if d.Name == name {
			return d, nil
		}
		names = append(names, d.Name)
	}
	return Definition{}, fmt.Errorf("there is no setting %.60q: the settings are %s", name, strings.Join(names, ", "))
}

// Check refuses a value that devices would pass over, or that people read in two ways.
func (d Definition) Check(text string) error {
	const mostBytes = 32
	if len(text) > mostBytes {
		return fmt.Errorf("the value of %s has over %d bytes", d.Name, mostBytes)
	}
	err := d.check(text)
	if err != nil {
		return fmt.Errorf("%s is %w, not %q", d.Name, err, text)
	}
	return numeral.Check(text)
}

// parseBackhaul refuses a rate at which one chunk would take most of a minute.
func parseBackhaul(text string) (float64, error) {
	mbps, err := strconv.ParseFloat(text, 64)
	if err == nil && mbps >= 1 && mbps <= 10_000 {
		return mbps, nil
	}
	return 0, errors.New("a number from 1 to 10000")
}

func parseLogLevel(text string) (level slog.Level, err error) {
	if !slices.Contains([]string{"debug", "info", "warn", "error"}, strings.ToLower(text)) {
		return 0, errors.New("debug, info, warn or error")
	}
	err = level.UnmarshalText([]byte(text))
	return level, err
}

func parseAge(text string) (int, error) {
	age, err := strconv.Atoi(text)
	if err != nil || age < 0 || age > 21 {
		return 0, errors.New("a whole number from 0 to 21")
	}
	return age, nil
}

// capPattern wants a unit, and no comma, which may mark thousands or decimals.
var capPattern = regexp.MustCompile(`(?i)^[0-9.]+ ?[kmgt]i?b$`)

// ParseCap reads a cap on cellular, in bytes. Its error says what one is.
func ParseCap(text string) (int64, error) {
	bytes, err := humanize.ParseBytes(text)
	if err != nil || !capPattern.MatchString(text) || bytes == 0 || bytes > math.MaxInt64 {
		return 0, errors.New("a size above 0, such as 500MB or 2.5GB")
	}
	return int64(bytes), nil
}
