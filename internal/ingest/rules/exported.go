package rules

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// Some of what keeps people out of a cluster is no rule: that a person has placed something, and the departures of what
// has moved. An export has rows for those, ahead of its rules, so that the cluster which imports it opens nothing more.

// The relations of those rows.
const (
	// parentByHand repeats a parent's row. parentHeld follows a parent_revoked whose folder's walls still apply.
	parentByHand, parentHeld = "parent_by_hand", "parent_held"
	// departureRules gives a name the rules of a departure, for the rows that have keys.DepartureRelation and that name.
	departureRules = "departure_rules"
	memberLeft     = "member_left"
	// heldFor comes between viewer, member, parent or level and a source, whose row is held back. That outlasts the revocation, if another feed ends it.
	// After member_walls it follows a member_revoked, and says that the source's row would bring the group's walls all the same.
	heldFor = "_held_for:"
)

// ExportMark is the row by which a file says that it is an export.
var ExportMark = Rule{Object: "group:picket-export", Relation: known, Value: 1}

// An ExportedRow is an object, a relation and a subject.
type ExportedRow [3]string

// exported has such rows of some files.
type exported struct {
	// placed and held have folders by their objects.
	placed, held map[string]string
	departures   picketv1.Departures
	heldRows     []Rule
	// sources has the cells of the column exported_from.
	sources map[slot]string
}

// parseExported reports false for a row of any other relation.
func parseExported(cells [3]string) (row ExportedRow, ok bool, err error) {
	relation := strings.ToLower(cells[1])
	if _, isHeldRow := heldRowOf(ExportedRow{cells[0], relation, cells[2]}); !isHeldRow && !slices.Contains([]string{parentByHand, parentHeld, departureRules, keys.DepartureRelation, memberLeft}, relation) {
		return row, false, nil
	}
	object, objectErr := parseName(cells[0])
	subject, subjectErr := parseName(cells[2])
	return ExportedRow{object, relation, subject}, true, errors.Join(objectErr, subjectErr)
}

// heldRowOf reads a row with heldFor.
func heldRowOf(row ExportedRow) (_ Rule, ok bool) {
	name, source, _ := strings.Cut(row[1], heldFor)
	if name == Level.String() {
		level, err := parseLevel(row[2])
		return Rule{Object: row[0], Relation: Level, Value: level, Source: source}, err == nil && validate.Source(source) == nil
	}
	r, isGrant := map[string]Rule{"viewer": {Relation: Viewer}, "member": {Relation: Member}, "parent": {Relation: Parent}, keys.MemberWalls: {Relation: Member, Value: wallsOnly}}[name]
	r.Object, r.Subject, r.Source = row[0], row[2], source
	return r, isGrant && validate.Source(source) == nil
}

func (s *Set) beginExported() {
	if s.exported == nil {
		s.exported = &exported{placed: map[string]string{}, held: map[string]string{}, sources: map[slot]string{}}
		s.exported.departures.Rules = map[string][]byte{}
	}
}

func (s *Set) addExported(row ExportedRow) error {
	s.beginExported()
	if held, ok := heldRowOf(row); ok {
		s.exported.heldRows = append(s.exported.heldRows, held)
		return nil
	}
	d := &s.exported.departures
	switch object, subject := row[0], row[2]; row[1] {
	case parentByHand:
		s.exported.placed[object] = subject
	case parentHeld:
		s.exported.held[object] = subject
	case memberLeft:
		d.Leavers = append(d.Leavers, &picketv1.Departures_Leaver{Member: subject, Group: object})
	case departureRules:
		rules, err := base64.RawURLEncoding.DecodeString(subject)
		if err != nil || keys.FrozenName(rules) != object {
			return errors.New("the rules of this departure have been changed or cut short: export them again")
		}
		d.Rules[object] = rules
	default:
		if d.Rules[subject] == nil {
			return fmt.Errorf("no earlier row has the %s of %s: export them again", departureRules, subject)
		}
		d.Taken = append(d.Taken, &picketv1.Departures_Taken{Object: object, Name: subject})
	}
	return nil
}

// departuresAtOnce and departureBytes bound one request.
const departuresAtOnce, departureBytes = validate.MaxItems / 10, validate.MaxRequestBytes / 8

// Departures returns those of the files, as they go into requests.
func (s *Set) Departures() (batches []*picketv1.Departures) {
	if s.exported == nil {
		return nil
	}
	all, size := &s.exported.departures, departureBytes
	for _, taken := range all.Taken {
		if size >= departureBytes || len(batches[len(batches)-1].Taken) == departuresAtOnce {
			batches, size = append(batches, &picketv1.Departures{Rules: map[string][]byte{}}), 0
		}
		batch := batches[len(batches)-1]
		if batch.Taken = append(batch.Taken, taken); batch.Rules[taken.Name] == nil {
			batch.Rules[taken.Name] = all.Rules[taken.Name]
			size += len(all.Rules[taken.Name])
		}
	}
	for leavers := range slices.Chunk(all.Leavers, departuresAtOnce) {
		batches = append(batches, &picketv1.Departures{Leavers: leavers})
	}
	return batches
}

func (s *Set) isExport() bool { return s.vouched[ExportMark.Object] || s.namesSources() }

// isPlacedByHand reports whether the files say that a person has set a parent.
func (s *Set) isPlacedByHand(r Rule) bool {
	return s.exported != nil && r.Relation == Parent && r.Value == 0 && r.Source == "" && s.exported.placed[r.Object] == r.Subject
}

// bringsNoWalls reports whether the files say that a source only goes on naming a revoked parent. Earlier exports didn't say.
func (s *Set) bringsNoWalls(revoked Rule) bool {
	return s.isExport() && (s.exported == nil || s.exported.held[revoked.Object] != revoked.Subject)
}

// wantHeldRows pins the rows that the files say are held back for some source.
func (d *Diff) wantHeldRows() {
	if d.wanted.exported == nil {
		return
	}
	for _, r := range d.wanted.exported.heldRows {
		bringsWalls := r.isWallsOnly()
		if bringsWalls {
			r.Value = 0
		}
		wish, isHeld := d.current.wish(r, r.Source)
		isHeld = isHeld && !wish.Remove && r.Relation != Level // a lowering forgets what was asked
		if bringsWalls && !d.current.rejoinable[r] || !bringsWalls && !isHeld {
			d.heldRows = push(d.heldRows, Step{Rule: r, Remove: bringsWalls, Relayed: true})
		}
	}
}

// Reclaims reports whether the files are an export, and they or an earlier one relay anything.
func (d *Diff) Reclaims() bool {
	return d.wanted.namesSources() || d.wanted.isExport() && (len(d.current.relayed) > 0 || slices.ContainsFunc(d.current.rules, d.reclaims))
}

func (d *Diff) reclaims(stored Rule) bool {
	return stored.Relation == Parent && d.wanted.isExport() && stored.from(keys.ExportedHand)
}

// ExportedRows returns those for the state's rules and revocations that are exported, and for some departures.
func (s *State) ExportedRows(rules, revocations []Rule, pages []*picketv1.Departures) (rows []ExportedRow) {
	frozen, objects := map[string][]byte{}, map[string]bool{}
	for _, page := range pages {
		maps.Copy(frozen, page.GetRules())
		for _, taken := range page.GetTaken() {
			rows, objects[taken.Object] = append(rows, ExportedRow{taken.Object, keys.DepartureRelation, taken.Name}), true
		}
		for _, leaver := range page.GetLeavers() {
			rows = append(rows, ExportedRow{leaver.Group, memberLeft, leaver.Member})
		}
	}
	if len(objects) == 0 { // leavers matter only to departures
		rows = nil
	}
	for _, r := range rules {
		if r.Relation == Parent && r.Value == 0 && (r.from(keys.ByHand) || r.from(keys.ExportedHand)) {
			rows = append(rows, ExportedRow{r.Object, parentByHand, r.Subject})
		}
	}
	bringsWalls := map[[2]string]bool{}
	for _, wish := range s.Wishes {
		if wish.BringsWalls {
			bringsWalls[[2]string{wish.Object, wish.Subject}] = true
		}
	}
	for _, r := range revocations {
		if r.Relation == Parent && bringsWalls[[2]string{r.Object, r.Subject}] {
			rows = append(rows, ExportedRow{r.Object, parentHeld, r.Subject})
		}
	}
	rows = append(rows, s.heldRows()...)
	slices.SortFunc(rows, func(a, b ExportedRow) int { return cmp.Or(cmp.Compare(a[1], b[1]), slices.Compare(a[:], b[:])) })
	var definitions []ExportedRow
	for _, name := range slices.Sorted(maps.Keys(frozen)) {
		definitions = append(definitions, ExportedRow{name, departureRules, base64.RawURLEncoding.EncodeToString(frozen[name])})
	}
	return append(definitions, slices.Compact(rows)...)
}

// heldRows returns the rows with heldFor.
func (s *State) heldRows() (rows []ExportedRow) {
	if !s.DatesMissingRows { // the cluster's protocol is too early to load them
		return nil
	}
	for _, wish := range s.Wishes {
		isClearance := wish.Relation == Level && !wish.Restricts() && wish.Value > 0
		isPinned := wish.Relation == Viewer || wish.Relation == Member || isClearance || s.isPinnedMove(wish)
		if isPinned && !wish.Remove && validate.Source(wish.Source) == nil {
			rows = append(rows, ExportedRow{wish.Object, wish.Relation.String() + heldFor + wish.Source, wish.lastColumn()})
		}
	}
	for r := range s.rejoinable {
		if validate.Source(r.Source) == nil {
			rows = append(rows, ExportedRow{r.Object, keys.MemberWalls + heldFor + r.Source, r.Subject})
		}
	}
	return rows
}

// isPinnedMove reports whether a source's parent is held back by a pin, or will be once another feed has agreed to a person's.
func (s *State) isPinnedMove(wish Wish) bool {
	if wish.Relation != Parent || wish.Subject == "" || wish.Subject == "folder:"+keys.AnyFolder || wish.Reason == picketv1.HeldChange_REASON_GUESSED {
		return false
	}
	now, _ := s.Get(wish.Rule)
	return s.closedMoves[wishKey{wish.slot(), wish.Source}] || now.Subject != wish.Subject && (now.from(keys.ByHand) || now.from(keys.ExportedHand))
}
