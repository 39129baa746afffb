package extract

import (
	"regexp"
	"strconv"
	"strings"
)

// A truth is ordered so that min is "and", and max is "or".
type truth int

const (
	no truth = iota
	maybe
	yes
)

func truthOf(is bool) truth {
	if is {
		return yes
	}
	return no
}

// A page is read as it looks in a desktop's window of this size, in pixels.
const windowWidth, windowHeight, usualFontSize = 1280, 800, 16

var (
	dimension = regexp.MustCompile(`^([-+]?[\d.]+(?:e[-+]?\d+)?)([a-z%]*)$`)
	units     = map[string]float64{
		"": 1, "px": 1, "pt": 96.0 / 72, "pc": 16, "in": 96, "cm": 96 / 2.54, "mm": 96 / 25.4,
		"em": usualFontSize, "rem": usualFontSize, "ex": usualFontSize / 2, "ch": usualFontSize / 2,
		"%": windowWidth / 100.0, "vw": windowWidth / 100.0, "vh": windowHeight / 100,
	}
)

func number(text string) (n float64, unit string, ok bool) {
	parts := dimension.FindStringSubmatch(text)
	if parts == nil {
		return 0, "", false
	}
	n, err := strconv.ParseFloat(parts[1], 64)
	return n, parts[2], err == nil
}

func pixels(text string) (_ float64, ok bool) {
	n, unit, ok := number(text)
	return n * units[unit], ok && (n == 0 || units[unit] > 0)
}

// meetsMedia says whether the window meets any of a list of media queries.
func meetsMedia(queries tokens) (met truth) {
	for _, query := range queries.list() {
		all, negated := yes, false
		for _, word := range query.words() {
			switch word {
			case "only", "and", "all", "screen":
			case "not":
				negated = true
			case "or":
				met, all = max(met, all), yes
			default:
				all = min(all, meetsFeature(strings.Join(strings.Fields(word), "")))
			}
		}
		if negated {
			all = yes - all
		}
		met = max(met, all)
	}
	return met
}

var (
	sizeFeature   = regexp.MustCompile(`^\((min-|max-)?(?:device-)?(width|height)(:|[<>]=?)([^<>]+)\)$`)
	otherFeatures = map[string]truth{
		"(prefers-color-scheme:light)": yes, "(prefers-color-scheme:dark)": no,
		"(prefers-reduced-motion:no-preference)": yes, "(prefers-reduced-motion:reduce)": no,
		"(orientation:landscape)": yes, "(orientation:portrait)": no, "(hover:hover)": yes, "(hover:none)": no,
	}
)

func meetsFeature(feature string) truth {
	if known, ok := otherFeatures[feature]; ok || !strings.HasSuffix(feature, ")") { // or it is a medium such as print
		return known
	}
	parts := sizeFeature.FindStringSubmatch(feature)
	if parts == nil {
		return maybe
	}
	size := map[string]float64{"width": windowWidth, "height": windowHeight}[parts[2]]
	switch limit, ok := pixels(parts[4]); {
	case !ok:
		return maybe
	case size == limit:
		return truthOf(parts[3] != "<" && parts[3] != ">")
	case size < limit:
		return truthOf(parts[1] == "max-" || parts[3][0] == '<')
	default:
		return truthOf(parts[1] == "min-" || parts[3][0] == '>')
	}
}
