package device

import (
	"fmt"
	"maps"
	"regexp"
)

// GroupBytes is the room for all groups' settings. They come with every look-up, since the origin isn't told who asks.
const GroupBytes = 700

// groupPattern has one case, so that a group can't be spelt in two ways.
var groupPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

// CheckGroup refuses what can't name a group of tablets. The empty name is that of no group.
func CheckGroup(name string) error {
	if name != "" && !groupPattern.MatchString(name) {
		return fmt.Errorf("a group's name has up to 32 small letters, digits and hyphens, and %.40q is none", name)
	}
	return nil
}

// For gives a group's values in place of those for all. Only the age limit for all holds if it is the lower.
func (s Settings) For(group string) Values {
	values := Values{}
	maps.Copy(values, s.Values)
	maps.Copy(values, s.Groups[group])
	forAll, isSet := AgeLimit.In(s.Values)
	if own, isGood := AgeLimit.In(values); isSet && (!isGood || forAll < own) {
		values[AgeLimit.Name] = s.Values[AgeLimit.Name]
	}
	return values
}
