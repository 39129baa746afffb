// Package age tells whether a source's files are stale, as promise 9 defines it.
//
// A file is stale if it is dated before one that its source has loaded, or has the content of one that was
// replaced within 30 days, or its beginning. Any other is the source's word, and so is one with a later --as-of.
// The package does no I/O: the caller keeps each source's History in a store.
package age

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// Memory is how long the content of a replaced file is remembered.
	Memory = 30 * 24 * time.Hour
	// mostReplaced bounds a History at about 600 KiB. It allows a changed file every three minutes.
	mostReplaced = 20_000
	// mostAwaited adds about 190 KiB to that.
	mostAwaited = 10_000
	// wrongClock is how far ahead a recorded date must be to come from a machine whose clock was wrong.
	wrongClock = time.Hour
)

// A Digest stands for a file's content, whatever its order or spelling. It has 16 characters at most.
type Digest string

// DigestOf returns a digest of some values, as they are printed.
func DigestOf(parts ...any) Digest {
	return Digest(fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(parts...))))
}

// A File is one file or folder of a load.
type File struct {
	// Name is only for messages.
	Name     string
	Modified time.Time
	Digest   Digest
	// Prefixes has a digest of the first row, one of the first two, and so on. Only a file of permissions has them.
	Prefixes []uint32
	// EndsMidRow says that the last row may be only part of one.
	EndsMidRow bool
	// Damaged says that Digest leaves out rows that can't be read.
	Damaged bool
}

// A Load is what one command brings from a source.
type Load struct {
	Files []File
	// Digest is that of all the files together, so that joining or splitting them disguises nothing.
	Digest Digest
	// AsOf is the date that the operator gave, or zero. It stands in for the files' own.
	AsOf time.Time
	// Whole says that the files are all that the source has, and not an addition.
	Whole bool
	// LacksEnd says that the last row of a file of the last whole load is missing.
	LacksEnd bool
	// Complete is the operator's word that no file is cut short.
	Complete bool
}

// DateOf counts a date in the future as now, so that it doesn't make every later file stale.
func (l Load) DateOf(file File, now time.Time) time.Time {
	switch {
	case !l.AsOf.IsZero():
		return l.AsOf
	case file.Modified.After(now):
		return now
	}
	return file.Modified
}

func (l Load) digests() []Digest {
	digests := []Digest{l.Digest}
	for _, file := range l.Files {
		digests = append(digests, file.Digest)
	}
	slices.Sort(digests)
	return slices.Compact(digests)
}

// damaged is what a load with bad rows is remembered by. A sound file that has just its good rows is another file.
func (d Digest) damaged() Digest { return DigestOf("damaged ", d) }

// asRemembered gives a load's damaged files the digests that they are remembered by, unless their good rows are current.
func (h History) asRemembered(load Load) Load {
	load.Files = slices.Clone(load.Files)
	anyDamaged := false
	for i, file := range load.Files {
		if file.Damaged && !slices.Contains(h.Current, file.Digest) {
			load.Files[i].Digest, anyDamaged = file.Digest.damaged(), true
		}
	}
	if anyDamaged {
		load.Digest = load.Digest.damaged()
	}
	return load
}

// Without returns the load less its stale files. It is empty if they are stale together.
func (l Load) Without(stale []Stale) Load {
	if len(stale) == 0 {
		return l
	}
	l.Files = slices.DeleteFunc(slices.Clone(l.Files), func(file File) bool {
		return slices.ContainsFunc(stale, func(s Stale) bool { return s.File == file.Name || s.File == "" })
	})
	if len(l.Files) > 0 {
		l.Digest = l.Files[0].Digest // all of them together must not pass for current
	}
	return l
}

// A History is what a source has loaded. The zero History is a new source's. Its JSON is a stored format.
type History struct {
	// Newest is the latest date of any file.
	Newest time.Time `json:"newest"`
	// Since is when a folder was first imported, as far as is known.
	Since time.Time `json:"since,omitzero"`
	// ReturnsSince is when imports of a folder began to record that a retracted file has come back. Release 0.3.0 drops it.
	ReturnsSince time.Time `json:"returns_since,omitzero"`
	// Current has the digests of the last load, and Whole those of the last whole one.
	Current []Digest `json:"current,omitempty"`
	Whole   []Digest `json:"whole,omitempty"`
	// Replaced says when each earlier digest was replaced, in seconds since 1970.
	Replaced map[Digest]int64 `json:"replaced,omitempty"`
	// Forgotten is the latest time that was dropped from Replaced for lack of room.
	Forgotten int64 `json:"forgotten,omitempty"`
	// Outlines is for the current files, and for the latest that were replaced.
	Outlines map[Digest]Outline `json:"outlines,omitempty"`
	// OutlinesForgotten is when the latest file was replaced whose outline was dropped for lack of room.
	OutlinesForgotten int64 `json:"outlines_forgotten,omitempty"`
	// Awaited has, in order, the files of a folder that were current when its cluster was lost, and whose text is lost too.
	Awaited []Digest `json:"awaited,omitempty"`
	// Partial is the latest partial load, unless it is dated before Newest, until a full load is of its date or later.
	Partial Partial `json:"partial,omitzero"`
}

// A Partial is a load of which only what closes access was applied, as when it is stale for its content alone. It may
// well have been the source's latest word, so no file of an earlier date may open that again.
type Partial struct {
	Date  time.Time `json:"date"`
	Files []Digest  `json:"files"`
}

// A Stale is one finding against a load.
type Stale struct {
	// File is the file's name, or empty for all of the load's together.
	File string
	// Amended says that the file was part of the last whole load, and that only additions have followed.
	Amended bool
	// Cut says that the file is only the beginning of a replaced one. So is an honest one whose last people have left.
	Cut bool
	// Outdated says that the file is only dated before a Partial.
	Outdated bool
	// Replaced says that the file has the content of a replaced one, and that its date is no sign against it.
	Replaced bool
	Why      string
}

// Judge returns the load's stale files.
func (h History) Judge(load Load, now time.Time) []Stale {
	stale := h.judgeByFullLoads(load, now)
	if h.Partial.Date.Sub(now) > wrongClock {
		return stale
	}
	for _, file := range load.Files {
		date := load.DateOf(file, now)
		// Of two files with one date, as with --as-of DAY, the one that was loaded first is the earlier.
		isEarlier := date.Before(h.Partial.Date) || date.Equal(h.Partial.Date) && h.IsCurrent(file)
		if !isEarlier || slices.Contains(h.Partial.Files, file.Digest) {
			continue
		}
		if !slices.ContainsFunc(stale, func(s Stale) bool { return s.File == file.Name }) {
			why := fmt.Sprintf("it is dated %s, and one of %s has closed access since", Show(date), Show(h.Partial.Date))
			stale = append(stale, Stale{File: file.Name, Outdated: true, Why: why})
		}
	}
	return stale
}

// judgeByFullLoads never finds the files of the last load stale, however old they are.
func (h History) judgeByFullLoads(load Load, now time.Time) (stale []Stale) {
	if h.Vouches(load, now) {
		return nil
	}
	for _, file := range load.Files {
		if h.IsCurrent(file) || h.awaits(file) {
			continue
		}
		why := h.whyReplaced(file.Digest, now)
		if why == "" && file.Damaged {
			why = h.whyReplaced(file.Digest.damaged(), now)
		}
		date := load.DateOf(file, now)
		if date.Before(h.Newest) {
			why = fmt.Sprintf("it is dated %s, and its source has loaded one of %s", Show(date), Show(h.Newest))
		}
		if why != "" {
			stale = append(stale, Stale{File: file.Name, Amended: slices.Contains(h.Whole, file.Digest), Why: why,
				Replaced: date.After(h.Newest) && !date.Before(h.Partial.Date)})
		} else if why := h.whyCut(file, load, now); why != "" {
			stale = append(stale, Stale{File: file.Name, Cut: true, Why: why})
		}
	}
	if why := h.whyReplaced(load.Digest, now); why != "" && len(load.Files) > 1 {
		stale = append(stale, Stale{Amended: slices.Contains(h.Whole, load.Digest), Replaced: true, Why: why})
	}
	return stale
}

// Vouches reports whether a load is the last one again, or newer by the operator's word.
func (h History) Vouches(load Load, now time.Time) bool {
	return slices.Contains(h.Current, load.Digest) || h.isOverruledBy(load, now)
}

// IsCurrent reports whether a file was part of the last load.
func (h History) IsCurrent(file File) bool {
	return slices.Contains(h.Current, file.Digest) || file.Damaged && slices.Contains(h.Current, file.Digest.damaged())
}

// isOverruledBy reports whether the operator has said that the load is newer than any other.
func (h History) isOverruledBy(load Load, now time.Time) bool {
	return load.AsOf.After(h.Newest) || !load.AsOf.IsZero() && h.Newest.Sub(now) > wrongClock
}

func (h History) whyReplaced(digest Digest, now time.Time) string {
	if replaced := h.Replaced[digest]; isRemembered(replaced, now) {
		return "the same content was loaded before, and replaced at " + Show(time.Unix(replaced, 0))
	}
	if isRemembered(h.Forgotten, now) {
		return "its source has loaded too many files in 30 days to tell it from a replaced one"
	}
	return ""
}

// ReplacedAt returns when some content was replaced or, if that isn't remembered, the date before which any file is stale.
func (h History) ReplacedAt(digest Digest) time.Time {
	if replaced, known := h.Replaced[digest]; known {
		return time.Unix(replaced, 0)
	}
	return h.Newest
}

func isRemembered(replaced int64, now time.Time) bool {
	return now.Sub(time.Unix(replaced, 0)) <= Memory
}

// After returns the history once a load that isn't stale has begun.
func (h History) After(load Load, now time.Time) History {
	load = h.asRemembered(load)
	next := History{Newest: h.Newest, Current: load.digests(), Whole: h.Whole, Outlines: load.outlines()}
	if h.isOverruledBy(load, now) {
		next.Newest = load.AsOf
	}
	for _, file := range load.Files {
		if date := load.DateOf(file, now); date.After(next.Newest) {
			next.Newest = date
		}
	}
	if load.Whole {
		next.Whole = next.Current
	}
	next.remember(now, h)
	return next
}

// AfterPartial returns the history once a partial load has begun to close access, and reports whether that has changed it.
func (h History) AfterPartial(load Load, now time.Time) (next History, changed bool) {
	for _, file := range load.Files {
		if date := load.DateOf(file, now); !date.Before(h.Newest) && date.After(h.Partial.Date) {
			h.Partial, changed = Partial{Date: date, Files: load.digests()}, true
		}
	}
	return h, changed
}

// AfterChanges is After for a folder, which may have too many files to remember each. It takes the dates of those that
// are loaded already, so that an interrupted run makes none stale. If too many are replaced, dates alone must do,
// and it reports that.
func (h History) AfterChanges(loaded []File, replaced []Digest, now time.Time) (next History, forgot bool) {
	next = History{Newest: h.After(Load{Files: loaded}, now).Newest, Since: cmp.Or(h.Began(), now.UTC().Truncate(time.Second))}
	next.ReturnsSince = cmp.Or(h.ReturnsSince, now.UTC().Truncate(time.Microsecond)) // as a cut's date is
	next.remember(now, h, History{Current: replaced})
	forgot, next.Forgotten = next.Forgotten != 0, 0
	return next, forgot
}

// Began returns the time of a folder's earliest known import, or zero. Releases before 0.2.0 dated only replacements.
func (h History) Began() time.Time {
	if !h.Since.IsZero() || len(h.Replaced) == 0 {
		return h.Since
	}
	return time.Unix(slices.Min(slices.Collect(maps.Values(h.Replaced))), 0).UTC()
}

// Awaiting returns the history with just these files awaited, or as many as fit.
func (h History) Awaiting(files []Digest) History {
	h.Awaited = slices.Sorted(slices.Values(files))[:min(len(files), mostAwaited)]
	return h
}

// StillAwaited returns those of an import's files that are awaited. One that it lacks is no longer the source's word.
func (h History) StillAwaited(files []File) (digests []Digest) {
	for _, file := range files {
		if h.awaits(file) {
			digests = append(digests, file.Digest)
		}
	}
	return digests
}

func (h History) awaits(file File) bool {
	_, found := slices.BinarySearch(h.Awaited, file.Digest)
	return found
}

// Merge joins two histories of a source that have parted, as after a restore. The newer one's last load is current.
func Merge(a, b History, now time.Time) History {
	if b.Newest.After(a.Newest) {
		a, b = b, a
	}
	merged := History{Newest: a.Newest, Since: cmp.Or(a.Since, b.Since), ReturnsSince: a.ReturnsSince, Current: a.Current, Whole: a.Whole}
	merged.remember(now, a, b)
	return merged
}

// remember fills Replaced with all that the earlier histories have, unless it is still current, and keeps their Partial.
func (h *History) remember(now time.Time, earlier ...History) {
	h.Replaced = map[Digest]int64{}
	for _, e := range earlier {
		h.Forgotten = max(h.Forgotten, e.Forgotten)
		if e.Partial.Date.After(h.Newest) && e.Partial.Date.After(h.Partial.Date) {
			h.Partial = e.Partial
		}
		for digest, replaced := range e.Replaced {
			h.Replaced[digest] = max(h.Replaced[digest], replaced)
		}
		for _, digest := range slices.Concat(e.Current, e.Whole) {
			h.Replaced[digest] = now.Unix()
		}
	}
	maps.DeleteFunc(h.Replaced, func(digest Digest, replaced int64) bool {
		return !isRemembered(replaced, now) || slices.Contains(h.Current, digest)
	})
	if excess := len(h.Replaced) - mostReplaced; excess > 0 {
		h.Forgotten = max(h.Forgotten, slices.Sorted(maps.Values(h.Replaced))[excess-1])
		maps.DeleteFunc(h.Replaced, func(_ Digest, replaced int64) bool { return replaced <= h.Forgotten })
	}
	h.keepOutlines(now, earlier)
}

// Show writes a date for a message.
func Show(t time.Time) string { return t.Local().Format("2006-01-02T15:04:05.999Z07:00") }

// An Error ends a load that has stale files.
type Error struct {
	Stale []Stale
	// Outcome says what became of the load, in whole sentences.
	Outcome string
}

func (e *Error) Error() string {
	var text strings.Builder
	for _, stale := range e.Stale {
		if stale.File == "" {
			fmt.Fprintf(&text, "the files, taken together, are stale: %s\n", stale.Why)
		} else {
			fmt.Fprintf(&text, "%s is stale: %s\n", stale.File, stale.Why)
		}
	}
	return text.String() + e.Outcome + " If this is what the source says today, pass a later --as-of, such as --as-of now"
}

// ParseAsOf reads the value of --as-of. A time without a zone is local, and a day means its start.
func ParseAsOf(text string, now time.Time) (time.Time, error) {
	if text == "now" {
		return now, nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		date, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), now.Location())
		switch {
		case err != nil || date.Unix() <= 0:
		case date.After(now):
			return time.Time{}, fmt.Errorf("%s is in the future: it is now %s", text, Show(now))
		default:
			return date, nil
		}
	}
	return time.Time{}, errors.New(`write "now", a day such as 2026-03-01, or a time such as 2026-03-01T02:00:00Z`)
}
