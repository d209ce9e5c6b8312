package sim

import "math/rand/v2"

// seededEntropy is an io.Reader of the run's random numbers.
type seededEntropy struct{ random *rand.Rand }

func (e seededEntropy) Read(buffer []byte) (int, error) {
	for index := range buffer {
		buffer[index] = byte(e.random.Uint32())
	}
	return len(buffer), nil
}
