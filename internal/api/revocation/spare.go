package revocation

import (
	"log/slog"
	"os"
	"sync"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
)

// spare is a third copy, among the machine's temporary files, which exists only while the ledger's own disk lacks
// something. It lets a process that starts again know what a read-only or hung disk could not even note.
type spare struct {
	path string
	// writing is held from reading the ledger until the file says the same. It comes before Ledger.mu.
	writing sync.Mutex
}

func sparePath(path string) string { return durable.SparePath("revocations", path) }

// spareFile is what the spare copy holds.
type spareFile struct {
	// Parts are as in the other copies.
	Parts []byte
	// Filed is set if the ledger's folder had a list too.
	Filed bool
}

// read gives nothing unless the file is there, and the origin signed all of it. A folder that had a list and has none
// has been wiped, perhaps for a new cluster, whose lists would be taken for older. The spare copy then goes too.
func (s *spare) read(bundle *trust.Bundle, filed bool) []*part {
	content, err := os.ReadFile(s.path)
	var file spareFile
	if err != nil || wire.CBOR.Unmarshal(content, &file) != nil {
		return nil
	}
	if file.Filed && !filed {
		_ = os.Remove(s.path) // Nothing else can be done about it.
		return nil
	}
	parts, _ := decode(bundle, file.Parts)
	return parts
}

func (s *spare) write(parts []*part, filed bool) error {
	encoded, err := encode(parts)
	if err != nil {
		return err
	}
	content, err := wire.CBOR.Marshal(spareFile{Parts: encoded, Filed: filed})
	if err != nil {
		return err
	}
	return durable.WriteFile(s.path, content, 0o600)
}

// updateSpare writes the spare copy if the ledger's own lack something, and otherwise removes it.
func (l *Ledger) updateSpare() {
	AwaitDisk(func() {
		l.spare.writing.Lock()
		defer l.spare.writing.Unlock()
		l.mu.Lock()
		needed, filed := l.lacking, l.filed
		all := l.allParts()
		l.spared = needed
		l.mu.Unlock()
		if !needed {
			_ = os.Remove(l.spare.path) // One that is left is older than the others, and is passed over.
			return
		}
		err := l.spare.write(all, filed)
		if err != nil {
			slog.Warn("no spare copy of the revocations can be kept", "error", err)
		}
	})
}
