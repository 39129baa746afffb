export GOEXPERIMENT := simd
export CGO_ENABLED := 0

.PHONY: build test demo proto

build:
	go build -o bin/picket ./cmd/picket

test:
	go test -timeout 60m ./...

demo: build
	bin/picket demo

proto:
	go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
