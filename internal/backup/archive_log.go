package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// An archive has three folders, whose objects proto/picket/wire/archive.proto describes:
//
//	log/        numbered entries, one a second, each with both stores' changes up to a closed pair
//	snapshots/  every record as it was after some entry, under that entry's number
//	parts/      the bulk of snapshots and of large entries, written before the object that names them
//
// An entry is written only if its number is free. That one rule elects the gateway that ships, keeps a paused one
// from doing harm, and makes the fence: the last entry names the cluster that owns the archive, and no other adds to it.
const (
	logFolder, snapshotFolder, partFolder = "log", "snapshots", "parts"
	// entriesInFolder keeps a directory quick to list.
	entriesInFolder = 1000
	// entriesAtOnce and partsAtOnce are how many are read side by side.
	entriesAtOnce, partsAtOnce = 32, 4
	// headTimeout bounds a look at the end of the log, so that a connection that has died is given up soon.
	headTimeout = 15 * time.Second
)

// An archiveLog reads and writes an archive's entries and snapshots.
type archiveLog struct{ *archive.Archive }

func objectName(folder string, number uint64) string {
	return fmt.Sprintf("%s/%09d/%03d", folder, number/entriesInFolder, number%entriesInFolder)
}

// numberOf undoes objectName, and ignores whatever follows the number.
func numberOf(name string) (number uint64, ok bool) {
	_, digits, _ := strings.Cut(name, "/")
	var high, low uint64
	_, err := fmt.Sscanf(digits, "%9d/%3d", &high, &low)
	return high*entriesInFolder + low, err == nil
}

func pairOf(points []*wire.Point) (pair token.Pair) {
	for of := range min(len(points), len(pair)) {
		pair[of] = token.PointOf(points[of])
	}
	return pair
}

func pointsOf(pair token.Pair) []*wire.Point { return []*wire.Point{pair[0].Wire(), pair[1].Wire()} }

func changesOf(part *wire.ArchivePart, of token.Store) *[]*wire.Change {
	return [...]*[]*wire.Change{token.Permissions: &part.Permissions, token.Versions: &part.Versions}[of]
}

// numbers lists a folder's entries or snapshots from a number on.
func (l archiveLog) numbers(ctx context.Context, folder string, from uint64) ([]uint64, error) {
	names, err := l.List(ctx, folder, nameBefore(folder, from))
	return numbersIn(folder, names), err
}

// nameBefore sorts just before a number's name.
func nameBefore(folder string, number uint64) string {
	if number == 0 {
		return ""
	}
	return objectName(folder, number-1) + "z"
}

func numbersIn(folder string, names []string) (numbers []uint64) {
	for _, name := range names {
		if number, ok := numberOf(name); ok && name == objectName(folder, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// lastNumber returns the log's highest, or 0 if it has none from a number on. page lists the first archive.PageNames
// names after one. It leaps ahead and then halves, so that a day's entries take a dozen calls, and a year's thirty.
func lastNumber(from uint64, page func(after string) ([]string, error)) (last uint64, _ error) {
	// No entry has the number beyond, or a higher one.
	beyond := uint64(math.MaxUint64)
	for leap := uint64(archive.PageNames); ; leap *= 2 {
		names, err := page(nameBefore(logFolder, from))
		numbers := numbersIn(logFolder, names)
		for len(numbers) == 0 && len(names) == archive.PageNames && err == nil { // something else has put objects there
			names, err = page(names[len(names)-1])
			numbers = numbersIn(logFolder, names)
		}
		if err != nil {
			return 0, err
		}
		if len(numbers) == 0 {
			beyond = from
		} else if last = slices.Max(numbers); len(names) < archive.PageNames {
			return last, nil
		}
		if last == 0 || last+1 >= beyond {
			return last, nil
		}
		from = last + min(leap, (beyond-last)/2)
	}
}

func (l archiveLog) read(ctx context.Context, folder string, number uint64) (*wire.ArchiveEntry, error) {
	e := &wire.ArchiveEntry{}
	data, err := l.Get(ctx, objectName(folder, number))
	err = cmp.Or(err, e.UnmarshalVT(data))
	e.Parts = slices.DeleteFunc(e.Parts, func(name string) bool { return name == laterRelease })
	return e, err
}

func (l archiveLog) write(ctx context.Context, folder string, e *wire.ArchiveEntry) error {
	if e.Format > unfinalizedFormat {
		e = proto.CloneOf(e)
		e.Parts = slices.Insert(e.Parts, 0, laterRelease)
	}
	data, err := e.MarshalVT()
	if err != nil {
		return err
	}
	return l.Put(ctx, objectName(folder, e.Number), data)
}

var errNoEntries = errors.New("the archive has no log")

// head returns the last entry. known is an earlier answer, or nil.
func (l archiveLog) head(ctx context.Context, known *wire.ArchiveEntry) (*wire.ArchiveEntry, error) {
	from := known.GetNumber()
	if known == nil {
		snapshots, err := l.numbers(ctx, snapshotFolder, 0)
		if err != nil {
			return nil, err
		}
		from = slices.Max(append(snapshots, 0))
	} else {
		brief, cancel := context.WithTimeout(ctx, headTimeout)
		defer cancel()
		ctx = brief
	}
	last, err := lastNumber(from, func(after string) ([]string, error) { return l.Page(ctx, logFolder, after) })
	switch {
	case err != nil:
		return nil, err
	case last == 0 && from == 0:
		return nil, errNoEntries
	case last == 0:
		return nil, lostEndError{fmt.Errorf("%s/%s: %w, and so is every later entry", l.URL, objectName(logFolder, from), archive.ErrMissing), from}
	case last == known.GetNumber():
		return known, nil
	}
	head, err := l.read(ctx, logFolder, last)
	if errors.Is(err, fs.ErrPermission) {
		if _, err := archive.Open(ctx, l.Access); err != nil { // then the credentials have ended, which says nothing of that entry
			return nil, err
		}
	}
	if errors.Is(err, archive.ErrDamaged) || errors.Is(err, fs.ErrPermission) {
		return nil, unreadableHeadError{err, last}
	}
	return head, err
}

// An unreadableHeadError says that the archive answers, but that its last entry is damaged or forbidden.
type unreadableHeadError struct {
	error
	number uint64
}

// end is head for a restore and its fence, which a damaged last entry must not prevent. It gives only the number of
// such a one, so a walk that goes so far meets a gap, and a claim that follows it starts the log anew.
func (l archiveLog) end(ctx context.Context, known *wire.ArchiveEntry) (*wire.ArchiveEntry, error) {
	head, err := l.head(ctx, known)
	if damaged, ok := errors.AsType[unreadableHeadError](err); ok && errors.Is(damaged.error, archive.ErrDamaged) {
		return &wire.ArchiveEntry{Number: damaged.number}, nil
	}
	return head, err
}

// A lostEndError says that the log lacks an entry that it had, and all later ones.
type lostEndError struct {
	error
	number uint64
}

func (e lostEndError) Unwrap() error { return e.error }

// endToRestore is end, but takes a log that ends before its newest snapshot to have lost entries after that one too.
// So every snapshot can be loaded, and a walk from any meets a gap.
func (l archiveLog) endToRestore(ctx context.Context) (*wire.ArchiveEntry, error) {
	head, err := l.end(ctx, nil)
	if lost, ok := errors.AsType[lostEndError](err); ok {
		return &wire.ArchiveEntry{Number: lost.number + 1}, nil
	}
	return head, err
}

// isFinalFor reports whether a cluster that has restored through the head lacks no write. Another that has claimed the
// archive may have taken some since.
func isFinalFor(cluster uint64, head *wire.ArchiveEntry) bool {
	return head.Final && (head.Kind != wire.ArchiveEntry_KIND_CLAIM || token.SameOrigin(head.Cluster, cluster))
}

// claimAfter returns the entry by which a cluster takes the archive.
func claimAfter(head *wire.ArchiveEntry, cluster uint64) *wire.ArchiveEntry {
	return &wire.ArchiveEntry{
		Kind: wire.ArchiveEntry_KIND_CLAIM, Number: head.Number + 1, Start: head.Start, Cluster: cluster,
		After: head.Pair, Pair: head.Pair, LastChanges: head.LastChanges, Owed: head.Owed, OwedParts: head.OwedParts,
		CompleteUntil: head.CompleteUntil, Written: time.Now().UnixMicro(), Final: isFinalFor(cluster, head), Periods: head.Periods,
	}
}

// inOrder reads n things, some at once, and gives them to take in order until one can't be read.
func inOrder[T any](n, atOnce int, read func(i int) (T, error), take func(T) error) error {
	for first := 0; first < n; first += atOnce {
		count := min(atOnce, n-first)
		values, errs := make([]T, count), make([]error, count)
		var readers sync.WaitGroup
		for i := range count {
			readers.Go(func() { values[i], errs[i] = read(first + i) })
		}
		readers.Wait()
		for i, value := range values {
			if errs[i] != nil {
				return errs[i]
			}
			if err := take(value); err != nil {
				return err
			}
		}
	}
	return nil
}

// A logPlace is an entry of the log, by what the next one must follow.
type logPlace struct {
	Number uint64     `json:"number"`
	Pair   token.Pair `json:"pair"`
	// CompleteUntil is the entry's.
	CompleteUntil int64 `json:"complete_until"`
}

func placeOf(e *wire.ArchiveEntry) logPlace {
	return logPlace{Number: e.Number, Pair: pairOf(e.Pair), CompleteUntil: e.CompleteUntil}
}

// A gapError says that the log can't be followed past a time.
type gapError struct {
	cause      error
	soundUntil int64
}

func (e gapError) Unwrap() error { return e.cause }

func (e gapError) Error() string {
	return fmt.Sprintf("the archive can't be followed past %s: %v", trail.FormatTime(e.soundUntil), e.cause)
}

var errBreak = errors.New("its log starts anew there, since a store lost writes or outlived its history, or another cluster took over")

// walk gives take the entries after a place, through a number. It checks that each follows from the one before.
func (l archiveLog) walk(ctx context.Context, from logPlace, through uint64, take func(*wire.ArchiveEntry) error) error {
	if through < from.Number {
		return fmt.Errorf("%s has lost its entries after %s", l.URL, objectName(logFolder, through))
	}
	at := from
	err := inOrder(int(through-from.Number), entriesAtOnce, func(i int) (*wire.ArchiveEntry, error) {
		return l.read(ctx, logFolder, from.Number+1+uint64(i))
	}, func(e *wire.ArchiveEntry) error {
		if e.Kind == wire.ArchiveEntry_KIND_START || pairOf(e.After) != at.Pair {
			return errBreak
		}
		err := take(e)
		if err == nil {
			at = placeOf(e)
		}
		return err
	})
	if errors.Is(err, errBreak) || isLost(err) {
		return gapError{err, at.CompleteUntil}
	}
	return err
}

func isLost(err error) bool {
	return errors.Is(err, archive.ErrMissing) || errors.Is(err, archive.ErrDamaged)
}

// eachPart gives take the parts of an entry or a snapshot, in order.
func (l archiveLog) eachPart(ctx context.Context, e *wire.ArchiveEntry, take func(*wire.ArchivePart) error) error {
	err := inOrder(len(e.Parts), partsAtOnce, func(i int) (*wire.ArchivePart, error) {
		part := &wire.ArchivePart{}
		data, err := l.Get(ctx, e.Parts[i])
		return part, cmp.Or(err, part.UnmarshalVT(data))
	}, take)
	if err != nil || e.Rest == nil {
		return err
	}
	return take(e.Rest)
}

func (l archiveLog) checkParts(ctx context.Context, e *wire.ArchiveEntry) error {
	return l.eachPart(ctx, e, func(*wire.ArchivePart) error { return nil })
}

// discardParts deletes the parts of an entry or a snapshot that will never be written. The retention deletes any that it can't.
func (l archiveLog) discardParts(ctx context.Context, e *wire.ArchiveEntry) {
	ctx, cancel := context.WithTimeout(ctx, headTimeout+time.Duration(len(e.Parts))*time.Second)
	defer cancel()
	for _, name := range e.Parts {
		if l.Delete(ctx, name) != nil {
			return
		}
	}
}

// snapshots returns those that can be read, oldest first, and an error for each that is damaged.
func (l archiveLog) snapshots(ctx context.Context) (sound []*wire.ArchiveEntry, damage, err error) {
	numbers, err := l.numbers(ctx, snapshotFolder, 0)
	for _, number := range numbers {
		switch e, err := l.read(ctx, snapshotFolder, number); {
		case errors.Is(err, archive.ErrMissing) && l.isPruned(ctx, number):
			return l.snapshots(ctx)
		case isLost(err):
			damage = errors.Join(damage, err)
		case err != nil:
			return nil, nil, err
		default:
			sound = append(sound, e)
		}
	}
	return sound, damage, err
}

// dropBefore deletes all that only a restore from before a snapshot needs. Snapshots go first, so none outlives its log.
// The snapshot's own entry goes too, so there must be a later one.
func (l archiveLog) dropBefore(ctx context.Context, snapshot uint64) error {
	for _, folder := range []string{snapshotFolder, logFolder, partFolder} {
		for after, hasMore := "", true; hasMore; {
			names, err := l.Page(ctx, folder, after)
			if err != nil {
				return err
			}
			hasMore = len(names) == archive.PageNames
			group, deleting := errgroup.WithContext(ctx)
			group.SetLimit(partsAtOnce)
			for _, name := range names {
				after = name
				if number, ok := numberOf(name); ok && number > snapshot {
					hasMore = false
				} else if ok && name != objectName(snapshotFolder, snapshot) {
					group.Go(func() error { return l.Delete(deleting, name) })
				}
			}
			if err := group.Wait(); err != nil {
				return err
			}
		}
	}
	return nil
}
