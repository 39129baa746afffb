package state

import "larkmoor.example/picket/internal/schema/wire"

// noteTime raises or resets the time floor. The leader's own clock has no part in it: one that was far ahead would
// have every later query refused.
func (s *State) noteTime(command *wire.Command) {
	position := s.header.Position
	if command.ResetTimeFloor {
		position.TimeFloor = 0
	}
	position.TimeFloor = max(position.TimeFloor, command.PastTime)
	s.timeFloor.Store(position.TimeFloor)
}

// TimeFloor returns a time that is known to be past, in microseconds since 1970, or 0. Any goroutine may call it.
func (s *State) TimeFloor() int64 { return s.timeFloor.Load() }
