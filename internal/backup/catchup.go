package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
)

// A catchUp brings a restored cluster up to date from replicas of the old cluster's stores.
//
// Documents only lose: what was retracted is retracted, and what was superseded is withdrawn,
// unless its new text can be recovered (catchup_newer.go). Permissions become exactly the survivor's if that is
// safe (see beginCopy). Otherwise they only lose too, so that nobody sees what either the restored
// cluster or the survivor hides from them.
//
// A store has several histories if it went back after the backup, or if the backup has been restored
// before. Their revisions can't be compared, so the restrictions of each one are applied.
type catchUp struct {
	*operator.Session
	origin *origin
	// closed is the permission store's gate, if an interrupted run left one.
	closed gate
	// best has, for each history of each store, the survivor with the last log.
	best [2][]*survivor
	// contentDirs are where the old index nodes kept their content.
	contentDirs []string
	// allowUnrecovered says that the operator accepts the loss of the newer versions, memberships and placements that are listed.
	allowUnrecovered bool
	// witnessDirs are where the old nodes kept what the stores had shown them.
	witnessDirs []string
	// moves are those of every history of the version store, which is brought in first.
	moves []move
	// problems says what could not be read or brought in.
	problems []error
}

var errEarlierRun = errors.New("an interrupted catch-up had other replicas of the stores than these: name the same ones")

// CatchUp reads the replicas at or under the paths, and changes none of their files. It can be repeated,
// before or after the release. It fails if part of the old cluster's history is unaccounted for.
func CatchUp(ctx context.Context, s *operator.Session, paths []string, allowUnrecovered bool) error {
	o, err := readOrigin(ctx, s)
	if err != nil {
		return err
	}
	closed, err := readRecord(ctx, s, token.Permissions, keys.RestoringKey)
	if err != nil {
		return err
	}
	if o == nil || gate(closed) == unfinished(o.Backup) {
		return errors.New("this cluster has no finished restore to bring up to date: run picket restore first")
	}
	scratch, remove, err := makeScratch(os.TempDir())
	if err != nil {
		return err
	}
	defer remove()
	c := &catchUp{Session: s, origin: o, closed: gate(closed), allowUnrecovered: allowUnrecovered}
	defer c.close()
	if err := c.open(paths, scratch); err != nil {
		return err
	}
	if err := c.forgetLostProgress(ctx); err != nil {
		return err
	}
	if err := o.update(ctx, s, c.hearWitnesses); err != nil {
		return err
	}
	if c.closed != "" && !slices.ContainsFunc(c.best[token.Permissions], c.isNews) {
		return errEarlierRun
	}
	unread := len(c.problems) > 0
	if err = c.apply(ctx); err == nil {
		err = o.update(ctx, s, func() {
			c.problems = append(c.problems, c.reach(token.Permissions), c.reach(token.Versions))
			o.Unread, o.CatchingUp = unread, false
		})
	}
	if err != nil {
		return fmt.Errorf("the catch-up is unfinished, so run it again: %w", err)
	}
	if problems := errors.Join(c.problems...); problems != nil {
		return fmt.Errorf("all that could be read is applied, but: %w", problems)
	}
	return nil
}

func (c *catchUp) open(paths []string, scratch string) error {
	dirs, contentDirs, witnessDirs, err := findReplicas(paths)
	if err != nil {
		return err
	}
	c.contentDirs, c.witnessDirs = contentDirs, witnessDirs
	for i, dir := range dirs {
		old, err := openSurvivor(dir, filepath.Join(scratch, strconv.Itoa(i)), c.origin.Backup)
		switch {
		case errors.Is(err, errRunning):
			return fmt.Errorf("%s: %w", dir, err)
		case errors.Is(err, errEmpty):
		case err != nil:
			c.problems = append(c.problems, fmt.Errorf("%s could not be used, and may have had later writes: %w", dir, err))
		default:
			c.add(old)
		}
	}
	return nil
}

func (c *catchUp) add(old *survivor) {
	c.origin.shared[old.history()] = max(c.origin.shared[old.history()], old.sharedWith(c.origin.Backup.part(old.of)))
	best := c.best[old.of]
	i := slices.IndexFunc(best, func(other *survivor) bool { return other.history() == old.history() })
	if i < 0 {
		c.best[old.of] = append(best, old)
		return
	}
	if best[i].end.before(old.end) {
		old, best[i] = best[i], old
	}
	best[i].absorb(old)
}

func (c *catchUp) close() {
	for _, old := range slices.Concat(c.best[:]...) {
		old.close()
	}
}

func (c *catchUp) apply(ctx context.Context) error {
	mayChange := c.origin.CatchingUp || slices.ContainsFunc(slices.Concat(c.best[:]...), c.isNews)
	if err := c.origin.update(ctx, c.Session, func() { c.origin.CatchingUp = true }); err != nil {
		return err
	}
	// Documents go first: a later grant may depend on an earlier retraction.
	for _, old := range slices.Concat(c.best[token.Versions], c.best[token.Permissions]) {
		var err error
		switch {
		case old.of == token.Versions:
			err = c.versions(ctx, old)
		case c.isNews(old):
			err = c.permissions(ctx, old)
		default:
			c.sayNoNews(old)
		}
		if err != nil {
			return err
		}
	}
	if mayChange {
		if err := c.repeatLostCopies(ctx); err != nil {
			return err
		}
		for _, old := range c.best[token.Versions] {
			if err := c.wallTheirTakers(ctx, old); err != nil {
				return err
			}
		}
	}
	if err := c.recoverNewer(ctx); err != nil {
		return err
	}
	lacking, err := c.readUnkept(ctx)
	if err != nil {
		return err
	}
	c.sayUnkept(lacking)
	return c.sayUnkeptPermissions(ctx)
}

// forgetLostProgress starts again if this cluster's permission store has gone back since an earlier run.
func (c *catchUp) forgetLostProgress(ctx context.Context) error {
	now, err := c.Fence(ctx, token.Permissions)
	if err != nil {
		return err
	}
	return c.origin.update(ctx, c.Session, func() { c.origin.keepProgressIn(now.History) })
}

func (c *catchUp) isNews(old *survivor) bool {
	if old.of == token.Permissions && c.closed == copying(old) {
		return true
	}
	return old.end.Index > c.origin.has(old.of, old.history()) && c.origin.CaughtUp[old.history()].End.before(old.end)
}

// hasLaterHistory reports whether a permission store that outlasted the survivor's has been caught up with.
func (c *catchUp) hasLaterHistory(old *survivor) bool {
	for history, made := range c.origin.CaughtUp {
		if history != old.history() && made.Into != 0 && made.LastEntry > old.lastEntry.UnixMicro() {
			return true
		}
	}
	return false
}

// wholeList sorts what the operator must repeat, and leaves none of it out.
func wholeList(items []string) string {
	const perLine = 4
	var lines []string
	for line := range slices.Chunk(slices.Sorted(slices.Values(items)), perLine) {
		lines = append(lines, strings.Join(line, ", "))
	}
	return strings.Join(lines, ",\n  ")
}

func (c *catchUp) sayNoNews(old *survivor) {
	c.Say("What survives of the %s has nothing newer than this cluster has.", old.of)
}

func (c *catchUp) noteCaughtUp(ctx context.Context, old *survivor) error {
	made := progress{End: old.end, Committed: old.certain(), LastEntry: max(0, old.lastEntry.UnixMicro())}
	if old.of == token.Permissions {
		now, err := c.Fence(ctx, old.of)
		if err != nil {
			return err
		}
		made.Into = now.History
	}
	lineage, _ := old.state.Lineage().MarshalVT() // numbers always encode
	return c.origin.update(ctx, c.Session, func() { c.origin.CaughtUp[old.history()], c.origin.Lineages[old.history()] = made, lineage })
}

// lostWrites names what an operator must repeat if a store's end is lost.
var lostWrites = [...]string{
	token.Permissions: "revocations and other restrictions",
	token.Versions:    "retractions, expiries and new versions",
}

// reach says and records how far a store's survivors go, and returns an error if acknowledged writes may have come after.
func (c *catchUp) reach(of token.Store) (problems error) {
	lost, backup := lostWrites[of], c.origin.Backup
	if len(c.best[of]) == 0 && c.origin.CaughtUp[backup.part(of).History] == (progress{}) {
		return fmt.Errorf("no replica of the %s was found: repeat the %s made since %s",
			of, lost, backup.Taken.Format(time.RFC3339))
	}
	for _, old := range c.best[of] {
		until := fmt.Sprint("revision ", old.end.Index)
		if !old.lastEntry.IsZero() {
			until += ", of " + old.lastEntry.Format(time.RFC3339)
		}
		read := extent{Of: of, Until: backup.Taken}
		if old.lastEntry.After(backup.Taken) && !old.diverged && old.loss == "" {
			read.Until = old.lastEntry.UTC()
		}
		switch {
		case old.diverged:
			problems = errors.Join(problems, fmt.Errorf("the old %s lost acknowledged writes, and wrote on: repeat the %s made since %s",
				of, lost, backup.Taken.Format(time.RFC3339)))
		case old.outrun || slices.ContainsFunc(c.best[of.Other()], func(other *survivor) bool { return c.wentPast(old, other) }):
			problems = errors.Join(problems, fmt.Errorf(
				"the %s went on past what survives of it: repeat the %s made after %s", of, lost, until))
		case old.loss != "":
			problems = errors.Join(problems, fmt.Errorf("the old %s had lost acknowledged writes (%s): repeat the %s made since %s",
				of, old.loss, lost, backup.Taken.Format(time.RFC3339)))
		case old.history() == backup.part(of).History && old.end.Index < backup.part(of).Revision:
			problems = errors.Join(problems, fmt.Errorf("what survives of the %s is older than the backup: repeat the %s made since %s",
				of, lost, backup.Taken.Format(time.RFC3339)))
		case old.isMajority():
			c.Say("The %s is known to its end: %s.", of, until)
			read.Whole = true
		case old.voters == 0:
			problems = errors.Join(problems, fmt.Errorf(
				"nothing says how many replicas the %s had: unless %d is a majority, repeat any %s made after %s",
				of, old.counted(), lost, until))
		default:
			problems = errors.Join(problems, fmt.Errorf(
				"only %d of the %d replicas of the %s were read: repeat any %s made after %s",
				old.counted(), old.voters, of, lost, until))
		}
		c.origin.noteExtent(old.history(), read)
	}
	return problems
}

// wentPast reports whether the other store has seen more of a survivor's store than any survivor has.
func (c *catchUp) wentPast(old, other *survivor) bool {
	seen := other.Position.HighestStamp
	if seen.GetHistory() == old.history() {
		return seen.GetRevision() > max(old.end.Index, c.origin.has(old.of, old.history()))
	}
	found := slices.ContainsFunc(c.best[old.of], func(s *survivor) bool { return s.history() == seen.GetHistory() })
	return !found && token.SameOrigin(seen.GetHistory(), old.history()) && seen.GetRevision() > old.end.Index
}
