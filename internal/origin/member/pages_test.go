package member

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
)

// smallPages keep the file short, so that each of its bytes can be tried.
var smallPages = bbolt.Options{PageSize: 1024, NoFreelistSync: true, NoSync: true}

// writeEveryKindOfPage makes empty, inline and branching buckets, and a value that overflows its page.
func writeEveryKindOfPage(tx *bbolt.Tx) error {
	for name, values := range map[string][]int{"empty": nil, "inline": {4, 4}, "tree": {300, 300, 300, 300, 300, 1500, 8}} {
		bucket, err := tx.CreateBucketIfNotExists([]byte(name))
		if err != nil {
			return err
		}
		for i, size := range values {
			err = bucket.Put(fmt.Append(nil, "key", i), bytes.Repeat([]byte{'~'}, size))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func TestADatabaseThatPassesWithAFlippedBitIsSafeForBbolt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	use := func() {
		db, err := bbolt.Open(path, 0o600, &smallPages)
		require.NoError(t, err)
		defer db.Close()
		for range 2 { // Each write replaces one of the file's two headers, whose numbers only Check reads.
			require.NoError(t, db.Update(writeEveryKindOfPage))
		}
		require.NoError(t, db.View(func(tx *bbolt.Tx) error { return <-tx.Check() }))
	}
	use()
	pass := func(_, _, _ []byte) error { return nil }
	require.NoError(t, readDatabase(path, pass))
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	refused := 0
	for offset := range len(bytes.TrimRight(whole, "\x00")) {
		// Each page begins with its structure. The rest is values, or unused.
		if offset%smallPages.PageSize >= 256 || whole[offset] == '~' {
			continue
		}
		for _, bit := range []int{0, 1 + offset%7} {
			damaged := bytes.Clone(whole)
			damaged[offset] ^= 1 << bit
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			if readDatabase(path, pass) == nil {
				use()
			} else {
				refused++
			}
		}
	}
	require.Greater(t, refused, 500)
}
