package transport

// HasStoppedWriting reports whether no goroutine is about to send what is queued on the peer's connection.
func (p *Peer) HasStoppedWriting() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.link.mu.Lock()
	defer p.link.mu.Unlock()
	return !p.link.writing
}
