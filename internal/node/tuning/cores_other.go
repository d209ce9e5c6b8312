//go:build !linux

package tuning

type coreMeter struct{}

// sampleUtilization returns 0, which stands for unknown.
func (*coreMeter) sampleUtilization(int) float64 { return 0 }
