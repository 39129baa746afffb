package display

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

func sources(out io.Writer, ages []*wire.SourceAge) error {
	if len(ages) == 0 {
		return nil
	}
	rows := [][]string{{"SOURCE", "KIND", "AGE", "MAX LAG", "WAITS FOR"}}
	for _, source := range ages {
		maxLag := "-"
		if source.MaxLagMicros > 0 {
			maxLag = wholeSeconds(source.MaxLagMicros)
		}
		waitsFor := cmp.Or(Safe(strings.Join(source.WaitsFor, ", ")), "-")
		rows = append(rows, []string{source.Name, Safe(source.Kind), wholeSeconds(source.AgeMicros), maxLag, waitsFor})
	}
	fmt.Fprintln(out)
	return table(out, rows)
}

func wholeSeconds(micros int64) string {
	return (time.Duration(micros) * time.Microsecond).Round(time.Second).String()
}

type sourceJSON struct {
	Name     string   `json:"name"`
	Kind     string   `json:"kind"`
	Age      float64  `json:"age_seconds"`
	MaxLag   float64  `json:"max_lag_seconds,omitempty"`
	WaitsFor []string `json:"waits_for,omitempty"`
}

func sourcesJSON(ages []*wire.SourceAge) []sourceJSON {
	all := []sourceJSON{}
	for _, source := range ages {
		all = append(all, sourceJSON{source.Name, source.Kind, float64(source.AgeMicros) / 1e6, float64(source.MaxLagMicros) / 1e6, source.WaitsFor})
	}
	return all
}
