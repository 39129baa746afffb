package extract

import (
	"fmt"
	"strconv"
	"strings"
)

// numeral writes a clause's number in a format, under Word's name for it. It returns false for one that it doesn't know.
func numeral(n int, format string) (string, bool) {
	const letters, highestRoman = 26, 3999
	switch {
	case format == "none":
		return "", true
	case format == "decimal":
		return strconv.Itoa(n), true
	case format == "decimalZero":
		return fmt.Sprintf("%02d", n), true
	case strings.HasPrefix(format, "upper"):
		lower, isKnown := numeral(n, "lower"+strings.TrimPrefix(format, "upper"))
		return strings.ToUpper(lower), isKnown
	case format == "lowerLetter" && 0 < n && n <= letters: // Word and browsers differ after z
		return string(rune('a' + n - 1)), true
	case format == "lowerRoman" && 0 < n && n <= highestRoman:
		return roman(n), true
	}
	return "", false
}

func roman(n int) (text string) {
	signs := strings.Fields("m cm d cd c xc l xl x ix v iv i")
	for i, value := range []int{1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1} {
		text += strings.Repeat(signs[i], n/value)
		n %= value
	}
	return text
}
