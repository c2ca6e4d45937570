package api

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"
)

// cache holds values derived from immutable snapshots, so it needs no invalidation.
// It computes one value at a time. That bounds the CPU that readers use, and
// concurrent requests for one key share a computation. Errors are not cached.
type cache[Key comparable, Value any] struct {
	entries      *lru.Cache[Key, Value]
	computations limiter
}

func newCache[Key comparable, Value any](entryCount int) *cache[Key, Value] {
	entries, _ := lru.New[Key, Value](entryCount) // It fails only if entryCount is not positive.
	return &cache[Key, Value]{entries: entries, computations: newLimiter(1)}
}

func (c *cache[Key, Value]) getOrCompute(ctx context.Context, key Key, compute func() (Value, error)) (Value, error) {
	value, exists := c.entries.Get(key)
	if exists {
		return value, nil
	}
	err := c.computations.run(ctx, func() (err error) {
		if value, exists = c.entries.Get(key); exists {
			return nil
		}
		if value, err = compute(); err == nil {
			c.entries.Add(key, value)
		}
		return err
	})
	return value, err
}
