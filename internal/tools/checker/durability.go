package checker

// findFinalRead returns the last successful Final operation, or nil.
func findFinalRead(operations []*Operation) *Operation {
	var final *Operation
	for _, operation := range operations {
		if operation.Final && operation.Outcome == OutcomeOK && (final == nil || operation.Start > final.Start) {
			final = operation
		}
	}
	return final
}

// checkDurability checks that the final scan of a key holds every acknowledged write or a later one.
func checkDurability(key string, operations []*Operation, options Options) *Violation {
	final := findFinalRead(operations)
	if final == nil && options.AllowMissingFinalReads {
		return nil
	}
	if final == nil || final.Kind != KindScan || final.More || final.Scan.StartKey != "" || final.Scan.EndKey != "" {
		return newViolation(PropertyDurability, key, "no successful final scan of the whole key")
	}
	finalVersions := map[string]uint64{}
	for _, item := range final.Items {
		finalVersions[item.SortKey] = item.Version
	}
	deletes := map[string][]*Operation{}
	for _, write := range operations {
		for _, mutation := range write.Mutations {
			if mutation.Action == ActionDelete {
				deletes[mutation.SortKey] = append(deletes[mutation.SortKey], write)
			}
		}
	}
	for _, write := range operations {
		if write.Kind != KindWrite || write.Outcome != OutcomeOK {
			continue
		}
		if write.End > final.Start {
			return newViolation(PropertyDurability, key, "the final scan started at %v, before %s ended at %v",
				final.Start, describeWrite(write), write.End)
		}
		for _, mutation := range write.Mutations {
			version := finalVersions[mutation.SortKey]
			if version < write.Version && (version != 0 || !canBeDeleted(write, deletes[mutation.SortKey])) {
				return newViolation(PropertyDurability, key, "acknowledged %s is lost: the final version of %q is %d",
					describeWrite(write), mutation.SortKey, version)
			}
		}
	}
	return nil
}

// canBeDeleted reports whether one of deletes can be write itself or follow it.
func canBeDeleted(write *Operation, deletes []*Operation) bool {
	for _, other := range deletes {
		if other.Outcome == OutcomeUnknown || (other.Outcome == OutcomeOK && other.End >= write.Start) {
			return true
		}
	}
	return false
}
