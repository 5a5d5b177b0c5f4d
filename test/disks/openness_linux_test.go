package disks

import "testing"

// A site writes that file only when the word changes, which it does in no trial.
func TestASiteFillsWhileItsNoteOfAnOpenCatalogueHangs(t *testing.T) {
	t.Parallel()
	w := newTown(t, built(t))
	w.addStreet()
	defer w.spoil("site", "catalogue", hang)()
	node := w.daemons["voter1"]
	node.args = append(node.args, "--open-catalogue")
	w.restart(node)
	w.await(w.disk.wasMet)
	w.publish("film")
	w.await(w.checkPlaced)
	w.await(func() error { return passSite(w, "film") })
}
