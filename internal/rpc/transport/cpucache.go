package transport

import "github.com/dilworth-freight/keelson/internal/base/cpucache"

// Prefetch prepares the processor's cache for Respond or Flush.
func (c *Conn) Prefetch() { cpucache.PrefetchValue(c) }

// PrefetchSocket follows Prefetch, and prepares the rest of what Flush needs.
func (c *Conn) PrefetchSocket() {
	cpucache.PrefetchValue(c.socket)
	cpucache.PrefetchValue(c.direct)
}
