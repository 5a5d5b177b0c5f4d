package member

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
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
	require.NoError(t, readDatabase(path, atRest, pass))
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
			if readDatabase(path, atRest, pass) == nil {
				use()
			} else {
				refused++
			}
		}
	}
	require.Greater(t, refused, 500)
}

func TestADatabaseThatIsWrittenMeanwhileIsNotTakenForDamaged(t *testing.T) {
	path, options := filepath.Join(t.TempDir(), "db"), smallPages
	options.InitialMmapSize = 1 << 20 // Growing the mapping would wait for the reader.
	db, err := bbolt.Open(path, 0o600, &options)
	require.NoError(t, err)
	defer db.Close()
	var round byte
	write := func() {
		round++
		require.NoError(t, db.Update(func(tx *bbolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists([]byte("tree"))
			for key := byte(0); key < 20 && err == nil; key++ {
				err = bucket.Put([]byte{key}, bytes.Repeat([]byte{round}, 300))
			}
			return err
		}))
	}
	// Only pages that come from the free list are reused early, and an open reader fills that.
	early, err := db.Begin(false)
	require.NoError(t, err)
	for range 5 {
		write()
	}
	require.NoError(t, early.Rollback())
	write()
	overtake := sync.OnceFunc(write)
	hold := func() func() {
		reader, err := db.Begin(false)
		require.NoError(t, err)
		overtake()
		return func() { require.NoError(t, reader.Rollback()) }
	}
	rounds := map[byte]bool{}
	require.NoError(t, readDatabase(path, hold, func(_, _, value []byte) error {
		rounds[value[0]] = true
		write()
		return nil
	}))
	require.Len(t, rounds, 1)
}
