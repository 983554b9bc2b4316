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
        # Each rule denies one layer's packages to every package that is not in
        # that layer or above it. An internal package that no rule names is in layer 2.
        layer-3:
          list-mode: lax
          files:
            - "${base-path}/internal/**"
            - "!${base-path}/internal/{consensus,state,blocklog,signer,transport,chain,mempool,broadcast,catchup,snapshot,datadir,wire,replica,node,api,monitoring,dashboard,daemon,setup,devnet,loadgen,checker,sim}/**"
            - "!$test"
          deny:
            - {pkg: nerova.example/ledger/internal/consensus, desc: it is in a higher layer}
        layer-4:
          list-mode: lax
          files:
            - "${base-path}/internal/**"
            - "!${base-path}/internal/{state,blocklog,signer,transport,chain,mempool,broadcast,catchup,snapshot,datadir,wire,replica,node,api,monitoring,dashboard,daemon,setup,devnet,loadgen,checker,sim}/**"
            - "!$test"
          deny:
            - {pkg: nerova.example/ledger/internal/state, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/blocklog, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/signer, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/transport, desc: it is in a higher layer}
        layer-5:
          list-mode: lax
          files:
            - "${base-path}/internal/**"
            - "!${base-path}/internal/{chain,mempool,broadcast,catchup,snapshot,datadir,wire,replica,node,api,monitoring,dashboard,daemon,setup,devnet,loadgen,checker,sim}/**"
            - "!$test"
          deny:
            - {pkg: nerova.example/ledger/internal/chain, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/mempool, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/broadcast, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/catchup, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/snapshot, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/datadir, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/wire, desc: it is in a higher layer}
        layer-6:
          list-mode: lax
          files:
            - "${base-path}/internal/**"
            - "!${base-path}/internal/{replica,node,api,monitoring,dashboard,daemon,setup,devnet,loadgen,checker,sim}/**"
            - "!$test"
          deny:
            - {pkg: nerova.example/ledger/internal/replica, desc: it is in a higher layer}
        layer-7:
          list-mode: lax
          files:
            - "${base-path}/internal/**"
            - "!${base-path}/internal/{node,api,monitoring,dashboard,daemon,setup,devnet,loadgen,checker,sim}/**"
            - "!$test"
          allow: [nerova.example/ledger/internal/node/nodeinfo] # value types only
          deny:
            - {pkg: nerova.example/ledger/internal/node, desc: it is in a higher layer}
        layer-8:
          list-mode: lax
          files:
            - "${base-path}/internal/**"
            - "!${base-path}/internal/{api,monitoring,dashboard,daemon,setup,devnet,loadgen,checker,sim}/**"
            - "!$test"
          deny:
            - {pkg: nerova.example/ledger/internal/api, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/monitoring, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/dashboard, desc: it is in a higher layer}
        layer-9:
          list-mode: lax
          files:
            - "${base-path}/internal/**"
            - "!${base-path}/internal/{daemon,setup,devnet,loadgen,checker,sim}/**"
            - "!$test"
          deny:
            - {pkg: nerova.example/ledger/internal/daemon, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/devnet, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/loadgen, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/checker, desc: it is in a higher layer}
            - {pkg: nerova.example/ledger/internal/sim, desc: it is in a higher layer}
