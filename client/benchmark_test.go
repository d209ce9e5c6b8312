package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// BenchmarkPlainTCP is the lower bound for BenchmarkRoundTrip with one caller.
func BenchmarkPlainTCP(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			// The wrappers keep io.Copy from using splice.
			_, _ = io.Copy(struct{ io.Writer }{accepted}, struct{ io.Reader }{accepted})
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	defer conn.Close()
	message := make([]byte, 512)
	for b.Loop() {
		_, writeError := conn.Write(message)
		if _, err := io.ReadFull(conn, message); err != nil || writeError != nil {
			b.Fatal(writeError, err)
		}
	}
}

// BenchmarkRoundTrip measures the client and the transport against nodes in the same process that do no other work.
func BenchmarkRoundTrip(b *testing.B) {
	value := make([]byte, 512)
	found := &keelsonv1.GetResponse{Item: &keelsonv1.Item{Value: value, Version: 1}}
	_, c := startCluster(b, func(_ int, request *wire.Request) *wire.Response {
		if request.Get != nil {
			return &wire.Response{Get: found}
		}
		return makeWriteResponse()
	})
	partitionKeys := make([]string, 1024)
	for index := range partitionKeys {
		partitionKeys[index] = fmt.Sprint("shipment-", index)
	}
	ctx, cancel := context.WithTimeout(b.Context(), time.Hour)
	defer cancel()
	for _, name := range []string{"get", "put"} {
		for _, callerCount := range []int{1, 16, 256, 2048} {
			b.Run(fmt.Sprint(name, "/callers=", callerCount), func(b *testing.B) {
				b.ReportAllocs()
				var callers sync.WaitGroup
				var startedCount atomic.Int64
				for range callerCount {
					callers.Go(func() {
						var err error
						for index := startedCount.Add(1); index <= int64(b.N) && err == nil; index = startedCount.Add(1) {
							if key := partitionKeys[index%1024]; name == "get" {
								_, err = c.Get(ctx, key, "")
							} else {
								_, err = c.Put(ctx, key, "", value)
							}
						}
						if err != nil {
							b.Error(err)
						}
					})
				}
				callers.Wait()
			})
		}
	}
}
