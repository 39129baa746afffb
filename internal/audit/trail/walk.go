package trail

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"larkmoor.example/picket/internal/wire"
)

// slowest is the longest that a request can take and still be answered.
// Entries are in the order of their ends, so it bounds how far they are out of the order of their starts.
const slowest = 5 * time.Minute

// A Flaw is something wrong with a chain.
type Flaw struct {
	// Edit says that bytes differ from those written, by damage or design. Otherwise entries are missing.
	Edit    bool
	Message string
}

// A Walk reads the entries that began in a range of time, and checks that
// they are all there and unchanged.
type Walk struct {
	// From and To are inclusive, in microseconds since 1970.
	From, To int64
	// KeptAfter is the version store's, which tells retention from loss.
	KeptAfter uint64
	Read      func(context.Context, Segment) ([]byte, error)
	// Anchor, if set, returns the earlier anchor of an entry, or nil. It is asked in order.
	Anchor func(Frame) (*wire.Anchor, error)
	// Anchored asks the store afresh about a chain that had no anchor: it may have begun since they were read.
	Anchored func(*Chain) (bool, error)
	Entry    func(Frame) error
	Flaw     func(Flaw)
}

type walker struct {
	*Walk
	*Chain
	// number and link are what the next frame should follow. linked is false before the first.
	number uint64
	link   Hash
	linked bool
	// junk says that something other than a frame or zeros has been passed since.
	junk bool
	// pending counts the entries in range that the next anchor would vouch for.
	pending, unanchored int
	lastEntry           uint64
	past                bool
}

var errEnough = errors.New("the range has been read")

// Run walks one chain, and returns how many of the entries in range no anchor vouches for.
func (w *Walk) Run(ctx context.Context, c *Chain) (unanchored int, err error) {
	ended := c.Latest.GetEnd() != wire.Anchor_END_OPEN
	if c.Expired(w.KeptAfter) || ended && c.Latest.Newest < w.From || c.Latest.GetNumber() > 0 && c.Latest.Oldest-slowest.Microseconds() > w.To {
		return 0, nil
	}
	k := &walker{Walk: w, Chain: c}
	segments := c.Segments
	for len(segments) > 1 && segments[1].Newest < w.From {
		segments = segments[1:]
	}
	if len(segments) > 0 && (segments[0].Newest < w.From || segments[0].Revision < w.KeptAfter) {
		k.number = segments[0].Before
	}
	for _, s := range segments {
		if err = k.segment(ctx, s); errors.Is(err, errEnough) {
			return k.unanchored + k.pending, nil
		} else if err != nil {
			return 0, err
		}
	}
	k.end()
	return k.unanchored + k.pending, nil
}

func (k *walker) flaw(edit bool, format string, args ...any) {
	k.Flaw(Flaw{edit, fmt.Sprintf("chain %016x: ", k.ID) + fmt.Sprintf(format, args...)})
}

func (k *walker) segment(ctx context.Context, s Segment) error {
	data, err := k.Read(ctx, s)
	if err != nil {
		return fmt.Errorf("reading %s: %w", s.Name(), err)
	}
	at, named := min(firstFrame, len(data)), false
	for f := range frames(data) {
		k.junk, at = k.junk || f.offset > at, f.end()
		if f.offset == firstFrame {
			named = string(f.Payload) == s.Name() && bytes.HasPrefix(data, []byte(magic))
			k.follow(f, f.Number)
		} else if err := k.entry(f, s, &named); err != nil {
			return err
		}
	}
	k.junk = k.junk || len(bytes.TrimRight(data[at:], "\x00")) > 0
	return ctx.Err()
}

// follow checks that a frame continues the chain, given how many entries it says come before it.
func (k *walker) follow(f Frame, before uint64) {
	if before != k.number || k.linked && f.Before != k.link {
		k.unanchored, k.pending = k.unanchored+k.pending, 0
		switch {
		case k.mayBeTorn():
		case before > k.number:
			k.missing(k.number+1, before)
		default:
			k.flaw(true, "what comes after entry %d does not follow from it", k.number)
		}
	}
	k.number, k.link, k.linked, k.junk = f.Number, f.Hash, true, false
}

// mayBeTorn reports whether a crash can explain a break here: a power loss keeps any of the pages of its last write.
func (k *walker) mayBeTorn() bool {
	return k.junk && k.Written == nil && k.Latest.GetEnd() != wire.Anchor_END_CLOSED && k.number >= k.Latest.GetNumber() &&
		k.number >= k.Segments[len(k.Segments)-1].Before
}

func (k *walker) missing(first, last uint64) {
	which := fmt.Sprintf("entries %d to %d are", first, last)
	if first == last {
		which = fmt.Sprintf("entry %d is", first)
	}
	if k.junk {
		k.flaw(true, "%s damaged or edited", which)
	} else {
		k.flaw(false, "%s missing", which)
	}
}

// due is the last entry that is known to have been on disk.
func (k *walker) due() uint64 {
	if k.Written != nil {
		return max(*k.Written, k.Latest.GetNumber())
	}
	return k.Latest.GetNumber()
}

func (k *walker) entry(f Frame, s Segment, named *bool) error {
	if k.Written != nil && k.lastEntry >= k.due() {
		return errEnough
	}
	if !*named {
		*named = true
		k.flaw(true, "%s is damaged at its start, renamed, or of a later format", s.Name())
	}
	k.follow(f, f.Number-1)
	if k.lastEntry == 0 && k.Latest == nil && k.Written == nil {
		// A chain is anchored before its first entry, which has now been seen.
		if anchored, err := k.Anchored(k.Chain); err != nil {
			return err
		} else if !anchored {
			k.flaw(true, "the version store has no anchor of it")
		}
	}
	if k.lastEntry = f.Number; k.From <= f.Start && f.Start <= k.To {
		k.pending++
		if err := k.Entry(f); err != nil {
			return err
		}
	}
	k.past = k.past || f.Start-slowest.Microseconds() > k.To
	return k.checkAnchor(f)
}

func (k *walker) checkAnchor(f Frame) (err error) {
	var anchor *wire.Anchor
	switch last := k.Latest.GetNumber(); {
	case f.Number == last:
		anchor = k.Latest
	case f.Number == last+1 && k.Latest.GetEnd() == wire.Anchor_END_CLOSED:
		k.flaw(true, "it goes on after entry %d, where it was closed", last)
	case f.Number < last && k.Anchor != nil && (k.pending > 0 || k.past):
		anchor, err = k.Anchor(f)
	}
	switch {
	case anchor == nil:
	case !vouches(anchor, f):
		k.flaw(true, "entry %d differs from its anchor, so it or an earlier one was rewritten", f.Number)
		k.unanchored, k.pending = k.unanchored+k.pending, 0
	case k.past:
		k.pending = 0
		return errEnough
	default:
		k.pending = 0
	}
	return err
}

func (k *walker) end() {
	// A segment's name may say that the range begins later, but only an anchor is believed.
	beforeRange := k.Latest.GetNewest() < k.From && (k.Written == nil || k.number >= k.due())
	if k.lastEntry < k.due() && !beforeRange {
		k.missing(min(k.number+1, k.due()), k.due())
	}
}
