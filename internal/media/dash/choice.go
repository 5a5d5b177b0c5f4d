package dash

import (
	"cmp"
	"slices"
	"strings"
)

const (
	// description is the role of a sound that tells what the picture shows.
	description = "description"
	// aac is the one codec of sound that every player has.
	aac = "mp4a"
)

// role is empty for a plain picture, sound or subtitles.
func (r Representation) role() string {
	if r.IsSound() && slices.ContainsFunc(r.Set.Accessibility, Descriptor.isDescription) {
		return description
	}
	for _, role := range r.Set.Roles {
		if !slices.Contains([]string{"main", "dub", "subtitle"}, role.Value) {
			return role.Value
		}
	}
	return ""
}

// isDescription reads an Accessibility element, in DASH's own scheme or in that of DVB.
func (d Descriptor) isDescription() bool {
	return d.Value == description || d.Value == "1" && strings.Contains(d.Scheme, "AudioPurposeCS")
}

// IsForced reports subtitles that are shown unasked.
func (r Representation) IsForced() bool { return strings.HasPrefix(r.role(), "forced") }

func (r Representation) hasRole(value string) bool {
	return slices.ContainsFunc(r.Set.Roles, func(d Descriptor) bool { return d.Value == value })
}

// preference is lowest for the sound that a film should begin with.
func (r Representation) preference() int {
	switch {
	case r.role() == description:
		return 4
	case r.hasRole("main"):
		return 0
	case r.role() != "":
		return 3
	case r.hasRole("dub"):
		return 2
	}
	return 1
}

// preferred gives the sound that a film should begin with. Of equals that is the first.
func preferred[S interface{ preference() int }](sounds []S) S {
	return slices.MinFunc(sounds, func(a, b S) int { return cmp.Compare(a.preference(), b.preference()) })
}

// DefaultSound gives the set of the sound that the film should begin with, or nil.
func (m Manifest) DefaultSound() *Set {
	sounds := slices.DeleteFunc(m.Streams(), func(r Representation) bool { return !r.IsSound() })
	if len(sounds) == 0 {
		return nil
	}
	return preferred(sounds).Set
}

// soundGroups gives, for each codec, a group with every set's best stream, one with their second best, and so on.
func (c *converter) soundGroups() (groups [][]*stream) {
	for _, ofCodec := range partition(c.sounds, (*stream).codec) {
		sets := partition(c.completed(ofCodec), func(s *stream) *Set { return s.Set })
		for rank := 0; slices.ContainsFunc(sets, func(set []*stream) bool { return rank < len(set) }); rank++ {
			var group []*stream
			for _, set := range sets {
				group = append(group, set[min(rank, len(set)-1)])
			}
			if !slices.ContainsFunc(groups, func(other []*stream) bool { return slices.Equal(group, other) }) {
				groups = append(groups, group)
			}
		}
	}
	return groups
}

// completed gives one codec's sounds, and those of other codecs that it lacks. A player picks a group by its bit rate,
// so each must have the default sound. Any other is added only if it is AAC, since a player passes over a group
// that has a codec which it can't decode.
func (c *converter) completed(ofCodec []*stream) []*stream {
	members := slices.Clone(ofCodec)
	for _, s := range c.sounds {
		if s.codec() == aac && !slices.ContainsFunc(ofCodec, s.isSameSoundAs) {
			members = append(members, s)
		}
	}
	main := preferred(c.sounds)
	if !slices.ContainsFunc(members, main.isSameSoundAs) {
		members = append(members, main)
	}
	slices.SortFunc(members, func(a, b *stream) int { return slices.Index(c.sounds, a) - slices.Index(c.sounds, b) })
	return members
}

// defaultOf gives the member of a group that is the film's default sound, in whatever codec.
func (c *converter) defaultOf(group []*stream) *stream {
	main := preferred(c.sounds)
	return preferred(slices.DeleteFunc(slices.Clone(group), func(s *stream) bool { return !main.isSameSoundAs(s) }))
}

func (s *stream) isSameSoundAs(other *stream) bool {
	return s.Set.Language == other.Set.Language && s.purpose() == other.purpose()
}

// purpose is the role, but that a sound's second codec is often called an alternate.
func (s *stream) purpose() string { return strings.TrimPrefix(s.role(), "alternate") }
