package fleet

import (
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/plan"
)

// learning keeps what the leader knows of the city's traffic: what earlier terms saved, and what its learner has measured since.
type learning struct {
	*tenure
	archive *archive
	learner *learner

	// knowing guards the rest. Take it after archive.writing and before term.mu.
	knowing pause.Lock
	// known is nil until it is first needed, and unsaved says that its traffic is newer than the blob.
	known   *knowledge
	unsaved bool
}

// knowledge is what the blobs of the settings hold. It never changes.
type knowledge struct {
	streets   streets
	traffic   *traffic
	forecasts map[string]float64
}

// loaded gives what is known, or nil if nothing has needed that yet.
func (l *learning) loaded() *knowledge {
	l.knowing.Lock()
	defer l.knowing.Unlock()
	return l.known
}

// knowledge gives all that is known, with what has been measured up to now.
func (l *learning) knowledge(onOffer *catalogue) (*knowledge, error) {
	if err := l.loadOnce(onOffer); err != nil {
		return nil, err
	}
	l.knowing.Lock()
	defer l.knowing.Unlock()
	aps := len(l.state.currentRoster().members)
	m, seconds := l.learner.harvest(secondsOf(time.Now()), aps)
	l.add(m, seconds, onOffer, aps)
	return l.known, nil
}

// loadOnce reads what earlier leaders knew, unless this term has.
func (l *learning) loadOnce(onOffer *catalogue) error {
	l.knowing.Lock()
	defer l.knowing.Unlock()
	if l.known != nil {
		return nil
	}
	settings, aps := l.archive.currentSettings(), len(l.state.currentRoster().members)
	known, err := l.loadKnowledge(settings)
	if err != nil {
		return err
	}
	noted, err := l.loadNotes(settings, onOffer, aps)
	if err != nil {
		return err
	}
	l.known = known
	l.add(noted, float64(len(settings.Notes))*l.node.Note.Seconds(), onOffer, aps)
	return nil
}

// add brings the known traffic up to date. It needs l.knowing.
func (l *learning) add(m *measurements, seconds float64, onOffer *catalogue, aps int) {
	if len(m.journeys) > 0 || m.total > 0 || len(m.radios) > 0 {
		known := *l.known
		known.traffic = known.traffic.with(m, seconds, onOffer, aps)
		l.known, l.unsaved = &known, true
	}
}

func (l *learning) loadKnowledge(s settings) (*knowledge, error) {
	streets, err := getOrDoWithout[streets](l.archive, s.Streets)
	if err != nil {
		return nil, err
	}
	traffic, err := getOrDoWithout[traffic](l.archive, s.Traffic)
	if err != nil {
		return nil, err
	}
	forecasts, err := getOrDoWithout[map[string]float64](l.archive, s.Forecasts)
	return &knowledge{streets, &traffic, bySpelling(forecasts)}, err
}

// revise changes what is known, and saves the traffic if it has changed, with a flow model for it.
// change may store further blobs, and name them in the settings.
func (l *learning) revise(save func(settings) error, change func(*knowledge, *settings) error) error {
	l.archive.writing.Lock()
	defer l.archive.writing.Unlock()
	settings, aps := l.archive.currentSettings(), len(l.state.currentRoster().members)
	before, err := l.knowledge(l.state.currentCatalogue())
	if err != nil {
		return err
	}
	known := *before
	if err := change(&known, &settings); err != nil {
		return err
	}
	l.knowing.Lock()
	unsaved := l.unsaved || known.traffic != before.traffic
	l.knowing.Unlock()
	if unsaved {
		if err := l.storeTraffic(known.traffic, aps, &settings); err != nil {
			return err
		}
	}
	settings.Notes = nil
	if err := save(settings); err != nil {
		return err
	}
	l.learner.takeUnnoted()
	l.knowing.Lock()
	defer l.knowing.Unlock()
	// A plan may have brought the traffic up to date meanwhile.
	if l.unsaved = known.traffic == before.traffic && l.known.traffic != before.traffic; l.unsaved {
		known.traffic = l.known.traffic
	}
	l.known = &known
	return nil
}

func (l *learning) storeTraffic(measured *traffic, aps int, into *settings) (err error) {
	saved := savedTraffic{traffic: *measured}
	for _, m := range l.state.currentRoster().members {
		saved.Sites = append(saved.Sites, m.Name)
	}
	if err = putSetting(l.archive, into, settingTraffic, saved); err != nil {
		return err
	}
	built := flow.Build(aps, measured.vehicles(aps))
	built.Audience = flow.NewAudience(plan.Audience(measured.Views))
	model, err := built.Encode()
	if err != nil {
		return err
	}
	into.Model, err = l.archive.putBlob(model)
	return err
}

// learn saves what has been measured.
func (l *learning) learn() error {
	return l.revise(l.archive.saveSettings, func(*knowledge, *settings) error { return nil })
}

// knownAfter gives what is to be known under new settings. It may have read settings that were not yet made as empty.
// It needs l.knowing.
func (l *learning) knownAfter(before, next settings) (*knowledge, error) {
	unchanged := next.Streets == before.Streets && next.Traffic == before.Traffic && next.Forecasts == before.Forecasts
	if l.known == nil || unchanged {
		return l.known, nil
	}
	known, err := l.loadKnowledge(next)
	if err == nil && next.Traffic == before.Traffic {
		known.traffic = l.known.traffic // It has what was measured since.
	}
	return known, err
}
