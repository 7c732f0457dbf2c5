// Package queue has the unbounded queue that an implementation of Engine.Send needs.
package queue

import "sync"

// Queue passes elements in order from any number of goroutines to one consumer.
type Queue[T any] struct {
	ready    chan struct{}
	mutex    sync.Mutex
	elements []T
}

// New returns an empty Queue.
func New[T any]() *Queue[T] { return &Queue[T]{ready: make(chan struct{}, 1)} }

// Push appends elements. It does not block or retain the slice.
func (q *Queue[T]) Push(elements ...T) {
	q.mutex.Lock()
	q.elements = append(q.elements, elements...)
	q.mutex.Unlock()
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// Ready returns a channel that has a value after a Push. PopAll may already have
// returned that call's elements.
func (q *Queue[T]) Ready() <-chan struct{} { return q.ready }

// PopAll removes and returns all elements without blocking. The Queue reuses the
// memory of previous, which is nil or the result of the previous call.
func (q *Queue[T]) PopAll(previous []T) []T {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	elements := q.elements
	q.elements = previous[:0]
	return elements
}
