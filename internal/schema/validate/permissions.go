package validate

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// MaxFolderDepth is how many folders may lie one inside another.
const MaxFolderDepth = 256

const maxSourceNote, maxExportID = 1 << 20, 64

var (
	sourceName = regexp.MustCompile(`^[a-z0-9._-]{1,64}$`)
	// userset finds how Zanzibar's relatives write "the members of a group", or a user as such.
	userset = regexp.MustCompile(
		`(?i)^((?:user|group):.*\S) *#(\.\.\.|[a-z_-]*(?:member|owner|admin|manager|editor|viewer|reader|writer)[a-z_-]*)$`)
	// caveat finds how they write a subject that holds only on a condition.
	caveat = regexp.MustCompile(`^(?:user|group):.*\S\[[a-z_]+(?::.*)?\]$`)

	principals = []string{"user", "group"}
	resources  = []string{"doc", "folder"}
	levelled   = []string{"user", "doc", "folder"}
	users      = []string{"user"}

	// relations gives the types that each relation joins.
	relations = map[string]struct{ objects, subjects []string }{
		"member":   {[]string{"group"}, principals},
		"viewer":   {resources, principals},
		"blocked":  {resources, principals},
		"parent":   {resources, []string{"folder"}},
		"requires": {resources, []string{"group"}},
		"inherit":  {objects: resources},

		keys.MemberWalls: {[]string{"group"}, principals},
		keys.ViewerUntil: {resources, principals},
		keys.MemberUntil: {[]string{"group"}, principals},
		keys.ParentWalls: {resources, []string{"folder"}},
	}
)

// WritePermissions checks a request and each of its changes.
func WritePermissions(req *picketv1.WritePermissionsRequest) error {
	if req.GetCheckEffect() && len(req.GetChanges()) != 1 {
		return invalid(errors.New("check_effect needs a request with one change"))
	}
	if req.GetAuthoritative() && (Source(req.GetSource()) != nil || req.GetLift()) {
		return invalid(errors.New("authoritative is for loads: name a feed as the source, and don't set lift"))
	}
	checkInRequest := func(change *picketv1.PermissionChange) error {
		isByHand := cmp.Or(change.GetSource(), req.GetSource(), keys.ByHand) == keys.ByHand
		if change.GetMissing() && isByHand {
			return errors.New("missing is for loads: name a source")
		}
		if l := change.GetSetLevel(); l.GetAtMost() && (!isByHand || req.GetLift() || !strings.HasPrefix(l.GetObject(), "user:")) {
			return errors.New("at_most lowers a user's clearance by hand: name a user and no feed, and don't set lift")
		}
		if change.GetRelayed() && (isByHand || req.GetLift() || !mayBeRelayed(change)) {
			return errors.New("relayed is for some of the rows of an export: name a source, and don't set lift")
		}
		return cmp.Or(checkExportedFrom(req, change), checkExportedPin(req, change), checkChangeFrom(req.GetSource(), change))
	}
	var noteErr, changesErr error
	if size := len(req.GetSourceNote()); size > maxSourceNote || size > 0 && req.GetSource() == "" {
		noteErr = fmt.Errorf("source_note needs a source, and holds %d KiB at most", maxSourceNote>>10)
	}
	if size := len(req.GetExportId()); size > maxExportID || size > 0 && req.GetSource() == "" {
		noteErr = fmt.Errorf("export_id needs a source, and holds %d bytes at most", maxExportID)
	}
	if len(req.GetChanges()) > 0 || len(req.GetSourceNote())+len(req.GetNoteSwaps()) == 0 && req.GetDepartures() == nil {
		changesErr = each("changes", req.GetChanges(), checkInRequest)
	}
	return invalid(checkWrite(req, req.GetRequestId()), checkSource(req.GetSource()), noteErr, changesErr, checkNoteSwaps(req), checkExported(req.GetDepartures()))
}

func checkExported(d *picketv1.Departures) (err error) {
	if len(d.GetTaken())+len(d.GetLeavers()) > MaxItems {
		return fmt.Errorf("a request holds %d departures and leavers at most", MaxItems)
	}
	for _, taken := range d.GetTaken() {
		err = cmp.Or(err, checkName("the object of a departure", taken.GetObject(), resources))
	}
	for _, leaver := range d.GetLeavers() {
		kinds := []string{"user", "group"}
		err = cmp.Or(err, checkName("a leaver", leaver.GetMember(), kinds), checkName("what a leaver has left", leaver.GetGroup(), kinds))
	}
	return err
}

// maxRowSources bounds those that an export gives one row.
const maxRowSources = 64

func checkExportedFrom(req *picketv1.WritePermissionsRequest, change *picketv1.PermissionChange) error {
	if len(change.GetExportedFrom()) == 0 {
		return nil
	}
	if !req.GetExported() || req.GetLift() || change.GetSource() != "" || change.GetRelayed() || Source(req.GetSource()) != nil {
		return errors.New("exported_from is for the rows of an export: set exported, name a feed as the request's source, and don't set lift or relayed")
	}
	return RowSources(change.GetExportedFrom())
}

// RowSources checks those that an export says have a row.
func RowSources(sources []string) (err error) {
	if len(sources) > maxRowSources || slices.Contains(sources, "") {
		return fmt.Errorf("exported_from holds %d sources at most, each with a name", maxRowSources)
	}
	for _, source := range sources {
		err = cmp.Or(err, checkSource(source))
	}
	return err
}

func mayBeRelayed(change *picketv1.PermissionChange) bool {
	if r := change.GetAdd(); r != nil {
		return (r.Relation == "parent" || r.Relation == keys.MemberWalls) && r.Until == nil && !r.NeverEnds
	}
	return len(change.GetExportedPin()) > 0 && change.GetSetLevel().GetLevel() == 0
}

// Source checks the name of a feed.
func Source(name string) error {
	if name == "" || name == keys.ByHand || name == keys.FolderSource || name == keys.ExportedEnds || name == keys.KeptElsewhere {
		return invalid(fmt.Errorf("the source %q is reserved; choose another name", name))
	}
	return invalid(checkSource(name))
}

func checkSource(name string) error {
	if name != "" && (!sourceName.MatchString(name) || name == keys.Kept || name == keys.OtherNames) {
		return fmt.Errorf(`the source %s must be 1 to 64 of a-z, 0-9, ".", "_" and "-", and neither %q nor %q`,
			quote(name), keys.Kept, keys.OtherNames)
	}
	return nil
}

// PlainName returns a name without the "#member" that other systems write after a group.
func PlainName(name string) string {
	if plain, relation := splitUserset(name); slices.Contains([]string{"member", "members", "membership", "..."}, relation) {
		return plain
	}
	return name
}

func splitUserset(name string) (plain, relation string) {
	if strings.Contains(name, "#") {
		if match := userset.FindStringSubmatch(name); match != nil {
			return match[1], strings.ToLower(match[2])
		}
	}
	return name, ""
}

// Spelling refuses the name of a user or group that no rule could use.
func Spelling(name string) error { return invalid(checkSpelling(name)) }

// checkSpelling refuses other systems' ways to write a set of people, which would be stored as a name that is nobody's.
func checkSpelling(names ...string) error {
	for _, name := range names {
		if name == "user:*" || name == "group:*" {
			return fmt.Errorf("%q is a wildcard, and Picket has none; name a group that holds everyone", name)
		}
		if strings.HasSuffix(name, "]") && caveat.MatchString(name) {
			return fmt.Errorf("%s has a condition, as another system writes it, and Picket has none", quote(name))
		}
		if plain, relation := splitUserset(name); relation != "" {
			return fmt.Errorf("%s is another system's spelling; write %s for all its members, or name a group of its own",
				quote(name), quote(plain))
		}
	}
	return nil
}

// PermissionChange checks one change. A folder cycle is for the store to refuse.
func PermissionChange(change *picketv1.PermissionChange) error { return invalid(checkChange(change)) }

func checkChange(change *picketv1.PermissionChange) error {
	if err := cmp.Or(checkKnown(change), checkSource(change.GetSource())); err != nil {
		return err
	}
	removes := change.GetRemove() != nil || change.GetResume() != "" ||
		change.GetSetLevel() != nil && change.GetSetLevel().GetLevel() == 0
	if change.GetMissing() && !removes {
		return errors.New("missing goes only with remove, resume or a level of 0")
	}
	switch c := change.GetChange().(type) {
	case *picketv1.PermissionChange_Add:
		if strings.HasPrefix(c.Add.GetObject(), keys.HoldPrefix) { // it must cover whatever names are stored
			return cmp.Or(checkRelationship(c.Add), checkEnd(c.Add))
		}
		return cmp.Or(checkRelationship(c.Add), checkEnd(c.Add), checkSpelling(c.Add.GetObject(), c.Add.GetSubject()))
	case *picketv1.PermissionChange_Remove:
		if c.Remove.GetRelation() == keys.DepartureRelation {
			return checkDeparture(c.Remove)
		}
		return checkRelationship(c.Remove)
	case *picketv1.PermissionChange_SetLevel:
		return checkLevel(c.SetLevel)
	case *picketv1.PermissionChange_Suspend:
		return cmp.Or(checkName("suspend", c.Suspend, users), checkSpelling(c.Suspend))
	case *picketv1.PermissionChange_Resume:
		return checkName("resume", c.Resume, users)
	case *picketv1.PermissionChange_CopyRestrictions:
		return checkCopy(c.CopyRestrictions)
	}
	return errors.New("set one of add, remove, set_level, suspend, resume and copy_restrictions")
}

func checkRelationship(r *picketv1.Relationship) error {
	types, ok := relations[r.GetRelation()]
	if !ok {
		return fmt.Errorf("relation %s is not member, viewer, blocked, parent, requires or inherit", quote(r.GetRelation()))
	}
	var subjectErr error
	if types.subjects != nil {
		subjectErr = checkName("subject", r.GetSubject(), types.subjects)
	} else if r.GetSubject() != keys.InheritSubject {
		subjectErr = fmt.Errorf(`the subject is "false", not %s; to inherit again, remove that`, quote(r.GetSubject()))
	}
	if err := cmp.Or(checkName("object", r.GetObject(), types.objects), subjectErr); err != nil {
		return fmt.Errorf("%s: %w", r.GetRelation(), err)
	}
	mayEnd := slices.Contains([]string{"viewer", "member", keys.ViewerUntil, keys.MemberUntil}, r.GetRelation())
	if !mayEnd && (r.GetUntil() != nil || r.GetNeverEnds()) {
		return fmt.Errorf("until and never_ends are for viewer and member only: %s lasts until it is removed", r.GetRelation())
	}
	return checkKnown(r)
}

// checkDeparture is for the removal of a row that picket lift lists. None can be added.
func checkDeparture(r *picketv1.Relationship) error {
	var subjectErr error
	if !keys.IsFrozenName(r.GetSubject()) {
		subjectErr = checkName("subject", r.GetSubject(), principals)
	}
	return cmp.Or(checkName("object", r.GetObject(), resources), subjectErr, checkKnown(r))
}

// checkEnd is for a relationship that is added.
func checkEnd(r *picketv1.Relationship) error {
	switch until := r.GetUntil(); {
	case until == nil && (r.GetRelation() == keys.ViewerUntil || r.GetRelation() == keys.MemberUntil):
		return fmt.Errorf("%s needs an until; to clear one, remove it", r.GetRelation())
	case until == nil:
	case r.GetNeverEnds():
		return errors.New("set until or never_ends, not both")
	case !until.IsValid() || until.AsTime().UnixMicro() <= 0: // a program's zero time could mean either no end or no access
		return errors.New("until must be a time after 1970-01-01T00:00:00Z, and before the year 10000")
	}
	return nil
}

// UnderProtocol returns an error if a request has anything that a node which knows only that protocol would misread.
func UnderProtocol(req *picketv1.WritePermissionsRequest, protocol uint32) error {
	if protocol < wire.MendsProtocol && (len(req.GetNoteSwaps()) > 0 || keys.IsConnectorsSource(req.GetSource()) && slices.ContainsFunc(req.GetChanges(), FollowsUser)) {
		return refusal.New(connect.CodeFailedPrecondition, refusal.NotUpgraded, "note_swaps and a user's copy need every node to be upgraded: run picket upgrade finalize")
	}
	isAtMost := func(change *picketv1.PermissionChange) bool { return change.GetSetLevel().GetAtMost() }
	if protocol < keys.ReadersProtocol && slices.ContainsFunc(req.GetChanges(), isAtMost) {
		return refusal.New(connect.CodeFailedPrecondition, refusal.NotUpgraded,
			"at_most and higher_level_revoked need every node to be upgraded: run picket upgrade finalize")
	}
	isFeedsMove := func(change *picketv1.PermissionChange) bool {
		c := change.GetCopyRestrictions()
		return c.GetMovedAt() != 0 || c.GetEndsAt() != 0 || c.GetStays() || c.GetWillStay()
	}
	if protocol < wire.RulesProtocol && slices.ContainsFunc(req.GetChanges(), isFeedsMove) {
		return feedmoves.UnfinalizedError()
	}
	isDeparture := func(change *picketv1.PermissionChange) bool {
		return change.GetRemove().GetRelation() == keys.DepartureRelation
	}
	if protocol < wire.RulesProtocol && slices.ContainsFunc(req.GetChanges(), isDeparture) {
		return refusal.New(connect.CodeFailedPrecondition, refusal.NotUpgraded, "departures need every node to be upgraded: run picket upgrade finalize")
	}
	isRelayed := func(change *picketv1.PermissionChange) bool {
		return change.GetRelayed() || len(change.GetExportedPin()) > 0
	}
	isOfExport := req.GetExported() || req.GetDepartures() != nil
	if protocol < wire.RulesProtocol && (req.GetComplete() || isOfExport || slices.ContainsFunc(req.GetChanges(), isRelayed)) {
		return refusal.New(connect.CodeFailedPrecondition, refusal.NotUpgraded,
			"complete, and the rows of this release's exports, need every node to be upgraded: run picket upgrade finalize")
	}
	hasLimit := func(change *picketv1.PermissionChange) bool {
		r := cmp.Or(change.GetAdd(), change.GetRemove())
		return r.GetUntil() != nil || r.GetNeverEnds() || keys.IsLimit(r.GetRelation())
	}
	if protocol >= keys.LimitsProtocol || !req.GetAuthoritative() && !slices.ContainsFunc(req.GetChanges(), hasLimit) {
		return nil
	}
	return refusal.New(connect.CodeFailedPrecondition, refusal.NotUpgraded,
		"until, never_ends, requires, inherit and authoritative need every node to be upgraded: run picket upgrade finalize")
}

func checkCopy(c *picketv1.CopyRestrictions) error {
	if err := checkName("from", c.GetFrom(), resources); err != nil {
		return err
	}
	kind, _, _ := strings.Cut(c.GetFrom(), ":")
	return cmp.Or(checkName("to", c.GetTo(), []string{kind}), checkKnown(c))
}

func checkLevel(l *picketv1.Level) error {
	if err := checkName("object", l.GetObject(), levelled); err != nil {
		return fmt.Errorf("level: %w", err)
	}
	if l.Level == nil {
		return fmt.Errorf("the level of %s is missing", quote(l.GetObject()))
	}
	if l.GetLevel() > MaxLevel {
		return fmt.Errorf("the level of %s is %d; levels run from 0 to %d", quote(l.GetObject()), l.GetLevel(), MaxLevel)
	}
	return checkKnown(l)
}

// checkName checks a name written "type:id".
func checkName(field, name string, types []string) error {
	kind, id, ok := strings.Cut(name, ":")
	if !ok || !slices.Contains(types, kind) {
		return fmt.Errorf(`%s %s must begin with "%s:"`, field, quote(name), strings.Join(types, `:" or "`))
	}
	if err := checkID("its id", id); err != nil {
		return fmt.Errorf("%s %s: %w", field, quote(name), err)
	}
	return nil
}

// maxNamesWithLonger bounds the names that are compared with every known one.
const maxNamesWithLonger = 100

// CheckNames checks a request and each of its names.
func CheckNames(req *picketv1.CheckNamesRequest) error {
	if req.GetWithLonger() && len(req.GetNames()) > maxNamesWithLonger {
		return invalid(fmt.Errorf("with_longer takes at most %d names", maxNamesWithLonger))
	}
	anyType := slices.Concat(principals, resources)
	return invalid(checkKnown(req), each("names", req.GetNames(), func(name string) error {
		return checkName("name", name, anyType)
	}))
}
