// Roadside-ap runs an access point. It is "roadside ap" without the code of the other commands.
package main

import (
	"velmora.example/roadside.git/internal/cli/apcmd"
	"velmora.example/roadside.git/internal/cli/program"
)

func main() {
	program.Main(program.Alone(apcmd.Command()))
}
