version: "2"

run:
  tests: true
  build-tags: [drill]
  allow-parallel-runners: true

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errorlint
    - forbidigo
    - gocognit
    - intrange
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign

  settings:
    gocognit:
      min-complexity: 35
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: file-length-limit
          arguments: [{max: 500}]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^(fmt\.Print.*|print|println)$
          msg: write to the command's output, or log with log/slog
        - pattern: ^log\.(Print|Fatal|Panic).*$
          msg: log with log/slog
        - pattern: \.Skip(f|Now)?$
          msg: a test that lacks a program fails, and names it
    depguard:
      rules:
        # The daemons and the simulator run the same decisions, so these have no I/O and no clock.
        pure:
          files:
            - "**/internal/{fetch,plan}/**"
            - "**/internal/rollout/*.go"
            - "**/internal/base/{draw,geo,minheap,parallel,ranking,recent}/**"
            - "**/internal/media/chunk/**"
            - "**/internal/model/{atlas,demand,experience,flow,guide,placement}/**"
            - "**/internal/offer/{holder,relay,serve}/**"
            - "**/internal/rollout/tariff/**"
            - "**/internal/sim/{airtime,floor}/**"
            - "!$test"
          deny:
            - {pkg: os, desc: a pure package does no I/O}
            - {pkg: net, desc: a pure package does no I/O}
            - {pkg: syscall, desc: a pure package does no I/O}
            - {pkg: log, desc: a pure package returns what happened}
            - {pkg: time, desc: a pure package is told the time}
            - {pkg: crypto/rand, desc: a pure package is given a seed}
        # Decisions, and the simulators that run them, know nothing of sockets and daemons.
        below-the-network:
          files:
            - "**/internal/{fetch,plan}/**"
            - "**/internal/rollout/*.go"
            - "**/internal/base/{draw,geo,minheap,parallel,ranking,recent}/**"
            - "**/internal/media/chunk/**"
            - "**/internal/model/{atlas,demand,experience,flow,guide,placement}/**"
            - "**/internal/offer/{holder,relay,serve}/**"
            - "**/internal/rollout/tariff/**"
            - "**/internal/sim/{airtime,floor}/**"
            - "**/internal/base/{durable,pause}/**"
            - "**/internal/model/history/**"
            - "**/internal/offer/disk/**"
            - "**/internal/scenario/{audience,citygen,gtfs,importer,osm}/**"
            - "**/internal/sim/{check,compare,faultsim}/**"
            - "**/internal/{scenario,sim}/**"
            - "**/internal/base/table/**"
            - "**/internal/lab/trace/**"
            - "**/internal/media/title/**"
            - "**/internal/offer/store/**"
            - "**/internal/scenario/traffic/**"
            - "**/internal/sim/{report,score}/**"
            - "!$test"
          deny:
            - {pkg: net/http, desc: this layer has no sockets}
            - {pkg: go.etcd.io/etcd, desc: this layer has no sockets}
            - {pkg: velmora.example/roadside.git/internal/api/wire, desc: this layer has no sockets}
            - {pkg: velmora.example/roadside.git/internal/offer/ap, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/api/apapi, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/offer/agent, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/keep/origin, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/api/originapi, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/rollout/fleet, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/api/fleetapi, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/lab/fleetload, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/tablet, desc: this layer knows no daemon or its protocol}
        # A daemon reaches the others through their protocols, and never depends on what tests it.
        daemons:
          files:
            - "**/internal/publish/**"
            - "**/internal/api/{apapi,fleetapi,multiplex,originapi,trust,wire}/**"
            - "**/internal/keep/{backup,blob,origin}/**"
            - "**/internal/offer/{ap,agent}/**"
            - "**/internal/rollout/{console,fleet}/**"
            - "**/tablet/*.go"
            - "!$test"
          deny:
            - {pkg: velmora.example/roadside.git/internal/sim, desc: a daemon does not depend on the simulator}
            - {pkg: velmora.example/roadside.git/internal/sim/faultsim, desc: a daemon does not depend on the simulator}
            - {pkg: velmora.example/roadside.git/internal/lab/cluster, desc: a daemon does not depend on the drill}
            - {pkg: velmora.example/roadside.git/internal/lab/drill, desc: a daemon does not depend on the drill}
            - {pkg: velmora.example/roadside.git/internal/lab/shape, desc: a daemon does not depend on the drill}
            - {pkg: velmora.example/roadside.git/internal/lab/netns, desc: a daemon does not depend on the drill}
            - {pkg: velmora.example/roadside.git/internal/lab/trace, desc: a daemon does not depend on the drill}
            - {pkg: velmora.example/roadside.git/internal/lab/fleetload, desc: a daemon does not depend on its load test}
            - {pkg: velmora.example/roadside.git/internal/lab/demo, desc: a daemon does not depend on the demo}
        # What runs in the street and in vehicles links no origin code.
        edge:
          files:
            - "**/internal/api/apapi/*.go"
            - "**/internal/offer/{ap,agent}/*.go"
            - "**/tablet/*.go"
            - "!$test"
          deny:
            - {pkg: go.etcd.io/etcd, desc: only the origin talks to etcd}
            - {pkg: velmora.example/roadside.git/internal/keep/origin$, desc: use originapi}
            - {pkg: velmora.example/roadside.git/internal/rollout/fleet$, desc: use fleetapi}
        commands:
          files: ["!**/internal/cli/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/spf13/cobra, desc: flags belong in internal/cli}
            - {pkg: velmora.example/roadside.git/internal/cli, desc: only main runs commands}

  exclusions:
    presets: [std-error-handling]
    rules:
      - path: _test\.go
        linters: [dupl, gocognit, unparam]
