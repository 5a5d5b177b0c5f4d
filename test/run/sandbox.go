package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	memoryFolder = "/dev/shm"
	// leastMemory is the room that memoryFolder must have. A container's has 64 MB.
	leastMemory = 8 << 30
	jobTimeout  = 20 * time.Minute
	// mostParallel keeps a whole package from taking every core at once.
	mostParallel = 8
)

// ownNetwork runs a command with a loopback of its own, where no other test takes a port that it has just closed.
var ownNetwork = []string{"unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "-"}

// A sandbox keeps jobs apart.
type sandbox struct {
	onDisk, inMemory string   // folders for temporary files
	prefix           []string // ownNetwork, if this user may have one
}

// An outcome is how a job ended.
type outcome struct {
	log  string
	err  error
	cost cost
}

func newSandbox(ctx context.Context) (*sandbox, error) {
	var b sandbox
	if exec.CommandContext(ctx, ownNetwork[0], append(ownNetwork[1:], "true")...).Run() == nil {
		b.prefix = ownNetwork
	}
	memory := memoryFolder
	var fs unix.Statfs_t
	if unix.Statfs(memory, &fs) != nil || fs.Bavail*uint64(fs.Bsize) < leastMemory || fs.Flags&unix.ST_NOEXEC != 0 {
		fmt.Fprintln(os.Stderr, memory, "is small or can't hold programs, so all tests write to disk. Slow syncs may fail some.")
		memory = ""
	}
	var diskErr, memoryErr error
	b.onDisk, diskErr = sharedFolder("")
	b.inMemory, memoryErr = sharedFolder(memory)
	return &b, errors.Join(diskErr, memoryErr)
}

// sharedFolder makes a folder like /tmp, since some tests act as other users. Its name is short, for sockets' sake.
func sharedFolder(parent string) (string, error) {
	dir, err := os.MkdirTemp(parent, "")
	if err != nil {
		return "", err
	}
	return dir, os.Chmod(dir, os.ModeSticky|0o777)
}

func (b *sandbox) remove() {
	_ = os.RemoveAll(b.onDisk) // What stays is only litter.
	_ = os.RemoveAll(b.inMemory)
}

func (b *sandbox) run(ctx context.Context, j job) outcome {
	parent := b.inMemory
	if onDisk.has(j.dir) {
		parent = b.onDisk
	}
	temp, err := sharedFolder(parent)
	if err != nil {
		return outcome{err: err}
	}
	defer os.RemoveAll(temp)
	log, err := os.CreateTemp(b.inMemory, "log") // With a pipe, a process that the test leaves behind would hold up its end.
	if err != nil {
		return outcome{err: err}
	}
	defer os.Remove(log.Name())
	defer log.Close()

	argv := slices.Clone(b.prefix)
	if computing.has(j.dir) {
		argv = append(argv, "nice", "-n", "19")
	}
	argv = append(argv, j.binary, "-test.paniconexit0", fmt.Sprint("-test.timeout=", jobTimeout), fmt.Sprint("-test.v=", j.known),
		"-test.run=^("+strings.Join(j.tests, "|")+")$")
	if len(j.tests) > 1 {
		argv = append(argv, fmt.Sprint("-test.parallel=", min(runtime.GOMAXPROCS(0), mostParallel)))
	}
	ctx, cancel := context.WithTimeout(ctx, jobTimeout+time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = filepath.FromSlash(j.dir), log, log
	cmd.Env = slices.Concat(cmd.Environ(), j.env, []string{"TMPDIR=" + temp})
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	began := time.Now()
	if err := cmd.Start(); err != nil {
		return outcome{err: err}
	}
	err = cmd.Wait()
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // Usually nothing is left of its group.
	spent := cost{time.Since(began).Seconds(), (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()}
	said, readErr := os.ReadFile(log.Name())
	return outcome{string(said), errors.Join(err, readErr), spent}
}
