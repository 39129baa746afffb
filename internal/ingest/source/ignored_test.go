package source

import (
	"encoding/binary"
	"path/filepath"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
)

func TestAnIgnoredColumnTakesNoExpiryWithIt(t *testing.T) {
	type dated struct {
		ID      string    `parquet:"id"`
		Text    string    `parquet:"text"`
		Until   time.Time `parquet:"valid_until,timestamp"`
		Bis     string    `parquet:"gültig_bis"`
		Exp     int64     `parquet:"exp"`
		Created time.Time `parquet:"created_at,timestamp"`
		Pages   int32     `parquet:"pages"`
		Extra   struct {
			Fin int32 `parquet:"fin,date"`
		} `parquet:"extra"`
	}
	past, path := time.Date(2020, 1, 31, 0, 0, 0, 0, time.UTC), filepath.Join(t.TempDir(), "a.parquet")
	require.NoError(t, parquet.WriteFile(path, []dated{{ID: "a", Text: "flood", Until: past, Bis: "31.01.2020", Exp: past.Unix(), Created: past, Pages: 12}}))
	read := func(merelyIgnored string) error {
		flags := []string{"created_at", "pages", merelyIgnored}
		for _, name := range []string{"valid_until", "gültig_bis", "exp", "extra"} {
			if name != merelyIgnored {
				flags = append(flags, name+"=no-end")
			}
		}
		_, err := readAll(Parquet(path, Options{IgnoredColumns: flags}))
		return err
	}
	require.NoError(t, read("pages"))
	for _, name := range []string{"valid_until", "gültig_bis", "exp", "extra"} {
		require.ErrorContains(t, read(name), "may say when this document ends", name)
	}
}

func TestAnIgnoredColumnMayNotEndADocumentInWords(t *testing.T) {
	read := func(heading, suffix string, value any) error {
		node := parquet.String()
		if _, isBool := value.(bool); isBool {
			node = parquet.Leaf(parquet.BooleanType)
		}
		schema := parquet.NewSchema("row", parquet.Group{"id": parquet.String(), "text": parquet.String(), heading: node})
		path := filepath.Join(t.TempDir(), "a.parquet")
		require.NoError(t, parquet.WriteFile(path, []map[string]any{{"id": "a", "text": "flood", heading: value}}, schema))
		_, err := readAll(Parquet(path, Options{IgnoredColumns: []string{heading + suffix}}))
		return err
	}
	for heading, value := range map[string]any{"note": "left the company", "valid_until": "end of last year", "expired": true, "active": false} {
		require.ErrorContains(t, read(heading, "", value), "may say when this document ends", heading)
		require.NoError(t, read(heading, "=no-end", value), heading)
	}
	for heading, value := range map[string]any{"note": " ", "valid_until": "never", "expired": false, "claim_id": "C-17", "created": "2020-01-31"} {
		require.NoError(t, read(heading, "", value), heading)
	}
}

func TestAnIgnoredEndIsSeenInAnyTypeOfNumber(t *testing.T) {
	type numbered struct {
		ID      string  `parquet:"id"`
		Text    string  `parquet:"text"`
		Decimal [4]byte `parquet:"valid_to,decimal(0:8)"`
		Days    float32 `parquet:"until"`
	}
	path, row := filepath.Join(t.TempDir(), "a.parquet"), numbered{ID: "a", Text: "flood", Days: 43831}
	binary.BigEndian.PutUint32(row.Decimal[:], 20200101)
	require.NoError(t, parquet.WriteFile(path, []numbered{row}))
	for _, flags := range [][]string{{"valid_to", "until=no-end"}, {"valid_to=no-end", "until"}} {
		_, err := readAll(Parquet(path, Options{IgnoredColumns: flags}))
		require.ErrorContains(t, err, "may say when this document ends", flags)
	}
}
