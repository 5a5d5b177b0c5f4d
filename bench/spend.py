#!/usr/bin/env python3
"""Holds the planning report's advice to simulations of other views.

    bench/spend.py bin/roadside DIR SITES SEED,OTHER,... IMPORT_FLAGS...

It imports a city with SITES proposed access points, and makes the report on the first seed's views. With each other
seed it imports the city anew for each purchase, and for 100 more sites as the import proposes them, and simulates those.
"""
import csv
import json
import pathlib
import subprocess
import sys

program, folder, sites, seeds, *flags = sys.argv[1:]
folder = pathlib.Path(folder)
first, *others = seeds.split(",")


def roadside(*args):
    done = subprocess.run([program, *map(str, args), "--json"], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stderr)
    return json.loads(done.stdout)


def imported(name, seed, *more):
    city = folder / f"{name}-{seed}"
    roadside("import", city, *flags, "--seed", seed, *more)
    return city


def late(name, seed, *more):
    return roadside("sim", imported(name, seed, "--titles", titles, *more))["late_share"]


def changed_aps(name, column, value, chosen):
    rows = list(csv.DictReader(aps.open()))
    with (folder / name).open("w") as file:
        out = csv.DictWriter(file, rows[0].keys())
        out.writeheader()
        out.writerows({**row, column: value} if chosen(row["ap"]) else row for row in rows)
    return folder / name


def flags_of(purchase):
    if "new site" in purchase["name"]:
        return "--aps", folder / "sites.csv"
    if "backhaul" in purchase["name"]:
        names = {item["name"] for item in purchase["items"]}
        return "--aps", changed_aps("backhauls.csv", "backhaul_mbps", report["market"]["backhaul_mbps"], names.__contains__)
    if "disk" in purchase["name"]:
        return "--aps", changed_aps("disks.csv", "storage_gb", 2 * report["physics"]["storage_gb"], bool)
    (folder / "tablets.json").write_text(json.dumps({**report["physics"], "tablet_gb": report["market"]["tablet_gb"]}))
    return "--aps", aps, "--physics", folder / "tablets.json"


proposed = imported("proposed", first, "--sites", sites)
aps, titles = proposed / "aps.csv", proposed / "titles.csv"
base = imported("base", first, "--aps", aps, "--titles", titles)
report = roadside("report", base, "--out", folder / "report.html", "--aps-out", folder / "sites.csv")
before = [late("base", seed, "--aps", aps) for seed in others]
print(f"late: {report['result']['late_share']:.4f} in the report, and", *(f"{share:.4f}" for share in before), "on the other views")


def gains(name, *more):
    return " ".join(f"{100 * (was - late(name, seed, *more)):6.2f}" for was, seed in zip(before, others))


print(f"{'points gained':32} predicted simulated")
print(f"{'100 more proposed sites':32} {'':9}", gains("more", "--sites", int(sites) + 100), flush=True)
for n, purchase in enumerate(report["purchases"]):
    print(f"{purchase['name']:32} {100 * purchase['gain']:9.2f}", gains(f"purchase{n}", *flags_of(purchase)), flush=True)
