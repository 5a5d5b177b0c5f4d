package cut

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// job is one run of ffmpeg or ffprobe. Its listeners, which may be nil, are called concurrently.
//
// Facts come from outputs that are made for programs. The log has only warnings and errors, which are single lines: ffmpeg's threads
// tear each other's longer messages.
type job struct {
	program   string
	arguments []string
	output    func(line string)
	log       func(level, message string)
	// marked is told of each frame that markFrames has printed to the log, in order with the complaints.
	marked func()
	// advance is told of each further second that ffmpeg has done.
	advance func(int64)
	// bytes takes an output that is not read by lines. It may stop reading early.
	bytes func(io.Reader)
	// stdin and stdout, if set, are the ends of a pipe between two jobs.
	stdin, stdout *os.File
	// overruns is set if the input ends at a segment that isn't there, which is then no error.
	overruns bool
}

var logLine = regexp.MustCompile(`^(?:\[[^\]]* @ [^\]]*\] )*\[(panic|fatal|error|warning|info|verbose|debug)\] (.*)`)

func isError(level string) bool { return level == "error" || level == "fatal" || level == "panic" }

// failure is an exit status other than 0.
type failure struct{ said string }

func (f failure) Error() string { return "ffmpeg says: " + f.said }

// Refused reports whether an error is ffmpeg's word on what it was given, and no fault of the machine.
func Refused(err error) bool {
	_, failed := errors.AsType[failure](err)
	return failed
}

// run runs the job in the folder dir.
func (j job) run(ctx context.Context, dir string) error {
	ctx, quiet, stop := watchSilence(ctx, mostSilence)
	defer stop()
	return j.runWatched(ctx, dir, quiet)
}

func (j job) runWatched(ctx context.Context, dir string, quiet *silence) error {
	progress, reports, err := os.Pipe()
	if err != nil {
		return err
	}
	defer progress.Close()
	defer reports.Close()
	common := words("-hide_banner -loglevel repeat+level+warning")
	if j.program == "ffmpeg" {
		common = append(common, words("-nostdin -nostats -progress pipe:3")...)
	}
	command := exec.CommandContext(ctx, j.program, slices.Concat(common, j.arguments)...)
	command.Dir, command.ExtraFiles = dir, []*os.File{reports}
	stdout, outErr := command.StdoutPipe()
	stderr, errErr := command.StderrPipe()
	if err := errors.Join(outErr, errErr); err != nil {
		return err
	}
	if j.stdin != nil {
		command.Stdin = j.stdin
	}
	if j.stdout != nil {
		command.Stdout = j.stdout
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("cutting a video file needs %s: %w", j.program, err)
	}
	reports.Close()
	var reading sync.WaitGroup
	reading.Go(func() { j.followProgress(progress, quiet) })
	reading.Go(func() {
		if j.bytes != nil {
			j.bytes(quiet.through(stdout))
		}
		eachLine(quiet.through(stdout), j.output)
	})
	var lastError string
	var diskFull, hasOverrun bool
	var readErr error
	eachLine(quiet.through(stderr), j.withoutMarks(func(line string) {
		parts := logLine.FindStringSubmatch(line)
		if parts == nil {
			return
		}
		level, message := parts[1], parts[2]
		hasOverrun = hasOverrun || j.overruns && strings.HasPrefix(message, "Failed to open fragment")
		if hasOverrun && overrun.MatchString(message) {
			return
		}
		if isError(level) {
			lastError = message
			readErr = cmp.Or(readErr, readError(message))
			diskFull = diskFull || strings.Contains(message, "No space left on device")
		}
		if j.log != nil {
			j.log(level, message)
		}
	}))
	reading.Wait()
	err = command.Wait()
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case diskFull: // it may exit with 0 all the same
		return fullDisk(dir)
	case err == nil && readErr != nil:
		return readErr
	case err != nil && lastError != "":
		return failure{lastError}
	case err != nil:
		return fmt.Errorf("%s failed: %w", j.program, err)
	}
	return nil
}

var markLine = regexp.MustCompile(`(frame:\d+ +pts:\S+ +pts_time:\S+|` + frameMark + `=1)$`)

// withoutMarks takes the lines of markFrames out of the log. One may come in the middle of a complaint, which is written in parts.
func (j job) withoutMarks(use func(line string)) func(line string) {
	var begun string
	return func(line string) {
		mark := markLine.FindString(line)
		begun += strings.TrimSuffix(line, mark)
		switch mark {
		case "":
			use(begun)
			begun = ""
		case frameMark + "=1":
			j.marked()
		}
	}
}

// followProgress reads ffmpeg's reports. Since release 7 they go on while it hangs, so only a change is a sign of life.
func (j job) followProgress(reports io.Reader, quiet *silence) {
	var done int64
	last := map[string]string{}
	eachLine(reports, func(line string) {
		key, value, _ := strings.Cut(line, "=")
		if slices.Contains([]string{"frame", "total_size", "out_time_us"}, key) && last[key] != value {
			last[key] = value
			quiet.heard()
		}
		micros, err := strconv.ParseInt(value, 10, 64)
		if key == "out_time_us" && err == nil && micros/1e6 > done && j.advance != nil {
			j.advance(micros/1e6 - done)
			done = micros / 1e6
		}
	})
}

// into runs the job with its output piped into the next. The next may stop reading early.
func (j job) into(ctx context.Context, dir string, next job) (own, nexts error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err, nil
	}
	j.stdout, next.stdin = writer, reader
	ctx, quiet, stop := watchSilence(ctx, mostSilence) // Either may wait long for the other.
	defer stop()
	var both sync.WaitGroup
	both.Go(func() {
		defer writer.Close()
		own = j.runWatched(ctx, dir, quiet)
	})
	nexts = next.runWatched(ctx, dir, quiet)
	if nexts == nil {
		_, nexts = io.Copy(io.Discard, reader)
	}
	reader.Close()
	both.Wait()
	return own, nexts
}

// together runs jobs at once, and ends all if one fails.
func together(ctx context.Context, dir string, jobs []job) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, j := range jobs {
		group.Go(func() error { return j.run(ctx, dir) })
	}
	return group.Wait()
}

func eachLine(r io.Reader, use func(string)) {
	lines := bufio.NewReader(r)
	for {
		line, err := lines.ReadString('\n')
		if line != "" && use != nil {
			use(strings.TrimRight(line, "\r\n"))
		}
		if err != nil {
			return
		}
	}
}

// ffmpeg gives a job that tells advance of each further second of video done.
func ffmpeg(advance func(int64), arguments ...[]string) job {
	return job{program: "ffmpeg", arguments: slices.Concat(words("-filter_threads %d", filterThreads), slices.Concat(arguments...)), advance: advance}
}

// words formats arguments, none of which may have a space or come from a user.
func words(format string, values ...any) []string {
	return strings.Fields(fmt.Sprintf(format, values...))
}
