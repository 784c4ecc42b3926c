version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errname
    - errorlint
    - exptostd
    - forbidigo
    - funlen
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - intrange
    - mirror
    - misspell
    - modernize
    - nestif
    - nolintlint
    - nosprintfhostport
    - reassign
    - revive
    - sloglint
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard: # the layers of docs/architecture.md
      rules:
        sql:
          files: ["**/internal/sql/**", "**/internal/terse/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/router, desc: &sql reading SQL needs no cluster}
            - {pkg: zoneproof/internal/node, desc: *sql}
            - {pkg: zoneproof/internal/catalog, desc: *sql}
        planning:
          files: ["**/internal/router/plan/**", "**/internal/router/merge/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/router/fleet, desc: &planning a plan comes from text and catalog alone}
            - {pkg: zoneproof/internal/router/txn, desc: *planning}
            - {pkg: zoneproof/internal/router/execute, desc: *planning}
            - {pkg: zoneproof/internal/router/session, desc: *planning}
        fleet:
          files: ["**/internal/router/fleet/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/router/plan, desc: &fleet the fleet carries requests and knows no SQL}
            - {pkg: zoneproof/internal/router/txn, desc: *fleet}
            - {pkg: zoneproof/internal/sql, desc: *fleet}
        under-txn:
          files: ["**/internal/router/snapshot/**", "**/internal/router/twophase/**", "**/internal/router/globalindex/**", "**/internal/router/emulate/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/router/txn, desc: &under-txn declare an interface for what the transaction must give}
            - {pkg: zoneproof/internal/router/execute, desc: *under-txn}
            - {pkg: zoneproof/internal/router/session, desc: *under-txn}
        txn:
          files: ["**/internal/router/txn/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/router/execute, desc: &txn a transaction knows no kind of statement}
            - {pkg: zoneproof/internal/router/session, desc: *txn}
        executors:
          files: ["**/internal/router/execute/*/*.go", "!$test"]
          deny:
            - {pkg: zoneproof/internal/router/execute$, desc: &executors an executor has only an executor.Env}
            - {pkg: zoneproof/internal/router/session, desc: *executors}
        node:
          files: ["**/internal/node/**", "**/internal/election/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/router, desc: what a node and a router share belongs in wire}
        preference:
          files: ["**/internal/election/preference/**", "**/internal/election/roster/**", "!$test"]
          list-mode: strict # a preference can't reach a vote, and does no I/O
          allow: [cmp$, fmt$, math$, slices$, strings$, time$, zoneproof/internal/election/roster$, zoneproof/internal/wal$]
        under-seat:
          files: ["**/internal/node/seat/*/*.go", "**/internal/node/repair/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/node/seat$, desc: &under-seat declare an interface for what the seat must give}
            - {pkg: zoneproof/internal/node/serve, desc: *under-seat}
        halves:
          files: ["**/internal/node/seat/*.go", "!$test"]
          deny:
            - {pkg: zoneproof/internal/node/serve, desc: &halves a seat and its server meet only in node/duty}
        serve:
          files: ["**/internal/node/serve/**", "**/internal/node/twophase/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/node/seat, desc: *halves}
            - {pkg: zoneproof/internal/node/repair, desc: *halves}
        twophase:
          files: ["**/internal/node/twophase/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/node/serve, desc: declare an interface for what the server must give}
        commits:
          files: ["**/internal/node/serve/commits/**", "!$test"]
          deny:
            - {pkg: github.com/jackc/pgx, desc: &commits the order of commits does no I/O so that the simulation can run it}
            - {pkg: zoneproof/internal/node/schema, desc: *commits}
            - {pkg: zoneproof/internal/postgres, desc: *commits}
            - {pkg: zoneproof/internal/link, desc: *commits}
        postgres:
          files: ["**/internal/postgres/**", "!**/internal/postgres/pgtest/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/node, desc: &postgres one PostgreSQL knows of no seat or election}
            - {pkg: zoneproof/internal/election, desc: *postgres}
        data-files:
          files: ["**/internal/postgres/datadir/**", "**/internal/postgres/relfile/**", "**/internal/postgres/quarantine/**", "**/internal/postgres/workspace/**", "!$test"]
          deny:
            - {pkg: github.com/jackc/pgx, desc: these work on files alone whether or not PostgreSQL runs}
        router:
          files: ["**/internal/router/**", "!$test"]
          deny:
            - {pkg: zoneproof/internal/node, desc: &router what a node and a router share belongs in wire}
            - {pkg: zoneproof/internal/election, desc: *router}
        product:
          files: ["**/internal/**", "!**/internal/lab/**", "!**/internal/scenario/**", "!**/internal/sim/**", "!**/internal/**/*test/*.go", "!$test"]
          deny:
            - {pkg: zoneproof/internal/lab, desc: the product imports none of its tools}
    errcheck:
      exclude-functions: # output for a person: there is nowhere to report a failure
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: \.Deparse(FromProtobuf)?$
          pkg: pg_query_go
          msg: It drops brackets and can overflow the stack. Use deparser.Deparse.
    funlen:
      lines: 70
      statements: 50
    gocognit:
      min-complexity: 25
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      enable-default-rules: true
      rules:
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,*testing.B,testing.TB"
  exclusions:
    rules:
      - path: _test\.go # tables of cases
        linters: [funlen]

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [zoneproof]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
