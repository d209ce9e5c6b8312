package activation

// During a deployment, the workers of a type differ in their methods and in whether they have a Run function. A step that no
// worker supports fails on any of them. A Run function that no worker has waits, and its workflow stays resident: the node
// cannot tell a removed one from one whose workers are restarting.

// requirement is what a workflow's next task needs of a worker. The zero value needs nothing.
type requirement struct {
	method   string
	needsRun bool
	// failureCount counts the failures of the next message. It is 0 for a resident, which stays with its Run function.
	failureCount uint32
}

func (w *instance) makeRequirement(method string) requirement {
	if w.control.resident {
		return requirement{method: method, needsRun: true}
	}
	return requirement{method: method, failureCount: w.control.getFailureCount(false)}
}

// countShortfall is 0 for a member that meets required. A missing method counts more than a missing Run function.
func (m *poolMember) countShortfall(required requirement) (shortfall int) {
	if !m.supportsMethod(required.method) {
		shortfall += 2
	}
	if required.needsRun && !m.definition.Resident {
		shortfall++
	}
	return shortfall
}

// lacksRunFunction reports whether the pool has workers, and none of them has a Run function.
func (p *pool) lacksRunFunction() bool {
	for _, member := range p.members {
		if member.definition.Resident {
			return false
		}
	}
	return len(p.members) > 0
}

func (s *Service) discoverHandler(target *pool, method string) (isPending bool) {
	if s.config.DiscoverHandler == nil {
		return false
	}
	s.includeInSweeps(target)
	s.requestSweep()
	return s.config.DiscoverHandler(target.table, target.key.name, method)
}

// awaitRunFunction keeps an idle resident in memory until a worker with a Run function joins.
func (s *Service) awaitRunFunction(workflow *instance) {
	workflow.pool.runWaiters.pushEntry(&workflow.runWaitLink, workflow)
	s.discoverHandler(workflow.pool, "")
}

// awaitMethod reports whether the workflow waits for the discovery of a worker that has method.
func (s *Service) awaitMethod(workflow *instance, method string) bool {
	// A worker need not list its methods.
	if workflow.member.supportsMethod(method) || len(workflow.member.definition.Methods) == 0 ||
		!s.discoverHandler(workflow.pool, method) {
		return false
	}
	s.releaseReservation(&workflow.reservation)
	workflow.pool.methodWaiters.pushEntry(&workflow.waitLink, workflow)
	return true
}

func (s *Service) sweepCapabilityWaiters(target *pool) {
	s.resumeWaiters(&target.methodWaiters)
	if target.runWaiters.length > 0 {
		s.discoverHandler(target, "")
	}
}
