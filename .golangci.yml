version: "2"

run:
  timeout: 60m # CI runs it at the lowest priority, beside everything else

linters:
  default: standard
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - gocritic
    - gocyclo
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # No arrow runs back up: each folder of internal/ may import only what it lists. docs/architecture.md draws them.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: &others [{pkg: larkmoor.example/picket/internal/, desc: it is not below this folder}]
          allow:
            - larkmoor.example/picket/internal/base
        schema:
          list-mode: lax
          files: ["**/internal/schema/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/text/metadata
            - larkmoor.example/picket/internal/schema
        text:
          list-mode: lax
          files: ["**/internal/text/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
        consistency:
          list-mode: lax
          files: ["**/internal/consistency/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/store
            - larkmoor.example/picket/internal/consistency
        store:
          list-mode: lax
          files: ["**/internal/store/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency/token
            - larkmoor.example/picket/internal/consistency/quorum
            - larkmoor.example/picket/internal/store
        index:
          list-mode: lax
          files: ["**/internal/index/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency/token
            - larkmoor.example/picket/internal/index
        fanout:
          list-mode: lax
          files: ["**/internal/fanout/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency/token
            - larkmoor.example/picket/internal/consistency/gate
            - larkmoor.example/picket/internal/fanout
        operator:
          list-mode: lax
          files: ["**/internal/operator/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency
            - larkmoor.example/picket/internal/store
            - larkmoor.example/picket/internal/fanout
            - larkmoor.example/picket/internal/operator
        archive:
          list-mode: lax
          files: ["**/internal/archive/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
        audit:
          list-mode: lax
          files: ["**/internal/audit/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency/token
            - larkmoor.example/picket/internal/store
            - larkmoor.example/picket/internal/fanout
            - larkmoor.example/picket/internal/operator
            - larkmoor.example/picket/internal/archive
            - larkmoor.example/picket/internal/audit
        migrate:
          list-mode: lax
          files: ["**/internal/migrate/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/store
            - larkmoor.example/picket/internal/audit/past
        gateway:
          list-mode: lax
          files: ["**/internal/gateway/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency
            - larkmoor.example/picket/internal/store
            - larkmoor.example/picket/internal/fanout
            - larkmoor.example/picket/internal/archive
            - larkmoor.example/picket/internal/audit
            - larkmoor.example/picket/internal/migrate
            - larkmoor.example/picket/internal/gateway
        controller:
          list-mode: lax
          files: ["**/internal/controller/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency/token
            - larkmoor.example/picket/internal/store
            - larkmoor.example/picket/internal/audit
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency
            - larkmoor.example/picket/internal/store
            - larkmoor.example/picket/internal/index
            - larkmoor.example/picket/internal/fanout
            - larkmoor.example/picket/internal/operator
            - larkmoor.example/picket/internal/audit
            - larkmoor.example/picket/internal/gateway
            - larkmoor.example/picket/internal/controller
            - larkmoor.example/picket/internal/backup
            - larkmoor.example/picket/internal/node
        ingest:
          list-mode: lax
          files: ["**/internal/ingest/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/ingest
        admin:
          list-mode: lax
          files: ["**/internal/admin/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency
            - larkmoor.example/picket/internal/store
            - larkmoor.example/picket/internal/fanout
            - larkmoor.example/picket/internal/operator
            - larkmoor.example/picket/internal/audit
            - larkmoor.example/picket/internal/gateway/credential
            - larkmoor.example/picket/internal/ingest
            - larkmoor.example/picket/internal/migrate
            - larkmoor.example/picket/internal/admin
        backup:
          list-mode: lax
          files: ["**/internal/backup/**", "!$test"]
          deny: *others
          allow:
            - larkmoor.example/picket/internal/base
            - larkmoor.example/picket/internal/schema
            - larkmoor.example/picket/internal/text
            - larkmoor.example/picket/internal/cluster
            - larkmoor.example/picket/internal/consistency
            - larkmoor.example/picket/internal/store
            - larkmoor.example/picket/internal/index/blobstore
            - larkmoor.example/picket/internal/fanout
            - larkmoor.example/picket/internal/operator
            - larkmoor.example/picket/internal/audit
            - larkmoor.example/picket/internal/gateway/adapters/scim
            - larkmoor.example/picket/internal/gateway/credential
            - larkmoor.example/picket/internal/gateway/write/loading
            - larkmoor.example/picket/internal/ingest
            - larkmoor.example/picket/internal/admin
            - larkmoor.example/picket/internal/archive
            - larkmoor.example/picket/internal/backup
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: \.GetDiskUsage$
          msg: ask package space, so that no test depends on how full its host is
        - pattern: ^(require|assert)\.Never
          msg: its condition can outlive the test; use watch.Never
        - pattern: ^content\.(Sealer\.Open.*|Blob\.(Document|Title|Metadata|Text|AppendPassage|AppendTerms))$
          msg: only consistency/gate decodes content for a read
        - pattern: ^fanout\.Index\.(Fetch|FetchRemains|FetchFullest)$
          msg: only consistency/gate decodes content for a read; use FetchSealed
        - pattern: ^(mirror\.(Snapshot|Mirror\.Read)|gate\.Source\.AtSnapshot)$
          msg: only consistency/gate chooses a read's snapshot; use gate.Read.At
    gocyclo:
      min-complexity: 25
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-keys-type
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck, disableChecksOnMethods]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: time-equal
        - name: unreachable-code
        - name: var-naming
  exclusions:
    generated: strict
    rules:
      # The gate's rules bind a gateway and its fanout. Writes compare stored text, and secrets test its seals.
      - linters: [forbidigo]
        text: only consistency/gate
        path-except: internal/(gateway|fanout)/
      - linters: [forbidigo]
        text: only consistency/gate decodes
        path: internal/gateway/(write|secrets)/
      - linters: [forbidigo]
        text: only consistency/gate
        path: _test\.go
      # A deferred Close is for things that were only read. Check the others.
      - linters: [errcheck]
        source: 'defer .*\.Close\(\)'

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [larkmoor.example/picket]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
