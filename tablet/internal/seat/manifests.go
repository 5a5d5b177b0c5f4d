package seat

import (
	"cmp"
	"sync"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/spool"
)

const (
	// SmallFiles is the bytes of manifests that don't count against the capacity, as the spool's other files don't.
	SmallFiles = 1 << 20
)

// manifestFiles are those in the spool. All seats' views of a version share one, which goes with the last of them.
type manifestFiles struct {
	spool  *spool.Store
	engine playback.Engine

	// mu comes after the lock of a seat's views.
	mu   sync.Mutex
	uses map[string]*manifestUse
	// orphans are those that were in the spool at the start. A crash may have left one without a view.
	orphans []spool.File
}

type manifestUse struct {
	holders int
	bytes   int64
	// saving is held while the file is saved. Those of a busload that boards are saved side by side.
	saving pause.Lock
}

// save leaves a sound file as it is, unless that has only the outline of this manifest. The caller holds the file.
func (m *manifestFiles) save(name string, encoded []byte) error {
	if m.spool.Folder() == "" {
		return nil
	}
	m.mu.Lock()
	use := m.uses[name]
	m.mu.Unlock()
	use.saving.Lock()
	defer use.saving.Unlock()
	var saved []byte
	isSound := m.spool.Load(name, &saved) == nil
	completes := title.IsOutline(saved) && !title.IsOutline(encoded)
	if isSound && !completes {
		return nil
	}
	return m.spool.Keep(name, encoded)
}

// hold keeps a file from being deleted until release. It takes at least so many bytes.
func (m *manifestFiles) hold(name string, bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uses[name] = cmp.Or(m.uses[name], new(manifestUse))
	m.uses[name].holders++
	m.uses[name].bytes = max(m.uses[name].bytes, bytes)
}

func (m *manifestFiles) release(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uses[name].holders--
	if m.uses[name].holders == 0 {
		delete(m.uses, name)
		m.spool.Discard(name)
	}
}

// disown is release for a file that stays.
func (m *manifestFiles) disown(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.uses, name)
}

// grow takes the size of a file that is held.
func (m *manifestFiles) grow(name string, bytes int64) {
	m.hold(name, bytes)
	m.release(name)
}

func (m *manifestFiles) dropOrphans() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, file := range m.orphans {
		if m.uses[file.Name()] == nil {
			m.spool.Discard(file.Name())
		}
	}
	m.orphans = nil
}

// bytes gives what they take beyond SmallFiles. It needs the lock.
func (m *manifestFiles) bytes() (sum int64) {
	for _, use := range m.uses {
		sum += use.bytes
	}
	return max(sum-SmallFiles, 0)
}

// crowdChunks reports that they leave the chunks under half of the capacity.
func (m *manifestFiles) crowdChunks() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes() > m.engine.Allowed()/2
}

// reserve tells the engine what they take.
func (m *manifestFiles) reserve() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.engine.Reserve(m.bytes())
}

// takeWhole reports whether any view has the manifest, whose file the caller holds.
func (n *Views) takeWhole(name string, whole *edition.Edition) (isUsed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, named := range n.views {
		if named.manifest != name {
			continue
		}
		isUsed = true
		if named.saved.Manifest != nil {
			named.saved.Manifest = whole.Encoded
		}
	}
	if isUsed {
		n.manifests.grow(name, int64(len(whole.Encoded)))
		n.trim()
	}
	return isUsed
}

// trim ends the oldest views until the rest are few enough, and leave the chunks half of the capacity.
func (n *Views) trim() {
	for len(n.views) > n.most.remembered || len(n.views) > IdleViews && n.manifests.crowdChunks() {
		n.forgetOldest()
	}
	n.manifests.reserve()
}

func (n *Views) lockAndTrim() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.trim()
}
