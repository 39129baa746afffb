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

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
)

// A catchUp brings a restored cluster up to date from replicas of the old cluster's stores.
//
// If the survivors have all that the old cluster acknowledged, and nobody has written to this one, they are replayed
// exactly. Otherwise only their restrictions are listed (restrictions.go).
//
// A store has several histories if it went back after the backup, or if the backup has been restored
// before. Their revisions can't be compared, so the restrictions of each one are listed.
type catchUp struct {
	*operator.Session
	origin *origin
	// best has, for each history of each store, the survivor with the last log.
	best [2][]*survivor
	// contentDirs are where the old index nodes kept their content.
	contentDirs []string
	// allowUnrecovered says that the operator accepts the loss of the newer versions, memberships and placements that are listed.
	allowUnrecovered bool
	// witnessDirs are where the old nodes kept what the stores had shown them.
	witnessDirs []string
	// ownCopies are made from this cluster's content, for the held versions that no old index node's disk may have.
	ownCopies *overlay
	// recovered names the documents whose later text a replay has found.
	recovered []string
	// missingKept names the kept versions whose text is on none of the disks.
	missingKept []string
	// problems says what could not be read or brought in.
	problems []error
}

const catchingUp = "a catch-up is unfinished"

var (
	errNotRestored = errors.New("this cluster has no finished restore to bring up to date: run picket restore first")
	errEarlierRun  = errors.New("an interrupted catch-up had other replicas of the stores than these: name the same ones")
)

// CatchUp reads the replicas at or under the paths, and changes none of their files. It can be repeated,
// before or after the release. It fails if part of the old cluster's history is unaccounted for.
func CatchUp(ctx context.Context, s *operator.Session, paths []string, allowUnrecovered bool) error {
	o, err := readOrigin(ctx, s)
	if err != nil {
		return err
	}
	hold, err := readHold(ctx, s)
	if err != nil {
		return err
	}
	if o == nil || gate(hold) == unfinished(o.Backup) {
		return errNotRestored
	}
	scratch, remove, err := makeScratch(os.TempDir())
	if err != nil {
		return err
	}
	defer remove()
	c := &catchUp{Session: s, origin: o, allowUnrecovered: allowUnrecovered}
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
	unread := len(c.problems) > 0
	if len(c.contentDirs) > 0 && len(c.best[token.Versions]) == 0 {
		c.problems = append(c.problems, errors.New("an index node's disk can't be read by itself: name the stores' too"))
	}
	if err = c.apply(ctx); err == nil {
		err = o.update(ctx, s, func() {
			c.problems = append(c.problems, c.reach(token.Permissions), c.reach(token.Versions))
			o.Unread, o.CatchingUp = unread, false
		})
	}
	if err != nil {
		return fmt.Errorf("the catch-up is unfinished, so run it again: %w", err)
	}
	c.problems = append(c.problems, holdIfAdminKeyEnded(ctx, s, o.Backup))
	if problems := errors.Join(c.problems...); problems != nil {
		return fmt.Errorf("all that could be read is applied or listed, but: %w", problems)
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

func (c *catchUp) apply(ctx context.Context) (err error) {
	o, whole := c.origin, c.wholeSurvivors()
	whyNot := "these disks may lack some of the old cluster's writes"
	if o.Replaying && slices.Contains(whole[:], nil) {
		return errEarlierRun
	}
	for _, old := range slices.Concat(c.best[:]...) {
		if err := admitFormat(ctx, c.Session, formatUnder(old.Position.ProtocolInForce())); err != nil {
			return err
		}
	}
	if err := c.begin(ctx); err != nil {
		return err
	}
	if err := c.makeOwnCopies(ctx); err != nil {
		return err
	}
	if !slices.Contains(whole[:], nil) {
		whyNot, err = o.replayIfUntouched(ctx, c.Session, catchingUp, func(p *replay) error { return c.replayExactly(ctx, p, whole) })
		if err != nil {
			return err
		}
	}
	others := slices.Concat(c.best[:]...)
	if whyNot == "" {
		c.Say("This cluster is now as the old one last was.")
		if len(c.recovered) > 0 {
			c.Say("Recovered %d documents that are newer than the backup: %s.", len(c.recovered), refusal.List(c.recovered))
		}
		others = slices.DeleteFunc(others, func(old *survivor) bool { return old == whole[old.of] })
	} else {
		c.Say("Of the later writes this cluster can be given only the restrictions, since %s.", whyNot)
	}
	if err := c.list(ctx, others); err != nil {
		return err
	}
	if len(c.missingKept) > 0 {
		c.problems = append(c.problems, fmt.Errorf("kept text is missing, so keep the old index nodes' disks, "+
			"and name them together with the stores': %s", wholeList(c.missingKept)))
	}
	lacking, err := readLacking(ctx, c.Session)
	c.noteUnrecovered(lackingAdvice, lacking)
	return err
}

// begin records what the survivors show whether or not they are replayed: how far the old cluster ran, and which time has passed.
func (c *catchUp) begin(ctx context.Context) error {
	var floor int64
	err := c.origin.update(ctx, c.Session, func() {
		c.origin.CatchingUp = true
		for _, old := range slices.Concat(c.best[:]...) {
			if floor = max(floor, old.Position.TimeFloor); c.origin.Extents[old.history()].Whole {
				c.origin.noteWentOn(token.Point{History: old.history(), Revision: old.certain()})
			}
		}
	})
	if err == nil && floor > 0 {
		_, err = write(ctx, c.Session, token.Permissions, operator.Write{PastTime: floor})
	}
	return err
}

// wholeSurvivors returns, for each store, the survivor that continues the backup and has every acknowledged write, or nil.
func (c *catchUp) wholeSurvivors() (whole [2]*survivor) {
	for _, old := range slices.Concat(c.best[:]...) {
		wentPast := slices.ContainsFunc(c.best[old.of.Other()], func(other *survivor) bool { return c.wentPast(old, other) })
		continues := old.history() == c.origin.Backup.part(old.of).History && old.end.Index >= c.origin.has(old.of, old.history())
		if continues && old.isMajority() && old.loss == "" && !wentPast {
			whole[old.of] = old
		}
	}
	return whole
}

// list works out the survivors' restrictions. If clients have written to this cluster the operator looks at them first,
// unless it serves, and so can't wait.
func (c *catchUp) list(ctx context.Context, survivors []*survivor) error {
	o := c.origin
	l, err := newLister(ctx, c.Session, o)
	if err != nil {
		return err
	}
	l.lacksPermissions = c.wholeSurvivors()[token.Permissions] == nil
	slices.SortStableFunc(survivors, func(a, b *survivor) int { return a.lastEntry.Compare(b.lastEntry) })
	var all []*news
	for _, old := range survivors {
		n := l.newNews(old.of, o.has(old.of, old.history()))
		if o.Unapplied != "" { // its file may be lost
			n.since = o.hasFromBackup(old.of, old.history())
		}
		n.history, n.isOutlasted, n.findContent = old.history(), c.hasLaterHistory(old), c.findContent
		if err := n.addAllOf(ctx, c.Session, old); err != nil {
			return err
		}
		if all = append(all, n); !c.isNews(old) && (o.Unapplied == "" || old.end.Index <= n.since) {
			c.Say("What survives of the %s has nothing newer than this cluster has.", old.of)
		} else if err := l.take(ctx, n); err != nil {
			return err
		}
	}
	c.noteUnrecovered("these later writes would open access, and are left out", l.leftOut)
	isUntouched := !l.edits[token.Permissions].byClients && !l.edits[token.Versions].byClients
	hold, err := readHold(ctx, c.Session)
	if err != nil {
		return err
	}
	if err := l.settle(ctx, c.Session, isUntouched || hold == ""); waitsForOperator(err) {
		c.problems = append(c.problems, err)
	} else if err != nil {
		return err
	}
	for _, n := range all { // also without news, since the operator may have found an index node's disk
		missing, err := l.copyHeld(ctx, c.Session, n)
		if c.missingKept = append(c.missingKept, missing...); err != nil {
			return err
		}
	}
	return c.noteListed(ctx, survivors)
}

func (c *catchUp) noteListed(ctx context.Context, survivors []*survivor) error {
	now, err := c.Fence(ctx, token.Permissions)
	if err != nil {
		return err
	}
	return c.origin.update(ctx, c.Session, func() {
		for _, old := range survivors {
			if c.isNews(old) {
				c.origin.noteCaughtUp(old, now.History)
			}
		}
	})
}

// noteUnrecovered names acknowledged writes that this cluster lacks, and that open nothing by being lost.
func (c *catchUp) noteUnrecovered(what string, items []string) {
	switch {
	case len(items) == 0:
	case c.allowUnrecovered:
		c.Say("Note that %s: %s.", what, wholeList(items))
	default:
		c.problems = append(c.problems, fmt.Errorf("%s: %s; to go on without them, pass --allow-unrecovered", what, wholeList(items)))
	}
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
			of, lost, backup.date())
	}
	for _, old := range c.best[of] {
		until, known := fmt.Sprint("revision ", old.end.Index), old.knownUntil()
		if !known.IsZero() {
			until += ", of " + known.Format(time.RFC3339)
		}
		read := extent{Of: of, Until: backup.Taken, End: old.end.Index}
		if known.After(backup.Taken) && !old.diverged && old.loss == "" {
			read.Until = known
		}
		switch {
		case old.diverged:
			problems = errors.Join(problems, fmt.Errorf("the old %s lost acknowledged writes, and wrote on: repeat the %s made since %s",
				of, lost, backup.date()))
		case old.outrun || slices.ContainsFunc(c.best[of.Other()], func(other *survivor) bool { return c.wentPast(old, other) }):
			problems = errors.Join(problems, fmt.Errorf(
				"the %s went on past what survives of it: repeat the %s made after %s", of, lost, until))
		case old.loss != "":
			problems = errors.Join(problems, fmt.Errorf("the old %s had lost acknowledged writes (%s): repeat the %s made since %s",
				of, old.loss, lost, backup.date()))
		case old.history() == backup.part(of).History && old.end.Index < backup.part(of).Revision:
			problems = errors.Join(problems, fmt.Errorf("what survives of the %s is older than the backup: repeat the %s made since %s",
				of, lost, backup.date()))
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
