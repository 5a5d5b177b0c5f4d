package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// runTrial starts each node as a process, with this one's arguments and a few that override them.
// A node that is killed stays down, so that failures can be tried; one that fails stops the rest.
func runTrial(cmd *cobra.Command, f *originFlags, nodes int) error {
	if nodes != 1 && nodes != 3 && nodes != 5 {
		return fmt.Errorf("--trial is %d, and an origin has 1, 3 or 5 nodes", nodes)
	}
	if len(f.config.Peers) > 0 || f.config.Number != 0 {
		return errors.New("--trial chooses --peers and --node itself")
	}
	if _, _, err := f.load(); err != nil {
		return err
	}
	host, portText, err := net.SplitHostPort(cmp.Or(f.config.Listen, ":"+originapi.DefaultPort))
	port, _ := strconv.Atoi(portText) // 0 is refused too
	if err != nil || port <= 0 {
		return fmt.Errorf("--trial needs --listen to name the first node's port, as in :7400, not %q", f.config.Listen)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var peers []string
	for i := range nodes {
		peers = append(peers, net.JoinHostPort(cmp.Or(host, "127.0.0.1"), strconv.Itoa(port+i)))
	}
	fmt.Fprintf(cmd.OutOrStdout(), "export ROADSIDE_ORIGIN=%s\n", strings.Join(peers, ","))
	group, ctx := errgroup.WithContext(cmd.Context())
	for i := range nodes {
		name := peer.Name(i + 1)
		args := append(os.Args[1:len(os.Args):len(os.Args)], "--trial=0", "--peers="+strings.Join(peers, ","), "--node="+strconv.Itoa(i+1),
			"--listen="+net.JoinHostPort(host, strconv.Itoa(port+i)), "--data="+filepath.Join(f.dir, name))
		if f.history != "" {
			args = append(args, "--history="+f.history+"."+name)
		}
		group.Go(func() error { return runTrialNode(ctx, name, exec.CommandContext(ctx, self, args...)) })
	}
	err = group.Wait()
	if err == nil && cmd.Context().Err() == nil {
		return errors.New("every node has been stopped")
	}
	return err
}

func runTrialNode(ctx context.Context, name string, child *exec.Cmd) error {
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	child.Cancel, child.WaitDelay = func() error { return child.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	if err := child.Start(); err != nil {
		return err
	}
	slog.Info("started", "node", name, "pid", child.Process.Pid)
	err := child.Wait()
	switch {
	case ctx.Err() != nil:
		return nil
	case child.ProcessState.ExitCode() > 0:
		return fmt.Errorf("%s: %w", name, err)
	}
	slog.Warn("stopped", "node", name, "to start it again", child.String())
	return nil
}
