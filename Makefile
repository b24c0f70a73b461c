export CGO_ENABLED := 0

.PHONY: build demo test lint fuzz clean

build:
	go build -trimpath -o bin/ ./cmd/...

demo: build
	@scripts/install-packages lab
	@scripts/demo

test:
	scripts/install-packages test
	-npm ci --prefix test/e2e/testdata --silent
	go test -timeout 40m ./...

lint:
	go vet ./...
	go tool -modfile tools/go.mod golangci-lint run ./...

# Runs every fuzz target for FUZZ_TIME.
FUZZ_TIME ?= 10m
fuzz:
	scripts/fuzz $(FUZZ_TIME)

clean:
	rm -rf bin
