package seat

// These are for the tests of a whole tablet, which must see or move what the product never does.

// A ViewInfo describes one of a seat's views.
type ViewInfo struct {
	ID string
	// ManifestFile names the file that has its manifest, and Requests counts those under way.
	ManifestFile string
	Requests     int
}

// Describe lists the views, least recently used first.
func (n *Views) Describe() (all []ViewInfo) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, named := range n.views {
		all = append(all, ViewInfo{named.id, named.manifest, named.requests})
	}
	return all
}

// PauseSaves holds all saves back until resume.
func (b *Bookmarks) PauseSaves() (resume func()) {
	b.mu.Lock()
	return b.mu.Unlock
}
