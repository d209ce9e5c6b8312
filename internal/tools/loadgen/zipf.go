package loadgen

import (
	"math"
	"math/rand/v2"
)

// zipf draws ranks in [0, count) with a probability proportional to (rank+1)^-exponent. It uses Hörmann and
// Derflinger's rejection-inversion, which is exact and needs no table. rand.Zipf accepts only exponents above 1.
type zipf struct {
	count    uint64
	exponent float64
	// The bounds of the integral from which a sample is drawn.
	low, high float64
	// A sample at most this far below its rank is accepted without evaluating the integral.
	squeeze float64
}

// newZipf requires 0 <= exponent < 1. Exponent 0 is the uniform distribution.
func newZipf(count uint64, exponent float64) *zipf {
	z := &zipf{count: count, exponent: exponent}
	z.low = z.integrateDensity(1.5) - 1
	z.high = z.integrateDensity(float64(count) + 0.5)
	z.squeeze = 2 - z.invertIntegral(z.integrateDensity(2.5)-math.Pow(2, -exponent))
	return z
}

func (z *zipf) integrateDensity(x float64) float64 {
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *zipf) invertIntegral(y float64) float64 {
	return math.Exp(math.Log1p(y*(1-z.exponent)) / (1 - z.exponent))
}

func (z *zipf) drawRank(random *rand.Rand) uint64 {
	if z.exponent == 0 {
		return random.Uint64N(z.count)
	}
	for {
		y := z.high + random.Float64()*(z.low-z.high)
		x := z.invertIntegral(y)
		rank := min(max(math.Floor(x+0.5), 1), float64(z.count))
		if rank-x <= z.squeeze || y >= z.integrateDensity(rank+0.5)-math.Pow(rank, -z.exponent) {
			return uint64(rank) - 1
		}
	}
}
