package portkeep_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/portkeep"
)

const addressVariable = "PORTKEEP_TEST_ADDRESS"

// TestMain can be a server, which prints its address and then tells each client its process ID.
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
	for {
		conn, err := port.Accept()
		if err != nil {
			os.Exit(1)
		}
		fmt.Fprint(conn, os.Getpid())
		conn.Close()
	}
}

func startServer(t *testing.T, address string) (*exec.Cmd, string) {
	server := exec.CommandContext(t.Context(), os.Args[0])
	server.Env = append(os.Environ(), addressVariable+"="+address)
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = syscall.Kill(-server.Process.Pid, syscall.SIGKILL) }) // It may have gone, with its keeper.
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
