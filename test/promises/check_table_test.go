package promises

import "slices"

// checkTables requires that a table exists from the return of its creation to the start of its drop, serves nothing
// after the drop has returned, loses no acknowledged put, and has no acknowledged put of another table.
func (v violations) checkTables(tables []*tableHistory) {
	owners := map[string]*tableHistory{}
	for _, table := range tables {
		for sortKey, put := range table.Puts {
			if put.Result.Code == codeOK {
				owners[sortKey] = table
			}
		}
	}
	for _, table := range tables {
		key := &keyHistory{Key: table.Name}
		for _, put := range table.Puts {
			v.checkTableExistence(table, put)
		}
		for _, scan := range table.Scans {
			v.checkTableExistence(table, scan)
			for _, found := range scan.Result.Items {
				if owner := owners[found.SortKey]; owner != nil && owner != table {
					v.addViolation(promiseTableDrop, key, "scan %+v returned item %s of a dropped table", scan, found.SortKey)
				}
			}
			for sortKey, put := range table.Puts {
				isFound := slices.ContainsFunc(scan.Result.Items, func(found item) bool { return found.SortKey == sortKey })
				if put.Result.Code == codeOK && scan.Result.Code == codeOK && put.End < scan.Start && !isFound {
					v.addViolation(promiseTableDrop, key, "scan %+v lacks the acknowledged item %s", scan, sortKey)
				}
			}
		}
	}
}

func (v violations) checkTableExistence(table *tableHistory, tried attempt) {
	switch key := (&keyHistory{Key: table.Name}); {
	case tried.Result.Code == codeNotFound && tried.End < table.DropStart:
		v.addViolation(promiseTableDrop, key, "the existing table was not found: %+v", tried)
	case tried.Result.Code == codeOK && tried.Start > table.DropEnd:
		v.addViolation(promiseTableDrop, key, "the dropped table answered: %+v", tried)
	}
}
