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
        - pattern: ^os\.(Create.*|WriteFile|Mkdir.*)$
          msg: a daemon makes files with package durable, which knows when their disk has gone
        - pattern: ^(os\.(Open|Create|Read(File|Dir|link)|WriteFile|Remove|Rename|L?[sS]tat$|Mkdir|Chtimes|Truncate|Link$|Symlink|CopyFS|DirFS).*|durable\.(Write.*|OpenFile|CreateTemp|ReadFile|Rewrite|Append|MakeDir.*|Sync.*|FreeBytes)|filepath\.(Walk.*|Glob)|(unix|syscall)\.Statfs)$
          msg: a daemon reaches its disk through a diskcall.Guard
    depguard:
      rules:
        # The daemons and the simulator run the same decisions, so these have no I/O and no clock.
        pure:
          files:
            - "**/internal/{fetch,plan}/**"
            - "**/internal/rollout/*.go"
            - "**/internal/base/{draw,geo,minheap,parallel,ranking,recent}/**"
            - "**/internal/media/chunk/**"
            - "**/internal/model/{atlas,bidding,demand,duty,experience,flow,guide,neighbour,pacing,placement,whereabouts,withheld}/**"
            - "**/internal/offer/{holder,relay,serve}/**"
            - "**/internal/rollout/tariff/**"
            - "**/internal/sim/floor/**"
            - "!$test"
          deny:
            - {pkg: os, desc: a pure package does no I/O}
            - {pkg: net, desc: a pure package does no I/O}
            - {pkg: syscall, desc: a pure package does no I/O}
            - {pkg: log, desc: a pure package returns what happened}
            - {pkg: time, desc: a pure package is told the time}
            - {pkg: crypto/rand, desc: a pure package is given a seed}
        # The layers, by folder. A shared folder imports only those before it, and a stage only shared
        # ones. The rollout also uses keep and plan, and the tablet fetch and play. Tests may use any.
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: &others [{pkg: velmora.example/roadside.git/, desc: it is not below this folder (docs/architecture.md)}]
          allow: [&base velmora.example/roadside.git/internal/base]
        scenario:
          list-mode: lax
          files: ["**/internal/scenario/**", "!$test"]
          deny: *others
          allow: [*base, &scenario velmora.example/roadside.git/internal/scenario]
        media:
          list-mode: lax
          files: ["**/internal/media/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, &media velmora.example/roadside.git/internal/media]
        model:
          list-mode: lax
          files: ["**/internal/model/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, &model velmora.example/roadside.git/internal/model]
        api:
          list-mode: lax
          files: ["**/internal/api/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, *model, &api velmora.example/roadside.git/internal/api]
        publish:
          list-mode: lax
          files: ["**/internal/publish/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, *model, *api, &publish velmora.example/roadside.git/internal/publish]
        keep:
          list-mode: lax
          files: ["**/internal/keep/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, *model, *api, &keep velmora.example/roadside.git/internal/keep]
        plan:
          list-mode: lax
          files: ["**/internal/plan/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, *model, *api, &plan velmora.example/roadside.git/internal/plan]
        rollout:
          list-mode: lax
          files: ["**/internal/rollout/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, *model, *api, &rollout velmora.example/roadside.git/internal/rollout, *keep, *plan]
        offer:
          list-mode: lax
          files: ["**/internal/offer/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, *model, *api, &offer velmora.example/roadside.git/internal/offer]
        fetch:
          list-mode: lax
          files: ["**/internal/fetch/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, *model, *api, &fetch velmora.example/roadside.git/internal/fetch]
        play:
          list-mode: lax
          files: ["**/internal/play/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, *model, *api, &play velmora.example/roadside.git/internal/play]
        tablet:
          list-mode: lax
          files: ["**/tablet/**", "!$test"]
          deny: *others
          allow: [*base, *scenario, *media, *model, *api, *fetch, *play, velmora.example/roadside.git/tablet]
        # The tablet's parts are handed what they need. Seats and the server see the engine only through package playback.
        tablet-parts:
          files: ["**/tablet/internal/{task,spool,shelf,outgoing,edition,route,link,meter,withholding,settings,catalog}/**", "!$test"]
          deny:
            - {pkg: velmora.example/roadside.git/tablet/internal/playback, desc: what all seats share knows no view}
            - {pkg: velmora.example/roadside.git/tablet/internal/seat, desc: what all seats share knows no seat}
            - {pkg: velmora.example/roadside.git/tablet/internal/server, desc: what all seats share knows no player}
        # Decisions, and the simulators that run them, know nothing of sockets and daemons.
        below-the-network:
          files:
            - "**/internal/{fetch,plan,scenario,sim}/**"
            - "**/internal/rollout/*.go"
            - "**/internal/rollout/tariff/**"
            - "**/internal/base/{draw,durable,geo,minheap,parallel,pause,ranking,recent}/**"
            - "**/internal/media/{chunk,title}/**"
            - "**/internal/model/**"
            - "**/internal/offer/{disk,holder,relay,serve,store}/**"
            - "**/internal/lab/trace/**"
            - "!$test"
          deny:
            - {pkg: net/http, desc: this layer has no sockets}
            - {pkg: go.etcd.io/etcd, desc: this layer has no sockets}
            - {pkg: velmora.example/roadside.git/internal/api/wire, desc: this layer has no sockets}
            - {pkg: velmora.example/roadside.git/internal/api/apapi, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/api/fleetapi, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/api/originapi, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/keep/origin, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/offer/agent, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/offer/ap, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/rollout/fleet, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/internal/lab/fleetload, desc: this layer knows no daemon or its protocol}
            - {pkg: velmora.example/roadside.git/tablet, desc: this layer knows no daemon or its protocol}
        # What runs in the street and in vehicles links no etcd.
        edge:
          files: ["**/internal/{api,offer,play}/**", "**/tablet/**", "!$test"]
          deny:
            - {pkg: go.etcd.io/etcd, desc: only the origin talks to etcd}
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
      # The rules on a daemon's disk hold in these packages. That on guards holds
      - text: &both diskcall\.Guard|package durable
        linters: [forbidigo]
        path-except: ^(tablet|internal/(api|offer|play|keep/(origin|blob|logbook)|rollout/(fleet|console)))/
      - {text: *both, linters: [forbidigo], path: '_test\.go$|/(origin|blob)test/'}
      # but for the files whose calls a guard or a timer covers,
      - {text: &disk 'diskcall\.Guard', linters: [forbidigo], path: '^(tablet/internal/(shelf/shelf|spool/spool)|internal/play/stockdir/(stockdir|listing))\.go$'}
      - {text: *disk, linters: [forbidigo], path: '^internal/offer/(agent/tables|disk/(disk|readonly)|manifestdir/dir)\.go$'}
      - {text: *disk, linters: [forbidigo], path: '^internal/keep/(blob/(disk|erase|pack|put)|logbook/folder|origin/(committed|metrics|outline/folder|outside/trust|sidefiles|upstream/cache))\.go$'}
      - {text: *disk, linters: [forbidigo], path: '^internal/api/(withhold/(earlier|files)|trust/follower)\.go$'}
      # those of a voter's metadata, where a request waits only for a majority,
      - {text: *disk, linters: [forbidigo], path: '^internal/keep/origin/(member/|outside/mark(file)?\.go$)'}
      # and those that only a start, an operator's tool or a task of their own runs.
      - {text: *disk, linters: [forbidigo], path: '^internal/api/trust/(application|authority|bundle|credential|init|pem|rotate)\.go$'}
      - {text: *disk, linters: [forbidigo], path: '^tablet/(mobile/mobile|internal/(shelf/free_linux|outgoing/parcel))\.go$'}
      - {text: *disk, linters: [forbidigo], path: '^internal/offer/(agent/(openness|passes)|ap/(enrol|holders|settings))\.go$'}
      - {text: *disk, linters: [forbidigo], path: '^internal/keep/(blob/survey|origin/(folder|packed/locator|restore|storage|unfinished))\.go$'}
