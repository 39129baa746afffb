package rules

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
)

// formula finds what a spreadsheet would run if it split a line at another separator than ours.
var formula = regexp.MustCompile(`[;,|"\s][=+\-@]`)

// escape writes a name as "type%:" and a percent-encoded id, if it otherwise
// wouldn't survive a spreadsheet or this package's reader. Every name begins with
// its type, so no cell begins like a formula.
func escape(name string) string {
	last, _ := utf8.DecodeLastRuneInString(name)
	if !unicode.IsSpace(last) && !strings.ContainsFunc(name, invisible) &&
		(!strings.ContainsAny(name, `;,|" `) || !formula.MatchString(name)) {
		return name
	}
	kind, id, _ := strings.Cut(name, ":")
	return kind + "%:" + url.PathEscape(id)
}

func invisible(r rune) bool {
	return unicode.IsControl(r) || r >= utf8.RuneSelf && unicode.Is(unicode.Cf, r)
}

// parseName undoes escape, and forgives the case of the type but never of the id.
func parseName(cell string) (string, error) {
	if strings.ContainsFunc(cell, invisible) { // a wall against such a name would look right and stop nobody
		return "", fmt.Errorf("%+q holds an invisible character; remove it, or write %q if it is meant", cell, escape(cell))
	}
	kind, id, ok := strings.Cut(cell, ":")
	lower, escaped := strings.CutSuffix(strings.ToLower(kind), "%")
	if !ok || lower == kind {
		return cell, nil
	}
	if escaped {
		var err error
		if id, err = url.PathUnescape(id); err != nil {
			return "", fmt.Errorf("%q: %w", cell, err)
		}
	}
	return lower + ":" + id, nil
}

// parseRelation is for a file, in which an end is no row of its own.
func parseRelation(cell string) (_ Relation, value uint8, _ error) {
	switch strings.ToLower(cell) {
	case Viewer.String() + revokedSuffix:
		return Viewer, revoked, nil
	case Member.String() + revokedSuffix:
		return Member, revoked, nil
	case Parent.String() + revokedSuffix:
		return Parent, revoked, nil
	case higherLevelRevoked:
		return Level, 0, nil
	case keys.ViewerUntil:
		return ViewerEnd, 0, nil
	case keys.MemberUntil:
		return MemberEnd, 0, nil
	}
	return parseRelationAmong(relationNames[:ViewerEnd], cell)
}

func parseRelationAmong(names []string, cell string) (_ Relation, value uint8, _ error) {
	if relation, ok := wallsOnlyRelations[strings.ToLower(cell)]; ok {
		return relation, wallsOnly, nil
	}
	i := slices.Index(names, strings.ToLower(cell))
	if i < 0 {
		return 0, 0, fmt.Errorf("the relation %q is none of %s", cell, strings.Join(names, ", "))
	}
	return Relation(i), 0, nil
}

// wholeNumber allows the decimals that a number format adds, but not three of
// them, which could be thousands.
var wholeNumber = regexp.MustCompile(`^\+?(\d+)(?:[.,]0{1,2})?$`)

func parseLevel(cell string) (uint8, error) {
	if match := wholeNumber.FindStringSubmatch(cell); match != nil {
		if level, err := strconv.ParseUint(match[1], 10, 8); err == nil {
			return uint8(level), nil
		}
	}
	return 0, fmt.Errorf("the level %q is not a whole number from 0 to %d", cell, validate.MaxLevel)
}

func parseBool(relation Relation, cell string) (uint8, error) {
	switch strings.ToLower(cell) {
	case "true", "yes", "1":
		return 1, nil
	case "false", "no", "0":
		return 0, nil
	}
	return 0, fmt.Errorf("%s takes true or false, not %q", relation, cell)
}

// parseRule reads three trimmed cells.
func parseRule(object, relation, last string) (r Rule, err error) {
	if r.Relation, r.Value, err = parseRelation(relation); err != nil {
		return r, err
	}
	if strings.EqualFold(relation, parentUnserved) {
		r.Source = FolderSource
	} else if strings.EqualFold(relation, memberKept) {
		r.Source = keys.Kept
	}
	var objectErr error
	r.Object, objectErr = parseName(object)
	switch r.Relation {
	case Level:
		r.Value, err = parseLevel(last)
	case Suspended, known:
		r.Value, err = parseBool(r.Relation, last)
	case Inherit:
		r.Subject = last
		if inherits, err := parseBool(Inherit, last); err == nil && inherits == 0 {
			r.Subject = keys.InheritSubject
		}
	default:
		r.Subject, err = parseName(last)
	}
	if err := errors.Join(objectErr, err); err != nil {
		return r, err
	}
	r.Object, r.Subject = validate.PlainName(r.Object), validate.PlainName(r.Subject)
	if r.Relation == known {
		return r, validate.CheckNames(&picketv1.CheckNamesRequest{Names: []string{r.Object}})
	}
	if r.AtMost = strings.EqualFold(relation, higherLevelRevoked); r.AtMost && r.Restricts() {
		return r, fmt.Errorf("%s is for users, and not for %q", higherLevelRevoked, r.Object)
	}
	checked := r
	if r.isRevocation() {
		checked.Value = 0
	}
	return r, validate.PermissionChange(Step{Rule: checked}.Change())
}
