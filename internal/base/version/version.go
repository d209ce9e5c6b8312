// Package version reports the version of the running binary.
package version

import "runtime/debug"

// release is set by deploy/build-archive.sh with the linker's -X flag.
var release string

// Get returns the release name, else the module version that the Go toolchain recorded, else "(devel)".
func Get() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
