package coalesce

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// openPipe returns an enabled Conn and its remote end. A write to the pipe blocks until the remote end reads it.
func openPipe() (*Conn, net.Conn) {
	local, remote := net.Pipe()
	conn := NewConn(local, time.Minute)
	conn.Enable()
	return conn, remote
}

func writeText(t *testing.T, conn *Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	testutil.RequireNoError(t, err)
}

func TestWritesDuringFlushShareOneSystemCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, remote := openPipe()
		writeText(t, conn, "a")
		synctest.Wait()
		writeText(t, conn, "b")
		writeText(t, conn, "c")
		for _, expected := range []string{"a", "bc"} {
			buffer := make([]byte, 8)
			if count, err := remote.Read(buffer); string(buffer[:count]) != expected {
				t.Errorf("Read = %q, %v, expected %q", buffer[:count], err, expected)
			}
		}
	})
}

func TestWritesOfAllSizesArriveInOrderBeforeClose(t *testing.T) {
	conn, remote := openPipe()
	source := rand.NewChaCha8([32]byte{})
	expected := make([]byte, 8<<20)
	_, _ = source.Read(expected)
	go func() {
		defer conn.Close()
		for random, rest := rand.New(source), expected; len(rest) > 0; {
			count, err := conn.Write(rest[:min(random.IntN(4<<random.IntN(16)), len(rest))])
			if err != nil {
				t.Error(err)
				return
			}
			rest = rest[count:]
		}
	}()
	if actual, err := io.ReadAll(remote); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("ReadAll returned %d bytes and %v, expected the %d written bytes", len(actual), err, len(expected))
	}
}

func TestWriteTimeoutClosesConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, remote := openPipe()
		writeText(t, conn, "a")
		synctest.Wait()
		testutil.RequireNoError(t, conn.SetWriteDeadline(time.Time{}))
		time.Sleep(time.Minute + time.Second)
		if _, err := conn.Write([]byte("b")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("Write = %v, expected %v", err, os.ErrDeadlineExceeded)
		}
		if _, err := remote.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("Read = %v, expected %v", err, io.EOF)
		}
	})
}

func TestCloseDoesNotWaitForRemoteThatNeverReads(t *testing.T) {
	conn, _ := openPipe()
	writeText(t, conn, "a")
	if err := conn.Close(); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("Close = %v, expected %v", err, io.ErrClosedPipe)
	}
}
