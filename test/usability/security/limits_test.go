package security_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func makeFrameHeader(frameType wire.FrameType, payloadBytes int) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(payloadBytes)), byte(frameType))
}

func makeHelloFrame(t *testing.T) []byte {
	hello, err := (&wire.Hello{MinVersion: 4, MaxVersion: 4, Role: wire.Role_ROLE_CLIENT}).MarshalVT()
	testutil.RequireNoError(t, err)
	return append(makeFrameHeader(wire.FrameType_FRAME_TYPE_HELLO, len(hello)), hello...)
}

func makeHTTPHeader(address string, bodyBytes int) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", writePath, address, bodyBytes)
}

// sendAndWait sends parts, and returns what the server sends until it closes the connection. After timeout it returns
// os.ErrDeadlineExceeded.
func sendAndWait(address string, timeout time.Duration, parts ...[]byte) (string, error) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return "", err
	}
	buffers := net.Buffers(slices.Clone(parts))
	_, _ = buffers.WriteTo(conn) // The server may close the connection at any point.
	received, err := io.ReadAll(conn)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil // A reset is a close too.
	}
	return string(received), err
}

func TestOversizedAndSilentConnectionsAreClosed(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: smallShape})
	node, manager, hello := cluster.ListNodes()[0], cluster.ListManagers()[0], makeHelloFrame(t)
	request := wire.FrameType_FRAME_TYPE_REQUEST
	var connections sync.WaitGroup
	for name, test := range map[string]struct {
		address  string
		data     []byte
		expected string
	}{
		"silent on a node":         {node.Address, nil, ""},
		"silent on a manager":      {manager.Address, nil, ""},
		"silent on node HTTP":      {node.HTTPAddress, nil, ""},
		"silent on manager HTTP":   {manager.HTTPAddress, nil, ""},
		"incomplete HTTP header":   {node.HTTPAddress, []byte("POST / HTTP/1.1\r\n"), ""},
		"oversized Hello":          {node.Address, makeFrameHeader(wire.FrameType_FRAME_TYPE_HELLO, 1<<30), "1073741824 bytes exceeds the limit of 4096"},
		"oversized manager Hello":  {manager.Address, makeFrameHeader(wire.FrameType_FRAME_TYPE_HELLO, 1<<30), "exceeds the limit of 4096"},
		"request before the Hello": {node.Address, makeFrameHeader(request, 0), "not allowed from an unauthenticated connection"},
		"oversized frame":          {node.Address, slices.Concat(hello, makeFrameHeader(request, 1<<30)), "1073741824 bytes exceeds the limit of 8388608"},
		"stalled frame":            {node.Address, slices.Concat(hello, makeFrameHeader(request, 1<<20)), ""},
		"oversized body":           {node.HTTPAddress, makeHTTPHeader(node.HTTPAddress, 1<<30), "1073741824 bytes; the limit is 8388608"},
	} {
		connections.Go(func() {
			received, err := sendAndWait(test.address, harness.RecoveryTimeout, test.data)
			if checkText(t, name, received, test.expected); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	connections.Wait()
}

func TestIncompleteFramesAndBodiesStayWithinTheMemoryCap(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: smallShape})
	node, c := cluster.ListNodes()[0], cluster.NewClient()
	readHeapBytes := func() float64 {
		// This profile runs a collection first, so that the metric shows live memory.
		_, err := node.FetchPageWithin(harness.RecoveryTimeout, "/debug/pprof/heap?gc=1")
		testutil.RequireNoError(t, err)
		heapBytes, err := node.ReadMetric("go_memstats_heap_alloc_bytes")
		testutil.RequireNoError(t, err)
		return heapBytes
	}
	const (
		connectionCount, silentCount = 150, 2000
		sentBytes, holdTime          = 7 << 20, 4 * time.Second
		// The budgets are 64 MiB of frames and 128 MiB of bodies. Buffers round up to a power of two, and those that
		// a body has outgrown are garbage until the next collection.
		capBytes = 3 * (64 + 128) << 20
	)
	initialBytes, content, hello := readHeapBytes(), make([]byte, sentBytes), makeHelloFrame(t)
	var connections sync.WaitGroup
	hold := func(address string, parts ...[]byte) {
		connections.Go(func() {
			if _, err := sendAndWait(address, holdTime, parts...); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error(err)
			}
		})
	}
	for range connectionCount {
		hold(node.Address, hello, makeFrameHeader(wire.FrameType_FRAME_TYPE_REQUEST, transport.MaxClientFrameBytes-100), content)
		hold(node.HTTPAddress, makeHTTPHeader(node.HTTPAddress, transport.MaxClientFrameBytes), content)
	}
	for range silentCount {
		hold(node.Address)
	}
	var peakBytes float64
	for start := time.Now(); time.Since(start) < holdTime; time.Sleep(200 * time.Millisecond) {
		peakBytes = max(peakBytes, readHeapBytes()-initialBytes)
		for index := range 8 {
			_, err := c.Put(t.Context(), fmt.Sprint(index), "", []byte("small"))
			testutil.RequireNoError(t, err)
		}
		checkText(t, "small HTTP write", sendHTTP(t, http.DefaultClient, "http://"+node.HTTPAddress+writePath, writeBody, nil), "200 OK")
	}
	connections.Wait()
	t.Logf("offered %d MiB; the heap grew by at most %.0f MiB", 2*connectionCount*sentBytes>>20, peakBytes/(1<<20))
	if peakBytes > capBytes {
		t.Errorf("heap growth = %.0f bytes, expected at most %d", peakBytes, capBytes)
	}
	for index := range 8 {
		_, err := c.Put(t.Context(), fmt.Sprint(index), "", content[:1<<20])
		testutil.RequireNoError(t, err)
	}
}
