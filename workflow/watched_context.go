package workflow

import (
	"context"
	"sync/atomic"
)

// watchedContext records whether the handler of a delivery can have noticed its cancellation. Such a handler may return nil
// without having done its work, so its result does not count. The late success of any other handler does.
type watchedContext struct {
	context.Context
	isObserved atomic.Bool
}

func (c *watchedContext) Done() <-chan struct{} {
	c.isObserved.Store(true)
	return c.Context.Done()
}

func (c *watchedContext) Err() error {
	err := c.Context.Err()
	if err != nil {
		c.isObserved.Store(true)
	}
	return err
}

// checkResult returns err, or ErrFenced for a success that the cancellation may have caused.
func (c *watchedContext) checkResult(err error) error {
	if err == nil && c.isObserved.Load() && c.Context.Err() != nil {
		return ErrFenced
	}
	return err
}
