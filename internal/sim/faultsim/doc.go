// Package faultsim is a seeded, deterministic simulation of the control plane under faults. It is
// all tests.
//
// It runs the real rollout, holder and plan code for a small town. It replaces the network, etcd,
// the disks and the clocks with models that lose, delay and repeat messages, crash, pause, roll
// back and drift. Package check judges the history. Once the faults stop, the cluster must settle.
//
//	go test ./internal/sim/faultsim -run Schedules -schedules 10000
//	go test ./internal/sim/faultsim -run Schedules -seed 1234 -v    # replays one, with a trace
//	go test ./internal/sim/faultsim -run SmallCities -cities 1000 -timeout 30m   # restores, events, steps and resizes
//	go test ./internal/sim/faultsim -tags drill -run Daemons -v     # bugs planted in real processes
//
// With no flags it runs 200 schedules, 60 cities and the planted bugs. Such a bug is one edit to the product's source that exists only
// in its test's build. The test passes if the checker names the promise that it breaks.
package faultsim
