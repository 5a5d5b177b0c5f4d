// Roadside is a video cache on roadside Wi-Fi access points. One binary holds every part.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"velmora.example/roadside.git/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cli.Root().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "roadside:", err)
		os.Exit(1)
	}
}
