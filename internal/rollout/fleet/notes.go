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
func (t *term) note() error {
	t.mu.Lock()
	due := len(t.settings.Notes) >= mostNotes
	t.mu.Unlock()
	if due {
		return t.learn()
	}
	t.writing.Lock()
	defer t.writing.Unlock()
	t.mu.Lock()
	settings, catalogue := t.settings, t.catalogue
	t.mu.Unlock()
	// The last leader's notes must be read before this one adds its own, or those would count twice.
	if err := t.loadOnce(catalogue); err != nil {
		return err
	}
	news := t.learner.takeUnnoted()
	if len(news.Contacts)+len(news.Views) == 0 {
		return nil
	}
	for i := range news.Contacts {
		c := &news.Contacts[i]
		c.Trip = maphash.Comparable(t.learner.disguise, c.Trip)
	}
	digest, err := putValue(t, keyBlobs, news)
	if err != nil {
		return err
	}
	settings.Notes = append(slices.Clip(settings.Notes), digest)
	return t.saveSettings(settings)
}

func (l *learner) takeUnnoted() tidings {
	l.mu.Lock()
	defer l.mu.Unlock()
	news := l.unnoted
	l.unnoted = tidings{}
	return news
}

// loadNotes gives what earlier leaders had measured and not yet saved.
func (t *term) loadNotes(s settings, onOffer *catalogue, aps int) (*measurements, error) {
	replay := newLearner()
	for _, digest := range s.Notes {
		news, err := getOrDoWithout[tidings](t, digest)
		if err != nil {
			return nil, err
		}
		replay.observe(&news, onOffer)
		replay.takeUnnoted()
	}
	m, _ := replay.harvest(math.Inf(1), aps)
	return m, nil
}
