// Package minheap is a typed priority queue over container/heap.
package minheap

import "container/heap"

// Queue gives back its values in rising order of their keys. The zero Queue is empty.
type Queue[T any] struct{ entries entries[T] }

// Len counts the values.
func (q *Queue[T]) Len() int { return len(q.entries) }

// Push adds a value.
func (q *Queue[T]) Push(key float64, value T) {
	q.entries = append(q.entries, entry[T]{key, value})
	heap.Fix(&q.entries, len(q.entries)-1)
}

// Least gives the value with the least key, and leaves it in. The queue must not be empty.
func (q *Queue[T]) Least() T { return q.entries[0].value }

// Clear empties the queue, and keeps its memory.
func (q *Queue[T]) Clear() { q.entries = q.entries[:0] }

// Pop takes out the value with the least key. The queue must not be empty.
func (q *Queue[T]) Pop() (key float64, value T) {
	least := q.entries[0]
	heap.Pop(&q.entries)
	return least.key, least.value
}

type entry[T any] struct {
	key   float64
	value T
}

// entries is a heap.Interface. Queue adds and reads entries directly, which spares an allocation for each.
type entries[T any] []entry[T]

func (e entries[T]) Len() int           { return len(e) }
func (e entries[T]) Less(i, j int) bool { return e[i].key < e[j].key }
func (e entries[T]) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *entries[T]) Push(v any)        { *e = append(*e, v.(entry[T])) }

func (e *entries[T]) Pop() any {
	*e = (*e)[:len(*e)-1]
	return nil
}
