// Package version reports the version of the running binary.
package version

import (
	"fmt"
	"runtime/debug"
)

// Number is the release that this source tree is, or will become.
const Number = "0.6.0"

// release is set by deploy/build-archive.sh with the linker's -X flag.
var release string

// Get returns the name that the build was given, else Number and the commit, if the Go toolchain recorded one.
func Get() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("v%s+%.12s", Number, setting.Value)
			}
		}
	}
	return "v" + Number
}
