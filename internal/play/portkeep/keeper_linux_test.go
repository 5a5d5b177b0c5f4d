package portkeep_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/play/portkeep"
)

const addressVariable, httpVariable = "PORTKEEP_TEST_ADDRESS", "PORTKEEP_TEST_HTTP"

// TestMain can be a server, which prints its address and then tells each client its process ID, or answers with serveKept.
func TestMain(m *testing.M) {
	address := os.Getenv(addressVariable)
	if address == "" {
		os.Exit(m.Run())
	}
	port, err := portkeep.Listen(context.Background(), address)
	if err != nil {
		os.Exit(1)
	}
	fmt.Fprintln(os.Stdout, port.Addr())
	if os.Getenv(httpVariable) != "" {
		_ = wire.PlayerLimits().Serve(context.Background(), port, nil, http.HandlerFunc(serveKept))
		os.Exit(1)
	}
	for {
		conn, err := port.Accept()
		if err != nil {
			os.Exit(1)
		}
		fmt.Fprint(conn, os.Getpid())
		conn.Close()
	}
}

func spawnServer(t *testing.T, address string) (*exec.Cmd, io.Reader) {
	server := exec.CommandContext(t.Context(), os.Args[0])
	server.Env = append(os.Environ(), addressVariable+"="+address)
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = syscall.Kill(-server.Process.Pid, syscall.SIGKILL) }) // It may have gone, with its keeper.
	return server, out
}

func startServer(t *testing.T, address string) (*exec.Cmd, string) {
	server, out := spawnServer(t, address)
	line, _, err := bufio.NewReader(out).ReadLine()
	require.NoError(t, err)
	return server, string(line)
}

func dial(t *testing.T, address string) net.Conn {
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func requireAnswer(t *testing.T, conn net.Conn, server *exec.Cmd) {
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(server.Process.Pid), string(answer))
}

func TestAClientWaitsThroughEveryRestart(t *testing.T) {
	server, address := startServer(t, "127.0.0.1:0")
	requireAnswer(t, dial(t, address), server)
	for range 5 {
		require.NoError(t, server.Process.Kill())
		require.Error(t, server.Wait())
		waiting := dial(t, address)
		server, _ = startServer(t, address)
		requireAnswer(t, waiting, server)
	}
}

func TestAPortIsNotTakenFromAProgramThatRuns(t *testing.T) {
	server, address := startServer(t, "127.0.0.1:0")
	requireAnswer(t, dial(t, address), server)
	_, err := portkeep.Listen(t.Context(), address)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	requireAnswer(t, dial(t, address), server)
}

// longBody is far more than the kernel's buffers hold.
func longBody() []byte {
	b := make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

// serveKept sends longBody. At /once, only the process that began to will.
func serveKept(w http.ResponseWriter, r *http.Request) {
	defer portkeep.Release(r)
	if r.URL.Path == "/once" && r.Header.Get("Again") != "" {
		http.NotFound(w, r)
		return
	}
	if strings.HasPrefix(r.URL.Path, "/crash/") {
		serveCrashing(w, r)
		return
	}
	body := longBody()
	if r.URL.Path != "/chunked" {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	portkeep.Keep(r)
	_ = http.NewResponseController(w).Flush()
	r.Header.Set("Again", "yes")
	portkeep.Amend(r)
	for piece := range slices.Chunk(body, 50_000) {
		_, _ = w.Write(piece)
	}
}

// serveCrashing kills the first process that is asked, before its header or just after it.
func serveCrashing(w http.ResponseWriter, r *http.Request) {
	portkeep.Keep(r)
	if r.URL.Path == "/crash/after" {
		_ = http.NewResponseController(w).Flush()
	}
	if r.URL.RawQuery == strconv.Itoa(os.Getpid()) {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	fmt.Fprint(w, "whole")
}

func TestAnAnswerOutlastsACrashOnEitherSideOfItsHeader(t *testing.T) {
	t.Setenv(httpVariable, "yes")
	for _, when := range []string{"before", "after"} {
		server, address := startServer(t, "127.0.0.1:0")
		conn := dial(t, address)
		fmt.Fprintf(conn, "GET /crash/%s?%d HTTP/1.1\r\nHost: %s\r\n\r\n", when, server.Process.Pid, address)
		require.Error(t, server.Wait())
		startServer(t, address)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err, when)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()), when)
		require.Equal(t, "whole", string(body), when)
	}
}

func TestAClientThatLeavesDuringARestartIsForgotten(t *testing.T) {
	t.Setenv(httpVariable, "yes")
	server, address := startServer(t, "127.0.0.1:0")
	conn := dial(t, address)
	fmt.Fprintf(conn, "GET /crash/after?%d HTTP/1.1\r\nHost: %s\r\n\r\n", server.Process.Pid, address)
	require.Error(t, server.Wait())
	require.NoError(t, conn.Close()) // Its unread header makes that a reset.
	startServer(t, address)

	next := dial(t, address)
	require.NoError(t, next.SetDeadline(time.Now().Add(15*time.Second)))
	fmt.Fprintf(next, "GET /crash/after HTTP/1.0\r\nHost: %s\r\n\r\n", address)
	answer, err := io.ReadAll(next)
	require.NoError(t, err)
	require.Contains(t, string(answer), "whole")
}

func TestAnAnswerIsNotDrainedWhileItsClientHasPaused(t *testing.T) {
	port, err := portkeep.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer port.Leave()
	waited := make(chan error)
	huge := append([]byte("HTTP/1.1 200 OK\r\n\r\n"), make([]byte, 48<<20)...) // Making it may take longer than the write has.
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack() // The server would close it after a failed write.
		defer conn.Close()
		_ = conn.SetWriteDeadline(time.Now().Add(time.Second / 2))
		_, _ = conn.Write(huge) // This fills the socket.
		soon, cancel := context.WithTimeout(t.Context(), time.Second/10)
		defer cancel()
		portkeep.Drain(soon, r)
		waited <- soon.Err()
		portkeep.Drain(t.Context(), r)
	})}
	go func() { _ = server.Serve(port) }() // It ends with Leave.
	body := open(t, "http://"+port.Addr().String())
	require.ErrorIs(t, <-waited, context.DeadlineExceeded)
	_, err = io.Copy(io.Discard, body)
	require.NoError(t, err)
}

func open(t *testing.T, url string) io.Reader {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response.Body
}

func TestAnAnswerGoesOnThroughEveryRestart(t *testing.T) {
	t.Setenv(httpVariable, "yes")
	server, address := startServer(t, "127.0.0.1:0")
	bodies := map[string]io.Reader{}
	got := map[string]*bytes.Buffer{}
	for _, path := range []string{"/sized", "/chunked", "/once"} {
		bodies[path], got[path] = open(t, "http://"+address+path), new(bytes.Buffer)
	}
	_, err := io.CopyN(got["/once"], bodies["/once"], 1)
	require.NoError(t, err)
	lasting := []string{"/sized", "/chunked"}
	for range 3 {
		for _, path := range lasting {
			_, err = io.CopyN(got[path], bodies[path], 11_000_001)
			require.NoError(t, err)
		}
		require.NoError(t, server.Process.Kill())
		require.Error(t, server.Wait())
		server, _ = startServer(t, address)
	}
	want := longBody()
	for _, path := range lasting {
		_, err = got[path].ReadFrom(bodies[path])
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got[path].Bytes()), path)
	}
	_, err = got["/once"].ReadFrom(bodies["/once"])
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.True(t, bytes.HasPrefix(want, got["/once"].Bytes()))
}

func TestARestartLosesNoConnectionThatHasYetToBeAnswered(t *testing.T) {
	const request = "GET /film HTTP/1.0\r\n\r\n"
	for name, c := range map[string]struct{ sent, read int }{
		"before it asks": {0, 0}, "unread": {len(request), 0}, "half read": {len(request), 5}, "read": {len(request), len(request)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			port := listen(t, "127.0.0.1:0")
			client := dial(t, port.Addr().String())
			require.NoError(t, client.SetDeadline(time.Now().Add(15*time.Second)))
			fmt.Fprint(client, request[:c.sent])
			accepted, err := port.Accept()
			require.NoError(t, err)
			_, err = io.ReadFull(accepted, make([]byte, c.read))
			require.NoError(t, errors.Join(err, port.Close(), accepted.Close()))
			port.Leave()

			echo := func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Proto, r.URL.Path) }
			next := listen(t, port.Addr().String())
			go func() { _ = wire.PlayerLimits().Serve(t.Context(), next, nil, http.HandlerFunc(echo)) }()
			fmt.Fprint(client, request[c.sent:])
			answer, err := io.ReadAll(client)
			require.NoError(t, err)
			require.True(t, bytes.HasSuffix(answer, []byte("\r\n\r\nHTTP/1.0/film")), "%q", answer)
		})
	}
}

func listen(t *testing.T, address string) *portkeep.Port {
	port, err := portkeep.Listen(t.Context(), address)
	require.NoError(t, err)
	t.Cleanup(port.Leave)
	return port
}

// Some of the kills fall in a program's start, while the port is being handed over.
func TestNoRequestFailsWheneverItsProgramIsKilled(t *testing.T) {
	t.Setenv(httpVariable, "yes")
	server, address := startServer(t, "127.0.0.1:0")
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Minute}
	ask := func() error {
		response, err := client.Get("http://" + address + "/crash/after")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && string(body) != "whole" {
			return fmt.Errorf("the answer is %q", body)
		}
		return err
	}
	require.NoError(t, ask())
	var clients errgroup.Group
	var done atomic.Bool
	for range 2 {
		clients.Go(func() (err error) {
			for err == nil && !done.Load() {
				err = ask()
			}
			return err
		})
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 10 {
		for _, isWaitedFor := range []bool{false, true} {
			time.Sleep(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
			require.NoError(t, server.Process.Kill())
			require.Error(t, server.Wait())
			if isWaitedFor {
				server, _ = startServer(t, address)
			} else {
				server, _ = spawnServer(t, address)
			}
		}
	}
	done.Store(true)
	require.NoError(t, clients.Wait())
}

// keeperOf gives 0 for none.
func keeperOf(server *exec.Cmd) int {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		status, _ := os.ReadFile(process + "/status") // It may have ended.
		if strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", server.Process.Pid)) {
			id, _ := strconv.Atoi(filepath.Base(process))
			return id
		}
	}
	return 0
}

func TestTheKeeperHoldsNoClientThatLeftBeforeItWasAccepted(t *testing.T) {
	server, address := startServer(t, "127.0.0.1:0")
	countFiles := func() int {
		requireAnswer(t, dial(t, address), server)
		files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", keeperOf(server)))
		require.NoError(t, err)
		return len(files)
	}
	before := countFiles()
	require.NoError(t, server.Process.Signal(syscall.SIGSTOP))
	for range 20 {
		conn := dial(t, address).(*net.TCPConn)
		require.NoError(t, errors.Join(conn.SetLinger(0), conn.Close()))
	}
	require.NoError(t, server.Process.Signal(syscall.SIGCONT))
	require.Equal(t, before, countFiles())
}

func killKeeper(t *testing.T, server *exec.Cmd) {
	keeper := keeperOf(server)
	require.Positive(t, keeper)
	require.NoError(t, syscall.Kill(keeper, syscall.SIGKILL))
	require.Eventually(t, func() bool { return keeperOf(server) == 0 }, time.Minute, 10*time.Millisecond)
}

func TestAKeeperThatHasEndedIsReplacedAtTheNextClient(t *testing.T) {
	server, address := startServer(t, "127.0.0.1:0")
	requireAnswer(t, dial(t, address), server)
	killKeeper(t, server)
	requireAnswer(t, dial(t, address), server)
	require.NoError(t, server.Process.Kill())
	require.Error(t, server.Wait())
	waiting := dial(t, address)
	server, _ = startServer(t, address)
	requireAnswer(t, waiting, server)
}

// keptAlive starts a server, and gives a function that asks it for a path over one connection.
func keptAlive(t *testing.T) (server *exec.Cmd, address string, get func(path string) *http.Response) {
	t.Setenv(httpVariable, "1")
	server, address = startServer(t, "127.0.0.1:0")
	conn := dial(t, address)
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	answers := bufio.NewReader(conn)
	return server, address, func(path string) *http.Response {
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
		resp, err := http.ReadResponse(answers, nil)
		require.NoError(t, err)
		return resp
	}
}

func requireWhole(t *testing.T, resp *http.Response) {
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	require.Equal(t, "whole", string(body))
}

func TestAKeeperThatHasEndedIsReplacedAtTheNextAnswerToKeep(t *testing.T) {
	server, address, get := keptAlive(t)
	requireWhole(t, get("/crash/before")) //nolint:bodyclose // It does.
	killKeeper(t, server)
	begun := get(fmt.Sprint("/crash/after?", server.Process.Pid)) //nolint:bodyclose // requireWhole does.
	require.Error(t, server.Wait())
	startServer(t, address)
	requireWhole(t, begun)
}

func TestAPausedKeeperHoldsAConnectionUpOnlyOnce(t *testing.T) {
	server, _, get := keptAlive(t)
	requireWhole(t, get("/crash/before")) //nolint:bodyclose // It does.
	paused := keeperOf(server)
	require.Positive(t, paused)
	require.NoError(t, syscall.Kill(paused, syscall.SIGSTOP))
	for slices.Contains([]int{0, paused}, keeperOf(server)) { // Its line fills up first.
		requireWhole(t, get("/crash/before")) //nolint:bodyclose // It does.
	}
}

func TestARestartResumesAPausedKeeper(t *testing.T) {
	server, address := startServer(t, "127.0.0.1:0")
	requireAnswer(t, dial(t, address), server)
	for range 2 { // The first keeper is given its meeting point, and the second opens its own.
		keeper := keeperOf(server)
		require.Positive(t, keeper)
		require.NoError(t, server.Process.Kill())
		require.Error(t, server.Wait())
		require.NoError(t, syscall.Kill(keeper, syscall.SIGSTOP))
		waiting := dial(t, address)
		server, _ = startServer(t, address)
		requireAnswer(t, waiting, server)
	}
}
