.PHONY: build test lint bench demo

build:
	go build -o bin/ ./cmd/...

test:
	go test -race ./...
