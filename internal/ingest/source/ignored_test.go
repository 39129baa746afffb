package source

import (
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
