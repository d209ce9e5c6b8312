//go:build !linux

package tuning

// BecomePreemptible does nothing outside Linux.
func BecomePreemptible() {}
