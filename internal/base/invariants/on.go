//go:build invariants

package invariants

// Enabled is true in a binary that was built with the tag "invariants".
const Enabled = true
