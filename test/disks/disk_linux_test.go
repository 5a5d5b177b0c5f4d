package disks

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

type fault string

const (
	hang fault = "hang"
	fail fault = "fail"
	fill fault = "fill"
)

// wholeFolder stands for all of a daemon's kinds at once.
const wholeFolder = "**"

const mappedByEtcd = "etcd/member/snap/db"

// varying matches what tells two files of a kind apart: an ID, a hash or a number.
var varying = regexp.MustCompile(`[A-Z2-7]{26}|[0-9a-f]{12,}|[0-9]+`)

// kindOf takes a path that begins with a daemon's folder. A file that is about to replace another is of that one's kind.
func kindOf(file string) (folder, kind string) {
	folder, rest, _ := strings.Cut(file, "/")
	return folder, varying.ReplaceAllString(strings.TrimSuffix(rest, ".new"), "*")
}

// A disk has a folder for each daemon of a town. Its syncs take no time.
type disk struct {
	dir  string
	root *node

	mu sync.Mutex
	// kinds has those that have ever been written in each folder.
	kinds map[string]map[string]bool
	// synced has the kinds of which a file has been synced.
	synced  map[string]bool
	trouble *trouble
}

type trouble struct {
	folder, kind string
	fault        fault
	over         chan struct{}
	calls        int
}

func newDisk(t *testing.T) *disk {
	d := &disk{dir: t.TempDir(), kinds: map[string]map[string]bool{}, synced: map[string]bool{}}
	platter, err := fs.NewLoopbackRoot(t.TempDir())
	require.NoError(t, err)
	d.root = &node{platter.(*fs.LoopbackNode), d}
	options := &fs.Options{EntryTimeout: new(time.Hour), AttrTimeout: new(time.Hour)}
	options.MountOptions = fuse.MountOptions{DirectMountStrict: true, DisableXAttrs: true, MaxBackground: 1024, DisabledCapabilities: fuse.CAP_PASSTHROUGH}
	options.ExplicitDataCacheControl = true
	server, err := fs.Mount(d.dir, d.root, options)
	require.NoError(t, err, "this test needs /dev/fuse")
	t.Cleanup(func() {
		require.NoError(t, syscall.Unmount(d.dir, syscall.MNT_DETACH)) // A process that was killed may not yet have let go.
		server.Wait()
	})
	return d
}

func (d *disk) note(file string) {
	folder, kind := kindOf(file)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.kinds[folder] == nil {
		d.kinds[folder] = map[string]bool{}
	}
	d.kinds[folder][kind] = true
}

func (d *disk) kindsIn(folder string) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.kinds[folder]))
}

// spoil gives a kind of file a fault until mend, which says how many calls have met it.
func (d *disk) spoil(of *daemon, kind string, f fault) (mend func() (calls int)) {
	tr := &trouble{folder: of.name, kind: kind, fault: f, over: make(chan struct{})}
	d.uncache(d.root.EmbeddedInode(), tr, lockedBy(of.pid))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trouble = tr
	return sync.OnceValue(func() int {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.trouble = nil
		close(tr.over)
		return tr.calls
	})
}

// wasMet returns nil once a call has met the present fault.
func (d *disk) wasMet() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.trouble.calls == 0 {
		return fmt.Errorf("no call has met %s", d.trouble.kind)
	}
	return nil
}

func (tr *trouble) covers(file string) bool {
	folder, kind := kindOf(file)
	return tr != nil && folder == tr.folder && (kind == tr.kind || tr.kind == wholeFolder)
}

// uncache has the next reads go to the disk. Like a shortage of memory, it drops every page that no process has locked.
func (d *disk) uncache(at *fs.Inode, tr *trouble, locked map[string]int64) {
	for _, child := range at.Children() {
		d.uncache(child, tr, locked)
	}
	if !at.IsDir() && tr.covers(at.Path(nil)) {
		_ = at.NotifyContent(locked[path.Join(d.dir, at.Path(nil))], 0) // It fails for a file of which the kernel has nothing.
	}
}

// lockedStart matches, in smaps, a mapping of a file's start, and the kilobytes of it that are in memory.
var lockedStart = regexp.MustCompile(`(?m)^\S+ \S+ 0+ \S+ \d+ +(/.*)\n(?:[A-Z].*\n)*?Rss: +(\d+) kB\n(?:[A-Z].*\n)*?VmFlags:.* lo\b`)

// lockedBy gives, by file, how many of its first bytes a process has locked in memory.
func lockedBy(pid int) map[string]int64 {
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid)) // One that has ended has none.
	locked := map[string]int64{}
	for _, match := range lockedStart.FindAllStringSubmatch(string(mappings), -1) {
		kilobytes, _ := strconv.ParseInt(match[2], 10, 64)
		locked[match[1]] = kilobytes << 10
	}
	return locked
}

type call int

const (
	transfer call = iota
	growth
	syncing
)

// meet comes before each call on a file, and gives its error if it has one.
func (d *disk) meet(file string, c call) syscall.Errno {
	d.mu.Lock()
	if c == syncing {
		_, kind := kindOf(file)
		d.synced[kind] = true
	}
	tr := d.trouble
	isMet := tr.covers(file) && (tr.fault != fill || c == growth)
	if isMet {
		tr.calls++
	}
	d.mu.Unlock()
	switch {
	case !isMet:
		return fs.OK
	case tr.fault == fail:
		return syscall.EIO
	case tr.fault == fill:
		return syscall.ENOSPC
	}
	<-tr.over
	return fs.OK
}

// A node is a file or a folder. Only calls on a file's bytes have faults: the kernel holds a folder's lock over a change
// of a name, so one that hung would stop all the kinds beside it.
type node struct {
	*fs.LoopbackNode
	disk *disk
}

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{child.(*fs.LoopbackNode), n.disk}
}

func (n *node) Rename(ctx context.Context, name string, to fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	if !n.GetChild(name).IsDir() {
		n.disk.note(path.Join(to.EmbeddedInode().Path(nil), newName))
	}
	return n.LoopbackNode.Rename(ctx, name, to, newName, flags)
}

// Open keeps the pages of a file that is mapped, as a local file system does. FUSE would drop even locked ones.
func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	file, fuseFlags, errno := n.LoopbackNode.Open(ctx, flags)
	if strings.HasSuffix(n.Path(nil), mappedByEtcd) {
		fuseFlags |= fuse.FOPEN_KEEP_CACHE
	}
	return file, fuseFlags, errno
}

func (n *node) Read(ctx context.Context, f fs.FileHandle, into []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	errno := n.disk.meet(n.Path(nil), transfer)
	if errno != fs.OK {
		return nil, errno
	}
	return f.(fs.FileReader).Read(ctx, into, off)
}

func (n *node) Write(ctx context.Context, f fs.FileHandle, data []byte, off int64) (uint32, syscall.Errno) {
	n.disk.note(n.Path(nil))
	var before fuse.AttrOut
	errno := f.(fs.FileGetattrer).Getattr(ctx, &before)
	c := transfer
	if uint64(off)+uint64(len(data)) > before.Size {
		c = growth
	}
	if errno == fs.OK {
		errno = n.disk.meet(n.Path(nil), c)
	}
	if errno != fs.OK {
		return 0, errno
	}
	return f.(fs.FileWriter).Write(ctx, data, off)
}

func (n *node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return n.disk.meet(n.Path(nil), syncing)
}
