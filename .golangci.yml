version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nilerr, revive, unconvert, unparam]
  settings:
    # Each directory of internal may import only those that precede it here. Tests may import any.
    depguard:
      rules:
        persona: {files: ["**/internal/{base}/**", "!$test"], deny: [{pkg: decoysplice/internal/persona}]}
        protocol: {files: ["**/internal/{base,persona}/**", "!$test"], deny: [{pkg: decoysplice/internal/protocol}]}
        cluster: {files: ["**/internal/{base,persona,protocol}/**", "!$test"], deny: [{pkg: decoysplice/internal/cluster}]}
        dataplane: {files: ["**/internal/{base,persona,protocol,cluster}/**", "!$test"], deny: [{pkg: decoysplice/internal/dataplane}]}
        capture: {files: ["**/internal/{base,persona,protocol,cluster,dataplane}/**", "!$test"], deny: [{pkg: decoysplice/internal/capture}]}
        analysis: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture}/**", "!$test"], deny: [{pkg: decoysplice/internal/analysis}]}
        visit: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis}/**", "!$test"], deny: [{pkg: decoysplice/internal/visit}]}
        session: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis,visit}/**", "!$test"], deny: [{pkg: decoysplice/internal/session}]}
        decoy: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis,visit,session}/**", "!$test"], deny: [{pkg: decoysplice/internal/decoy}]}
        containment: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis,visit,session,decoy}/**", "!$test"], deny: [{pkg: decoysplice/internal/containment}]}
        link: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis,visit,session,decoy,containment}/**", "!$test"], deny: [{pkg: decoysplice/internal/link}]}
        node: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis,visit,session,decoy,containment,link}/**", "!$test"], deny: [{pkg: decoysplice/internal/node}]}
        learn: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis,visit,session,decoy,containment,link,node}/**", "!$test"], deny: [{pkg: decoysplice/internal/learn}]}
        lab: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis,visit,session,decoy,containment,link,node,learn}/**", "!$test"], deny: [{pkg: decoysplice/internal/lab}]}
        cli: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis,visit,session,decoy,containment,link,node,learn,lab}/**", "!$test"], deny: [{pkg: decoysplice/internal/cli}]}
        bench: {files: ["**/internal/{base,persona,protocol,cluster,dataplane,capture,analysis,visit,session,decoy,containment,link,node,learn,lab,cli}/**", "!$test"], deny: [{pkg: decoysplice/internal/bench}]}
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [decoysplice]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
