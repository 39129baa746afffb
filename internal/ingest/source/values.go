package source

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"larkmoor.example/picket/internal/ingest/dates"
)

// A Parquet value means what its logical type says. The same 32 bits may be an unsigned
// number, a decimal or a date, so nothing here goes by the physical type alone.

func logicalType(t parquet.Type) any {
	if logical := t.LogicalType(); logical != nil && logical.Value != nil {
		return logical.Value
	}
	return nil
}

// holdsText includes plain bytes, which older writers use for strings.
func holdsText(t parquet.Type) bool {
	switch logicalType(t).(type) {
	case nil, *format.StringType, *format.EnumType, *format.JsonType:
		return t.Kind() == parquet.ByteArray || t.Kind() == parquet.FixedLenByteArray
	}
	return false
}

func holdsHalves(t parquet.Type) bool {
	_, halves := logicalType(t).(*format.Float16Type)
	return halves && t.Length() == 2
}

func isInterval(t parquet.Type) bool {
	older := t.ConvertedType()
	return older != nil && *older == deprecated.Interval
}

// A speller writes a value as text.
type speller func(parquet.Value) (string, error)

func spellText(v parquet.Value) (string, error) { return string(v.ByteArray()), nil }

// spellerFor returns nil for a type whose values have no one spelling, such as timestamps.
func spellerFor(t parquet.Type) speller {
	if holdsText(t) {
		return spellText
	}
	switch logicalType(t).(type) {
	case *format.UUIDType:
		return func(v parquet.Value) (string, error) {
			id, err := uuid.FromBytes(v.ByteArray())
			return id.String(), err
		}
	case *format.DateType:
		return func(v parquet.Value) (string, error) { return dayOf(v).Format(time.DateOnly), nil }
	}
	return numberSpellerFor(t)
}

// numberSpellerFor returns nil for a type that holds no numbers.
func numberSpellerFor(t parquet.Type) speller {
	switch logical := logicalType(t).(type) {
	case *format.DecimalType:
		if logical.Scale < 0 || logical.Scale > maxDecimalScale {
			return nil
		}
		return func(v parquet.Value) (string, error) { return spellDecimal(v, int(logical.Scale)), nil }
	case *format.IntType:
		if !logical.IsSigned {
			return spellUnsigned
		}
	case nil:
	default:
		return nil
	}
	switch t.Kind() {
	case parquet.Int32, parquet.Int64:
		return func(v parquet.Value) (string, error) { return strconv.FormatInt(signed(v), 10), nil }
	case parquet.Float:
		return func(v parquet.Value) (string, error) { return spellWhole(float64(v.Float()), 1<<24) }
	case parquet.Double:
		return func(v parquet.Value) (string, error) { return spellWhole(v.Double(), 1<<53) }
	default:
		return nil
	}
}

func signed(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}

func spellUnsigned(v parquet.Value) (string, error) {
	if v.Kind() == parquet.Int32 {
		return strconv.FormatUint(uint64(v.Uint32()), 10), nil
	}
	return strconv.FormatUint(v.Uint64(), 10), nil
}

// spellWhole takes floats because pandas makes them of any integers that have a gap.
// From limit on, several integers share one float.
func spellWhole(x, limit float64) (string, error) {
	if x != math.Trunc(x) || math.Abs(x) >= limit {
		return "", fmt.Errorf("the floating-point number %v may have been rounded; store it as a string or an integer", x)
	}
	return strconv.FormatInt(int64(x), 10), nil
}

// float16Of reads a sign, 5 bits of exponent and 10 of fraction. An infinity gives NaN, which is refused alike.
func float16Of(v parquet.Value) float32 {
	bits := binary.LittleEndian.Uint16(v.ByteArray())
	sign, exponent, fraction := 1-2*float64(bits>>15), int(bits>>10&0x1f), float64(bits&0x3ff)
	switch exponent {
	case 0:
		return float32(sign * math.Ldexp(fraction, -24))
	case 0x1f:
		return float32(math.NaN())
	}
	return float32(sign * math.Ldexp(1024+fraction, exponent-25))
}

// maxDecimalScale is beyond any writer's, and keeps a damaged schema from costing much.
const maxDecimalScale = 1000

// spellDecimal writes no zeros after the last digit of a fraction, so 1042.000 is 1042.
func spellDecimal(v parquet.Value, scale int) string {
	unscaled := new(big.Int)
	if v.Kind() == parquet.Int32 || v.Kind() == parquet.Int64 {
		unscaled.SetInt64(signed(v))
	} else if raw := v.ByteArray(); len(raw) > 0 {
		unscaled.SetBytes(raw)
		if raw[0] >= 0x80 { // two's complement
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(raw))))
		}
	}
	if scale == 0 {
		return unscaled.String()
	}
	divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	text := new(big.Rat).SetFrac(unscaled, divisor).FloatString(scale)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

func dayOf(v parquet.Value) time.Time { return time.Unix(0, 0).UTC().AddDate(0, 0, int(v.Int32())) }

// A timeReader returns the instant that a value means.
type timeReader func(parquet.Value) (time.Time, error)

// timeReaderFor returns nil for a type that holds no times.
func timeReaderFor(t parquet.Type, zone *time.Location) timeReader {
	if holdsText(t) {
		return func(v parquet.Value) (time.Time, error) { return dates.Parse(string(v.ByteArray()), zone) }
	}
	if t.Kind() == parquet.Int96 { // Spark means UTC by these, and Impala the local time
		return func(v parquet.Value) (time.Time, error) { return dates.OnClocksOf(zone, int96Time(v)) }
	}
	switch logical := logicalType(t).(type) {
	case *format.DateType:
		return func(v parquet.Value) (time.Time, error) { return dates.StartOfDay(zone, dayOf(v)), nil }
	case *format.TimestampType:
		toTime := timestampUnit(logical)
		switch {
		case toTime == nil:
			return nil
		case logical.IsAdjustedToUTC:
			return func(v parquet.Value) (time.Time, error) { return toTime(v.Int64()), nil }
		}
		return func(v parquet.Value) (time.Time, error) { return dates.OnClocksOf(zone, toTime(v.Int64()).UTC()) }
	}
	return nil
}

// timestampUnit returns nil for a unit that is unknown.
func timestampUnit(t *format.TimestampType) func(int64) time.Time {
	switch t.Unit.Value.(type) {
	case *format.MilliSeconds:
		return time.UnixMilli
	case *format.MicroSeconds:
		return time.UnixMicro
	case *format.NanoSeconds:
		return func(nanoseconds int64) time.Time { return time.Unix(0, nanoseconds) }
	}
	return nil
}

// int96Time reads the nanoseconds into a day, and then that day's Julian number.
func int96Time(v parquet.Value) time.Time {
	const julianDayOf1970 = 2440588
	words := v.Int96()
	nanoseconds := int64(words[1])<<32 | int64(words[0])
	return time.Unix(0, nanoseconds).UTC().AddDate(0, 0, int(words[2])-julianDayOf1970)
}
