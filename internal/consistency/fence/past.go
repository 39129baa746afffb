package fence

// PastTime returns a time that has passed by the clocks of this gateway and of a majority of each store, in
// microseconds since 1970. It is 0 unless those agreed at the latest fence that compared them.
//
// Writes carry it, and each store keeps the latest as its time floor. It is the interval's lower end, so one clock
// that is ahead, even by a little, raises no floor. The wall clock bounds it too, so that a gateway whose clock has
// just been set right records nothing from before.
func (f *Fencer) PastTime() int64 {
	lead := f.lowerLead.Load()
	if lead == 0 {
		return 0
	}
	now := f.cfg.Now()
	return min(now.Wall, lead+now.Elapsed.Microseconds())
}
