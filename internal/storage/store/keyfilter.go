package store

// lacksKey reports whether the engine's memory proves that it has no row of key. That saves a load, and keeps new keys and
// request IDs out of the row cache.
//
// The filter is kept until releaseKeyFilters, because a merge must not make the key a miss again within one event.
func (p *partitionStore) lacksKey(key []byte) bool {
	if p.keyFilter == nil {
		if p.keyFilter = p.shard.db.engine.GetKeyFilter(p.id); p.keyFilter == nil {
			return false
		}
		p.shard.filtered = append(p.shard.filtered, p)
	}
	return !p.keyFilter.MayContain(key)
}

// releaseKeyFilters must precede the removal of a job, whose rows an earlier filter lacks.
func (s *Shard) releaseKeyFilters() {
	for _, p := range s.filtered {
		p.keyFilter = nil
	}
	clear(s.filtered)
	s.filtered = s.filtered[:0]
}
