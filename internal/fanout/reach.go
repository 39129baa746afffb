package fanout

// Unreached returns the shards that own a partition, and none of whose replicas answer this gateway.
func (l *Layout) Unreached() (shards []uint32) {
	for _, s := range l.shards {
		if s.answering() == 0 && l.owns(s) {
			shards = append(shards, uint32(s.number))
		}
	}
	return shards
}
