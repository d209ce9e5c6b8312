// Package upgrade_test upgrades clusters of the released binary, which it builds from the repository's history.
package upgrade_test

import (
	"testing"

	"github.com/dilworth-freight/keelson/test/harness"
)

func TestMain(m *testing.M) { harness.MainWithRelease(m) }
