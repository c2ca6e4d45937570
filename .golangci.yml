version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocognit
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - predeclared
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        mapper:
          files:
            - "**/cmd/gossipmap/**"
            - "**/internal/**"
            - "**/client/**"
            - "**/gossip/**"
            - "**/protocol/**"
            - "**/server/**"
            - "**/snapshot/**"
            - "!**/internal/lab/**"
          deny:
            - pkg: gossipmap/internal/lab
              desc: the mapper must not have access to the emulator, its truth or the scorer
        below-serve:
          files:
            - "**/internal/evidence/**"
            - "**/internal/leader/**"
            - "**/internal/status/**"
            - "**/internal/storage/**"
          deny:
            - pkg: gossipmap/internal/serve
              desc: serving depends on the leader and the store, and not the reverse
    gocognit:
      min-complexity: 30
    misspell:
      ignore-rules: [cancelled, cancelling, labelled]
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling # Close, Flush and printing

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes: [gossipmap]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
