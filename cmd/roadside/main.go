// Roadside is a video cache on roadside Wi-Fi access points. This program has every command.
package main

import (
	"velmora.example/roadside.git/internal/cli"
	"velmora.example/roadside.git/internal/cli/program"
)

func main() {
	program.Main(cli.Root())
}
