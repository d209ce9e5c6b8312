package devcluster

import (
	"net"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestClosedListenerFreesPortDespiteCopiedDescriptor(t *testing.T) {
	port, lock, err := reservePort(0)
	testutil.RequireNoError(t, err)
	defer lock.Close()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(loopbackHost), Port: port})
	testutil.RequireNoError(t, err)
	duplicate, err := listener.File()
	testutil.RequireNoError(t, err)
	defer duplicate.Close()
	testutil.RequireNoError(t, closeListener(listener))
	testutil.RequireNoError(t, checkAddressFree(joinHostPort(loopbackHost, port)))
}

func TestStoredPortIsReservedAfterItsListenerCloses(t *testing.T) {
	port, lock, err := reservePort(0)
	testutil.RequireNoError(t, err)
	listener, err := net.Listen("tcp", joinHostPort(loopbackHost, port))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, lock.Close())
	time.AfterFunc(50*time.Millisecond, func() { _ = listener.Close() })
	_, lock, err = reservePort(port)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, lock.Close())
}
