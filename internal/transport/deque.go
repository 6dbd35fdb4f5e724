package transport

// deque is a double-ended queue in a ring buffer whose length is zero or a power of two.
type deque[T any] struct {
	ring         []T
	head, length int
}

func (d *deque[T]) getFront() T { return d.ring[d.head] }

// getSlot returns the element that is index positions behind the front.
func (d *deque[T]) getSlot(index int) *T { return &d.ring[(d.head+index)&(len(d.ring)-1)] }

// moveToFront keeps the order of the other elements.
func (d *deque[T]) moveToFront(index int) {
	value := *d.getSlot(index)
	for ; index > 0; index-- {
		*d.getSlot(index) = *d.getSlot(index - 1)
	}
	*d.getSlot(0) = value
}

func (d *deque[T]) pushBack(value T) {
	d.reserveSlot()
	d.ring[(d.head+d.length)&(len(d.ring)-1)] = value
	d.length++
}

func (d *deque[T]) pushFront(value T) {
	d.reserveSlot()
	d.head = (d.head - 1) & (len(d.ring) - 1)
	d.ring[d.head] = value
	d.length++
}

func (d *deque[T]) popFront() T {
	var value T
	value, d.ring[d.head] = d.ring[d.head], value
	d.head = (d.head + 1) & (len(d.ring) - 1)
	d.length--
	return value
}

func (d *deque[T]) reserveSlot() {
	if d.length < len(d.ring) {
		return
	}
	ring := make([]T, max(4, 2*d.length))
	copy(ring[copy(ring, d.ring[d.head:]):], d.ring[:d.head])
	d.ring, d.head = ring, 0
}
