package tablet

import (
	"slices"

	"velmora.example/roadside.git/internal/media/title"
)

// The views of one version share a file in the spool, with its manifest. The lock of names guards those files.
const (
	manifestSuffix = ".manifest"
	// smallFiles is the bytes of manifests that don't count against the capacity, as the spool's other files don't.
	smallFiles = 1 << 20
)

// saveManifest leaves a sound file as it is, unless that has only the outline of this manifest.
func (n *names) saveManifest(name string, encoded []byte) error {
	t := n.tablet
	if t.cfg.Spool == "" {
		return nil
	}
	var saved []byte
	isSound := t.spool.load(name, &saved) == nil
	completes := title.IsOutline(saved) && !title.IsOutline(encoded)
	if isSound && !completes {
		return nil
	}
	return t.spool.keep(name, encoded)
}

// replaceOutline saves a whole manifest for the views that began on its outline.
func (n *names) replaceOutline(whole *edition) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	name, isUsed := manifestFile(whole.digest), false
	for _, named := range n.views {
		if named.manifest != name {
			continue
		}
		isUsed = true
		named.bytes = int64(len(whole.encoded))
		if named.saved.Manifest != nil {
			named.saved.Manifest = whole.encoded
		}
	}
	if !isUsed {
		return nil
	}
	defer n.trim()
	return n.saveManifest(name, whole.encoded)
}

func manifestFile(digest title.Hash) string { return digest.String() + manifestSuffix }

// manifestBytes gives what the views' manifests take beyond smallFiles.
func (n *names) manifestBytes() (sum int64) {
	counted := map[string]bool{}
	for _, named := range n.views {
		if !counted[named.manifest] {
			counted[named.manifest] = true
			sum += named.bytes
		}
	}
	return max(sum-smallFiles, 0)
}

// trim ends the oldest views until the rest are few enough, and leave the chunks half of the capacity.
func (n *names) trim() {
	t := n.tablet
	for len(n.views) > rememberedViews || len(n.views) > idleViews && n.manifestBytes() > t.allowed()/2 {
		n.forgetOldest()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held.manifests = n.manifestBytes()
	t.fitCapacity()
}

// dropManifest deletes a manifest's file, unless a view has it.
func (n *names) dropManifest(name string) {
	if !slices.ContainsFunc(n.views, func(v *namedView) bool { return v.manifest == name }) {
		n.tablet.spool.discard(name)
	}
}
