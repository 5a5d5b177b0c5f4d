package fleet

import (
	"hash/maphash"
	"math"
	"slices"
)

// mostNotes brings a save forward, for leaders that each last less than the time between saves.
const mostNotes = 180

// note stores what has been reported since the last note, so that the next leader has it too.
// Saving the traffic itself that often would write all of it each time, and cut every journey short.
func (l *learning) note() error {
	if len(l.archive.currentSettings().Notes) >= mostNotes {
		return l.learn()
	}
	l.archive.writing.Lock()
	defer l.archive.writing.Unlock()
	settings := l.archive.currentSettings()
	// The last leader's notes must be read before this one adds its own, or those would count twice.
	if err := l.loadOnce(l.state.currentCatalogue()); err != nil {
		return err
	}
	news := l.learner.takeUnnoted()
	if len(news.Contacts)+len(news.Views) == 0 {
		return nil
	}
	for i := range news.Contacts {
		c := &news.Contacts[i]
		c.Trip = maphash.Comparable(l.learner.disguise, c.Trip)
	}
	digest, err := putValue(l.archive, keyBlobs, news)
	if err != nil {
		return err
	}
	settings.Notes = append(slices.Clip(settings.Notes), digest)
	return l.archive.saveSettings(settings)
}

func (l *learner) takeUnnoted() telemetry {
	l.mu.Lock()
	defer l.mu.Unlock()
	news := l.unnoted
	l.unnoted = telemetry{}
	return news
}

// loadNotes gives what earlier leaders had measured and not yet saved.
func (l *learning) loadNotes(s settings, onOffer *catalogue, aps int) (*measurements, error) {
	replay := newLearner()
	for _, digest := range s.Notes {
		news, err := getOrDoWithout[telemetry](l.archive, digest)
		if err != nil {
			return nil, err
		}
		replay.observe(&news, onOffer)
		replay.takeUnnoted()
	}
	m, _ := replay.harvest(math.Inf(1), aps)
	return m, nil
}
