package dash

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
)

// clockSlack is below a frame, in seconds.
const clockSlack = 0.015

// harmless has the beginnings of the essential properties that bear on no time, choice or protection:
// colours, which the streams also state, fonts, and parameters of URLs.
var harmless = []string{"urn:mpeg:mpegb:cicp:", "urn:dvb:dash:fontdownload:", "urn:mpeg:dash:urlparam:"}

// Check refuses a manifest that says what no title would follow, whether it is kept as it is or cut.
func (m Manifest) Check() error {
	switch {
	case m.Type == "dynamic":
		return errors.New("it is live, or still being written: publish it once its type is static")
	case len(m.Periods) == 0:
		return errors.New("it has no period")
	case len(m.Periods) > 1:
		return fmt.Errorf("it has %d periods, and a title can't have several periods: package the film as one", len(m.Periods))
	}
	period := m.Periods[0]
	for _, duration := range []string{m.Duration, period.Start, period.Duration} {
		if duration != "" && !isoDuration.MatchString(duration) {
			return fmt.Errorf("%.40q is not a duration, such as PT1H30M", duration)
		}
	}
	isLinked := func(s *Set) bool { return s.Link != "" }
	if period.Link != "" || slices.ContainsFunc(period.Sets, isLinked) {
		return notUnderstood("xlink:href")
	}
	streams := slices.DeleteFunc(m.Streams(), Representation.isPreview)
	for _, r := range streams {
		err := cmp.Or(checkEssential(slices.Concat(r.Essential, m.Essential)), r.checkAddressing(m.Seconds()))
		if err != nil {
			return r.blame(err)
		}
		if math.Abs(r.offset()-streams[0].offset()) > container.StepSlack {
			return fmt.Errorf("representations %.40q and %.40q differ in their presentationTimeOffset, and a title has one clock: package the film with one", streams[0].ID, r.ID)
		}
	}
	return nil
}

// CheckWholeFiles is Check for a reader that plays each file from its first frame to its last, as ffmpeg does.
func (m Manifest) CheckWholeFiles() error {
	err := m.Check()
	if err != nil {
		return err
	}
	for _, r := range slices.DeleteFunc(m.Streams(), Representation.isPreview) {
		slots, _ := r.addressing().slots(m.Seconds()) // A stream that is one file has none.
		hasTimeline := len(r.addressing().Timeline) > 0 && len(slots) > 0
		var listed span
		if hasTimeline {
			listed = r.addressing().spanOf(slots)
		}
		err := r.checkNotClipped(listed, m.Seconds())
		if err != nil {
			return r.blame(err)
		}
	}
	return nil
}

func (r Representation) blame(err error) error {
	return fmt.Errorf("representation %.40q: %w", r.ID, err)
}

func notUnderstood(what string) error {
	return fmt.Errorf("it uses %s, which publish doesn't follow: package the film without it", what)
}

func checkEssential(properties []Descriptor) error {
	for _, p := range properties {
		begins := func(known string) bool { return strings.HasPrefix(strings.ToLower(p.Scheme), known) }
		if !slices.ContainsFunc(harmless, begins) {
			return notUnderstood(fmt.Sprintf("the EssentialProperty %.80q", p.Scheme))
		}
	}
	return nil
}

func (r Representation) checkAddressing(seconds float64) error {
	s := r.addressing()
	slots, _ := s.slots(seconds) // Whoever follows them reports a fault.
	lastNumber := whole(cmp.Or(s.Start, "1")) - 1
	for _, slot := range slots {
		if !slot.isDoubtful {
			lastNumber++
		}
	}
	isRenumbered := func(run Run) bool { return run.Number != "" || whole(run.Parts) > 1 }
	switch {
	case r.List.Link != "":
		return notUnderstood("xlink:href")
	case s.Shown != "" && number(s.Shown)/s.scale() < seconds-rounding:
		return notUnderstood("a presentationDuration that ends the stream early")
	case s.End != "" && whole(s.End) < lastNumber:
		return notUnderstood("an endNumber that ends the stream early")
	case slices.ContainsFunc(s.Timeline, isRenumbered):
		return notUnderstood("n or k in a timeline")
	}
	return nil
}
