// Roadside is a video cache on roadside Wi-Fi access points. One binary holds every part.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Some work, such as planning, runs to its end. A later signal stops that too. The pause is for
	// senders that signal both a process and its group.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	err := cli.Root().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "roadside:", err)
		os.Exit(1)
	}
}
