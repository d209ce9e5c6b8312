// Package sandbox runs a test binary in private user, mount and network namespaces, and builds a routed network in
// them on which packets can be dropped. It needs no privilege where unprivileged user namespaces are enabled, changes
// nothing outside the namespaces, and cannot reach any other host.
package sandbox

import (
	"net/netip"
	"os"
)

// insideVariable is set in the environment of a process that runs in the namespaces.
const insideVariable = "HARNESS_SANDBOX"

// IsInside reports whether this process runs in the namespaces.
func IsInside() bool { return os.Getenv(insideVariable) != "" }

// RouterAddress is the address of the test process as the hosts see it.
var RouterAddress = netip.MustParseAddr("10.200.0.1")

// Link is the direction from one address to another.
type Link struct{ From, To netip.Addr }
