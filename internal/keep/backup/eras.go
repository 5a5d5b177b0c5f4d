package backup

import (
	"fmt"
	"os"
	"path/filepath"

	"velmora.example/roadside.git/internal/base/durable"
)

// An EraNote is a file with the highest era that was begun, so that the next is later whatever its clock says.
type EraNote string

func restoredNote(dir string) EraNote { return EraNote(filepath.Join(dir, "restored")) }

// NoteRestore records that a backup has been restored into an era.
func NoteRestore(dir string, era uint32) error { return restoredNote(dir).Write(era) }

// Write replaces the note.
func (n EraNote) Write(era uint32) error {
	return durable.WriteFile(string(n), fmt.Appendln(nil, era), 0o644)
}

// Read gives 0 without a readable note.
func (n EraNote) Read() (era uint32) {
	text, _ := os.ReadFile(string(n))
	_, _ = fmt.Sscan(string(text), &era)
	return era
}
