package devcluster

import (
	"net"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testutil"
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
