package metadata

import (
	"bytes"
	"math"
	"strconv"
)

// A number is kept as a decimal, so that 0.1 and 64-bit integers are exact: an exponent, and then its digits from the
// first that isn't zero. All those bits are flipped in a negative number, which reverses their order.
const (
	// MaxDigits is how many significant digits a number may have. With more, it is only text.
	MaxDigits = hiDigits + loDigits

	hiDigits, loDigits = 14, 19
	exponentShift      = 48
	maxExponent        = 8000
	// maxNumberText spares long values the attempt.
	maxNumberText = 400
)

// parseNumber reads a decimal such as -12, 007, .5 or 1.20e+3.
func parseNumber(text []byte) (Value, bool) {
	if len(text) == 0 || len(text) > maxNumberText {
		return Value{}, false
	}
	negative := text[0] == '-'
	if negative || text[0] == '+' {
		text = text[1:]
	}
	whole, rest := cutDigits(text)
	var fraction []byte
	if len(rest) > 0 && rest[0] == '.' {
		fraction, rest = cutDigits(rest[1:])
	}
	exponent, ok := parseExponent(rest)
	if !ok || len(whole)+len(fraction) == 0 {
		return Value{}, false
	}
	digits := bytes.TrimLeft(append(append(make([]byte, 0, 64), whole...), fraction...), "0")
	exponent += len(digits) - len(fraction)
	digits = bytes.TrimRight(digits, "0")
	switch {
	case len(digits) == 0:
		return Value{Hi: kindPositive}, true
	case len(digits) > MaxDigits || exponent <= -maxExponent || exponent >= maxExponent:
		return Value{}, false
	}
	hi := uint64(exponent+maxExponent)<<exponentShift | decimal(digits, 0, hiDigits)
	lo := decimal(digits, hiDigits, MaxDigits)
	if negative {
		return Value{Hi: kindNegative | ^hi&payload, Lo: ^lo}, true
	}
	return Value{Hi: kindPositive | hi, Lo: lo}, true
}

func cutDigits(text []byte) (digits, rest []byte) {
	n := 0
	for n < len(text) && '0' <= text[n] && text[n] <= '9' {
		n++
	}
	return text[:n], text[n:]
}

// parseExponent reads all that follows a number's digits.
func parseExponent(text []byte) (int, bool) {
	if len(text) == 0 {
		return 0, true
	}
	if text[0] != 'e' && text[0] != 'E' {
		return 0, false
	}
	exponent, err := strconv.ParseInt(string(text[1:]), 10, 16)
	return int(exponent), err == nil
}

// decimal returns the number that a stretch of digits spells, with zeros past their end.
func decimal(digits []byte, from, to int) (n uint64) {
	for i := from; i < to; i++ {
		n *= 10
		if i < len(digits) {
			n += uint64(digits[i] - '0')
		}
	}
	return n
}

// FormatFloat writes a floating-point number of so many bits as the shortest decimal that gives it back.
// It fails for NaN and the infinities.
func FormatFloat(x float64, bits int) (text string, ok bool) {
	format := byte('f')
	if size := math.Abs(x); size != 0 && (size < 1e-9 || size >= 1e21) {
		format = 'g'
	}
	return strconv.FormatFloat(x, format, -1, bits), !math.IsNaN(x) && !math.IsInf(x, 0)
}
