package extract

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tdewolff/parse/v2/css"
)

// Most frameworks write ordinary margins and sizes as formulas, so their pages would be lost if every formula were a
// doubt. Plain arithmetic is therefore done. Anything else stays as it is written, and htmlunknown.go doubts it.

var (
	formulas = []string{"calc(", "-webkit-calc(", "min(", "max(", "clamp(", "env("}
	// These match the newer units, which are about as large as vw and em.
	windowUnit = regexp.MustCompile(`^([dsl]?v|cq)([whib]|min|max)$`)
	fontUnit   = regexp.MustCompile(`^r?(lh|cap|ic)$`)
)

// withNumbers puts its result in place of each formula in a value. One that lacks a variable is dropped, as that variable is.
func (s *style) withNumbers(property string, value tokens, isResolved bool) (plain tokens) {
	for _, t := range value {
		isFormula := t.kind == css.FunctionToken && slices.Contains(formulas, t.name())
		if isFormula || t.kind == css.DimensionToken && units[strings.TrimLeft(t.name(), "+-.0123456789")] == 0 {
			f := formula{style: s, property: property}
			if n := f.operand(t); !math.IsNaN(n) && !math.IsInf(n, 0) {
				t = token{kind: css.DimensionToken, text: f.spell(n)}
			} else if isFormula && !isResolved {
				continue
			}
		} else {
			t.inner = s.withNumbers(property, t.inner, isResolved)
		}
		plain = append(plain, t)
	}
	return plain
}

// A formula is worked out in pixels. What isn't known is NaN.
type formula struct {
	style    *style
	property string
	// unit is that of the result: a share of the parent's size stays one, since nothing is laid out.
	unit string
}

func (f *formula) spell(n float64) string {
	if n /= units[f.unit]; math.Abs(n) >= 100 {
		n = math.Round(n)
	}
	if n = math.Round(n*1000) / 1000; n == 0 { // it may have a sign
		return "0" + f.unit
	}
	return strconv.FormatFloat(n, 'f', -1, 64) + f.unit
}

func (f *formula) sum(terms tokens) (sum float64) {
	terms = slices.DeleteFunc(slices.Clone(terms), token.isSpace)
	if len(terms)%2 == 0 {
		return math.NaN()
	}
	product := f.operand(terms[0])
	for pair := range slices.Chunk(terms[1:], 2) {
		switch n := f.operand(pair[1]); pair[0].text {
		case "*":
			product *= n
		case "/":
			product /= n
		case "+":
			sum, product = sum+product, n
		case "-":
			sum, product = sum+product, -n
		default:
			return math.NaN()
		}
	}
	return sum + product
}

func (f *formula) operand(t token) float64 {
	if closers[t.kind] == "" {
		return f.quantity(t.name())
	}
	var args []float64
	for _, arg := range t.inner.list() {
		args = append(args, f.sum(arg))
	}
	switch name := strings.TrimPrefix(t.name(), "-webkit-"); {
	case (name == "calc(" || name == "(") && len(args) == 1:
		return args[0]
	case name == "min(":
		return slices.Min(args)
	case name == "max(":
		return slices.Max(args)
	case name == "clamp(" && len(args) == 3:
		return max(args[0], min(args[1], args[2]))
	case name == "env(" && strings.Contains(t.inner.String(), "safe-area-"): // a desktop's window has no notch
		return f.quantity("0px")
	}
	return math.NaN()
}

func (f *formula) quantity(word string) float64 {
	n, unit, ok := number(word)
	switch {
	case unit == "%" && f.property == "opacity":
		return n / 100
	case f.property == "font-size" && (unit == "%" || unit == "em"):
		n, unit = f.style.besideFont(word), "px"
	case unit != "vh" && windowUnit.MatchString(unit):
		unit = "vw"
	case fontUnit.MatchString(unit):
		unit = "em"
	case !ok || units[unit] == 0:
		return math.NaN()
	}
	if unit == "%" {
		f.unit = "%"
	} else if unit != "" && f.unit == "" {
		f.unit = "px"
	}
	return n * units[unit]
}
