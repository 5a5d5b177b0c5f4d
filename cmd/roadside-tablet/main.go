// Roadside-tablet runs a tablet. It is "roadside tablet" without the code of the other commands.
package main

import (
	"velmora.example/roadside.git/internal/cli/program"
	"velmora.example/roadside.git/internal/cli/tabletcmd"
)

func main() {
	program.Main(program.Alone(tabletcmd.Command()))
}
