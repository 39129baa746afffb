package extract

import (
	"regexp"
	"slices"
)

var (
	emptyTrack = regexp.MustCompile(`^0(fr|px)?$`)
	halfTurn   = regexp.MustCompile(`180deg|\.5turn`)
	pastEdge   = regexp.MustCompile(`^\d{3,}(%|[dsl]?v[wh])$`)
	flatMatrix = regexp.MustCompile(`^matrix(3d)?\( ?0 ?, ?0 ?,`)
)

// mayBePutAway is true of the styles of a shut accordion, a drawer beside the window and the back of a card.
// Each shows its text in some layouts.
func (s *style) mayBePutAway() bool {
	has := func(pattern *regexp.Regexp, of *style, names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return slices.ContainsFunc(of.values[name], pattern.MatchString) })
	}
	const someWay = -100 // pixels
	return s.cutsOverflow() && (s.hasShutTrack() || s.parent.hasShutTrack()) ||
		hasAny(s.values["contain"], "paint", "content", "strict") && has(emptyTrack, s, "width", "height", "max-width", "max-height") ||
		s.value("position") == "fixed" && (s.length("bottom") <= someWay || has(pastEdge, s, "left", "right", "top", "bottom")) ||
		s.value("backface-visibility") == "hidden" && has(halfTurn, s, "transform", "rotate") ||
		has(hidingValues["opacity"], s, "zoom") && s.value("zoom") != "0" || has(flatMatrix, s, "transform")
}

// hasShutTrack is false of a grid with a plain 0 beside open tracks, which is how a page does without a sidebar.
func (s *style) hasShutTrack() bool {
	return slices.ContainsFunc([][]string{s.values["grid-template-rows"], s.values["grid-template-columns"]}, func(tracks []string) bool {
		return slices.Contains(tracks, "0fr") || len(tracks) == 1 && emptyTrack.MatchString(tracks[0])
	})
}
