package inverted

import "larkmoor.example/picket/internal/index/pace"

// A pacer lets waiting searches run during a long loop, which the scheduler alone would interrupt only every 10 ms.
type pacer int

func (p *pacer) step(postings int) {
	if *p += pacer(postings); *p >= 60_000 {
		*p = 0
		pace.Yield()
	}
}
