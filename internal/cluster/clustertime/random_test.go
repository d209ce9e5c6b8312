package clustertime

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The simulator suspends only all machines at once, and its delays are rarely near MaxRoundTrip for long.
func TestRandomSuspendsAndDelaysMoveNoTime(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newTestCluster(t, 3+2*random.IntN(2))
			hasWrongClock := seed%2 == 1
			if c.forbidWrongTime(0); hasWrongClock {
				c.forbidWrongTime(StepThreshold + MaxRoundTrip)
			}
			for range 40 {
				machine := c.listMachines()[random.IntN(len(c.nodes)+1)]
				if hasWrongClock {
					c.nodes[0].wallError = []time.Duration{time.Hour, -time.Hour, 900 * time.Millisecond, -2 * time.Second}[random.IntN(4)]
				}
				c.injectRandomFault(random, machine)
				c.runFor(time.Duration(random.IntN(40)) * tickInterval)
			}
			c.holdDuration = 0
			for _, node := range c.nodes {
				node.delay, node.isCut = 2*tickInterval, false
			}
			c.runFor(10 * time.Second)
			c.visitReadings(c.checkReading)
		})
	}
}

func (c *testCluster) injectRandomFault(random *rand.Rand, machine *testMachine) {
	switch random.IntN(8) {
	case 0, 1:
		c.suspendMachine(machine, time.Duration(6+random.IntN(100))*tickInterval)
	case 2:
		machine.delay = time.Duration(random.IntN(5)) * tickInterval
	case 3:
		c.holdDuration = time.Duration(random.IntN(15)) * tickInterval
	case 4:
		machine.isCut = !machine.isCut
	case 5:
		c.rebootAll(time.Hour)
		c.messages = nil
	default:
		if random.IntN(2) == 0 {
			machine.rebootMachine()
			c.messages = slices.DeleteFunc(c.messages, func(m testMessage) bool { return m.receiver == machine })
		}
		if machine.restartProcess(); machine == c.manager {
			c.startLeader(false)
		}
	}
}

// suspendMachine lets the other machines run for duration.
func (c *testCluster) suspendMachine(machine *testMachine, duration time.Duration) {
	machine.isFrozen = true
	machine.suspendedTime += duration
	c.runFor(duration)
	machine.isFrozen = false
}
