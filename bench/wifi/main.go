// Command wifi is the part of bench/wifi.sh that runs in the guest, and that reports. Run the script, not this.
//
//	wifi names GUEST...             checks the names of the trials
//	wifi drive [FLAG]... TRIAL...   in a guest
//	wifi report GUEST...            in the folder of the logs
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
)

var trials = []string{"gaps", "overlaps", "router-gaps", "router-overlaps", "parked"}

func main() {
	if len(os.Args) < 3 {
		must(errors.New("run bench/wifi.sh"))
	}
	switch args := os.Args[2:]; os.Args[1] {
	case "names":
		for name := range strings.SplitSeq(strings.Join(args, ","), ",") {
			if !slices.Contains(trials, name) {
				must(fmt.Errorf("%q is none of the trials %s", name, strings.Join(trials, ", ")))
			}
		}
	case "drive":
		runTrials(args)
	case "report":
		if !report(os.Stdout, load(args)) {
			os.Exit(1)
		}
	}
}

// must ends a run whose set-up has failed.
func must(err error) {
	if err != nil {
		slog.Error("the bed can't go on", "error", err)
		os.Exit(2)
	}
}

func runTrials(args []string) {
	flags := flag.NewFlagSet("drive", flag.ExitOnError)
	seed, contacts := flags.Uint64("seed", 1, "of the road"), flags.Int("contacts", 24, "for each drive")
	must(flags.Parse(args))
	if _, err := os.Stat(archive); err != nil {
		must(fmt.Errorf("this changes the whole machine, so it runs only in a guest: %w", err))
	}
	air := buildTown()
	for _, name := range flags.Args() {
		slog.Info("beginning", "trial", name)
		r := result{Trial: name, Seed: *seed}
		kind, behindRouter := strings.CutPrefix(name, "router-")
		air.set(outOfRange, outOfRange, outOfRange, outOfRange)
		v := startVehicle(behindRouter)
		busy := watchProcessors()
		if kind == "parked" {
			r.Checks = park(air)
		} else {
			r.Turns = drive(air, newRoad(kind == "overlaps", *contacts, *seed))
		}
		r.Busy, r.Played = busy(), v.stop(name)
		text, err := json.MarshalIndent(r, "", " ")
		must(err)
		must(os.WriteFile(logs+"/"+name+".json", text, 0o644))
	}
}
