//go:build !linux

package tuning

type coreMeter struct{}

// sampleUtilization returns 0, which stands for unknown.
func (*coreMeter) sampleUtilization() float64 { return 0 }
