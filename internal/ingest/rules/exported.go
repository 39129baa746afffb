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

// Some of what keeps people out of a cluster is no rule: that a person has placed something, pins, and the departures of what
// has moved. An export has rows for those, ahead of its rules, so that the cluster which imports it opens nothing more.

// The relations of those rows.
const (
	// parentByHand repeats a parent's row.
	parentByHand = "parent_by_hand"
	// departureRules gives a name the rules of a departure, for the rows that have keys.DepartureRelation and that name.
	departureRules = "departure_rules"
	memberLeft     = "member_left"
)

// ExportMark is the row by which a file says that it is an export.
var ExportMark = Rule{Object: "group:picket-export", Relation: known, Value: 1}

// An ExportedRow is an object, a relation and a subject.
type ExportedRow [3]string

// exported has such rows of some files.
type exported struct {
	// placed has folders by their objects.
	placed     map[string]string
	departures picketv1.Departures
	pins       map[slot]*exportedPin
	// sources has the cells of the column exported_from.
	sources map[slot]string
}

// parseExported reports false for a row of any other relation.
func parseExported(cells [3]string) (row ExportedRow, ok bool, err error) {
	relation := strings.ToLower(cells[1])
	if _, isPin := pinRelations[relation]; !isPin && !slices.Contains([]string{parentByHand, departureRules, keys.DepartureRelation, memberLeft}, relation) {
		return row, false, nil
	}
	object, objectErr := parseName(cells[0])
	subject, subjectErr := parseName(cells[2])
	return ExportedRow{object, relation, subject}, true, errors.Join(objectErr, subjectErr)
}

func (s *Set) beginExported() {
	if s.exported == nil {
		s.exported = &exported{placed: map[string]string{}, pins: map[slot]*exportedPin{}, sources: map[slot]string{}}
		s.exported.departures.Rules = map[string][]byte{}
	}
}

func (s *Set) addExported(row ExportedRow) error {
	s.beginExported()
	if relation, isPin := pinRelations[row[1]]; isPin {
		return s.addPin(row[0], relation, row[2])
	}
	d := &s.exported.departures
	switch object, subject := row[0], row[2]; row[1] {
	case parentByHand:
		s.exported.placed[object] = subject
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

// Reclaims reports whether the files are an export, and they or an earlier one relay anything.
func (d *Diff) Reclaims() bool {
	return d.wanted.namesSources() || d.wanted.isExport() && (len(d.current.relayed) > 0 || slices.ContainsFunc(d.current.rules, d.reclaims))
}

func (d *Diff) reclaims(stored Rule) bool {
	return stored.Relation == Parent && d.wanted.isExport() && stored.from(keys.ExportedHand)
}

// ExportedRows returns those for the state's rules that are exported, for its pins, and for some departures.
func (s *State) ExportedRows(rules []Rule, pages []*picketv1.Departures) (rows []ExportedRow) {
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
	rows = append(rows, s.pinRows()...)
	slices.SortFunc(rows, func(a, b ExportedRow) int { return cmp.Or(cmp.Compare(a[1], b[1]), slices.Compare(a[:], b[:])) })
	var definitions []ExportedRow
	for _, name := range slices.Sorted(maps.Keys(frozen)) {
		definitions = append(definitions, ExportedRow{name, departureRules, base64.RawURLEncoding.EncodeToString(frozen[name])})
	}
	return append(definitions, slices.Compact(rows)...)
}
