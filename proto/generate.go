// Package proto holds the protobuf sources of the public API (keelson/v1) and of the wire and disk formats
// (keelson/wire/v1). Run "go generate ./proto" after a change.
package proto

//go:generate go -C .. tool -modfile=tools/go.mod buf generate
