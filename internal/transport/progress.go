package transport

// GetReceivedBytes returns how many bytes of the request's body have arrived.
func (r *Request) GetReceivedBytes() int {
	e := r.session.endpoint
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return r.message.receivedCount
}
