version: "2"

run:
  allow-parallel-runners: true

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [nerova.example/ledger]

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocognit
    - gocritic
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam

  exclusions:
    presets:
      - comments # A doc comment that only restates a name is not required.
      - std-error-handling # Unchecked errors of Close, Flush and printing.

  settings:
    gocognit:
      min-complexity: 25
    misspell:
      locale: US
    nolintlint:
      require-explanation: true
      require-specific: true
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^ed25519\.Verify
          pkg: ^(golang\.org/x/)?crypto/ed25519$
          msg: ledger signatures follow ZIP-215; use protocol.PublicKey.Verify
    depguard:
      rules:
        public:
          list-mode: lax
          files: ["${base-path}/{protocol,client}/**", "!$test"]
          deny:
            - {pkg: nerova.example/ledger/internal, desc: a public package cannot depend on an internal one}
        protocol:
          list-mode: lax
          files: ["${base-path}/protocol/**", "!$test"]
          allow: [nerova.example/ledger/protocol]
          deny:
            - {pkg: nerova.example/ledger, desc: protocol is the lowest layer}
        # Each directory of internal/ is denied to the directories of lower layers.
        layer-config:
          list-mode: lax
          files: ["${base-path}/internal/platform/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/config, desc: it is in a higher layer}]
        layer-nodeinfo:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config}/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/nodeinfo, desc: it is in a higher layer}]
        layer-ledger:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config,nodeinfo}/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/ledger, desc: it is in a higher layer}]
        layer-storage:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config,nodeinfo,ledger}/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/storage, desc: it is in a higher layer}]
        layer-network:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config,nodeinfo,ledger,storage}/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/network, desc: it is in a higher layer}]
        layer-synchronization:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config,nodeinfo,ledger,storage,network}/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/synchronization, desc: it is in a higher layer}]
        layer-consensus:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config,nodeinfo,ledger,storage,network,synchronization}/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/consensus, desc: it is in a higher layer}]
        layer-payments:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config,nodeinfo,ledger,storage,network,synchronization,consensus}/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/payments, desc: it is in a higher layer}]
        layer-operations:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config,nodeinfo,ledger,storage,network,synchronization,consensus,payments}/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/operations, desc: it is in a higher layer}]
        layer-node:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config,nodeinfo,ledger,storage,network,synchronization,consensus,payments,operations}/**", "!$test"]
          allow: [nerova.example/ledger/internal/nodeinfo]
          deny: [{pkg: nerova.example/ledger/internal/node, desc: it is in a higher layer}]
        layer-testnet:
          list-mode: lax
          files: ["${base-path}/internal/{platform,config,nodeinfo,ledger,storage,network,synchronization,consensus,payments,operations,node}/**", "!$test"]
          deny: [{pkg: nerova.example/ledger/internal/testnet, desc: it is in a higher layer}]
