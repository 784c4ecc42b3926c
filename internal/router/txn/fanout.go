package txn

// MaxFanOut is how many shards work on one statement at a time. Each of them
// may have wire.WindowBytes waiting in the router.
const MaxFanOut = 16

// fanOut starts an exchange on each shard, as many at a time as width allows, and
// finishes them in order. It returns the first error.
func (co *Coordinator) fanOut(waiting []int, width func() int, prepare func(shard int) (*exchange, error), finish func(*exchange) error) error {
	var running []*exchange
	for len(waiting)+len(running) > 0 {
		for ; len(waiting) > 0 && len(running) < width(); waiting = waiting[1:] {
			x, err := prepare(waiting[0])
			if err != nil {
				co.drain(running, err)
				return err
			}
			x.start()
			running = append(running, x)
		}
		x := running[0]
		running = running[1:]
		if err := finish(x); err != nil {
			co.drain(running, err)
			return err
		}
	}
	return nil
}

// drain ends the requests that are still running after another has failed.
func (co *Coordinator) drain(running []*exchange, cause error) {
	for _, x := range running {
		// With a savepoint, a cancel might hit the step that makes it on this part. Nor must it fail one that is to be used again.
		if x.part.stream != nil && len(co.Tx.savepoints) == 0 && !IsMisrouted(cause) {
			x.part.stream.Cancel()
		}
	}
	for _, x := range running {
		// None is sent again. One that never got a stream is withdrawn, and its part with it.
		x.sink, x.opens = nil, x.opens && x.part.stream == nil
		// The client gets the first error, and a lost part voids the transaction.
		if err := x.finish(); err != nil && x.part.stream != nil && !IsMisrouted(err) && (!x.paused || !IsMisrouted(cause)) {
			co.Act() // this part has failed too
		}
	}
}
