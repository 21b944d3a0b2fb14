version: "2"

run:
  build-tags: [invariants, crashpoints, floods, overload, timed, twoworlds, scenes]
  allow-parallel-runners: true

linters:
  default: none
  enable:
    - copyloopvar
    - errcheck
    - errorlint
    - ineffassign
    - nilnesserr
    - revive
    - staticcheck
    - unused
    - usestdlibvars
  settings:
    errcheck:
      exclude-functions:
        - crypto/rand.Read # It never fails.
    errorlint:
      errorf: false
    revive:
      rules:
        - name: package-comments
        - name: error-return
        - name: indent-error-flow
        - name: unreachable-code
  exclusions:
    presets: [std-error-handling]
    rules:
      - { path: _test\.go$, linters: [errcheck] }

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt]
