// Package parallel converts the elements of a sequence on several cores.
package parallel

import (
	"iter"
	"runtime"
	"sync"
)

type result[Output any] struct {
	output Output
	err    error
}

// Map yields the result of convert for each of inputs, in order, and ends after the
// first error. It leaves one core to other goroutines. No call of convert outlives
// the iteration.
func Map[Input, Output any](inputs iter.Seq[Input], convert func(Input) (Output, error)) iter.Seq2[Output, error] {
	return func(yield func(Output, error) bool) {
		workerCount := max(1, runtime.GOMAXPROCS(0)-1)
		var workers sync.WaitGroup
		defer workers.Wait()
		var pending []chan result[Output]
		yieldOldest := func() bool {
			oldest := <-pending[0]
			pending = pending[1:]
			return yield(oldest.output, oldest.err) && oldest.err == nil
		}
		for input := range inputs {
			done := make(chan result[Output], 1)
			pending = append(pending, done)
			workers.Go(func() {
				output, err := convert(input)
				done <- result[Output]{output, err}
			})
			if len(pending) == workerCount && !yieldOldest() {
				return
			}
		}
		for len(pending) > 0 {
			if !yieldOldest() {
				return
			}
		}
	}
}
