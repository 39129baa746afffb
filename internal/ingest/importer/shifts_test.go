package importer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMovesWithManyWallsAreWrittenInParts(t *testing.T) {
	const walls, parts = 250, 100
	s := newSite(t)
	s.importRecords("", record{id: "whole", text: []string{"text"}})
	for i := range walls {
		s.relate("doc:whole", "blocked", fmt.Sprint("user:u", i))
	}
	var night []record
	for i := range parts {
		night = append(night, record{id: fmt.Sprint(i), text: []string{"text"}, from: []string{"whole"}})
	}
	before := len(s.wallRows())
	had, most := before, 0
	s.around = func(write func() error) error {
		err := write()
		has := len(s.wallRows())
		had, most = has, max(most, has-had)
		return err
	}
	s.importRecords("", night...)
	require.Equal(t, walls*parts, had-before)
	require.LessOrEqual(t, most, 20_000)
}

func TestAdviceThatLettersQuoteIsStillMerged(t *testing.T) {
	for _, quoted := range [][]string{{"advice"}, {"advice", "facts", "visit"}} {
		s := newSite(t)
		s.sendsEndedIDs = true
		file := record{id: "file", text: []string{"facts", "visit"}}
		summary := record{id: "summary", text: []string{"own", "facts", "visit"}, from: []string{"file"}, day: 1}
		s.importRecords("doc:file,viewer,user:lee\ndoc:summary,viewer,user:lee\n", file, record{id: "summary", text: summary.text[:1]})
		s.importRecords("", file, summary)
		s.relate("doc:summary", "viewer", "user:ana")
		file.text = append(file.text, "advice")
		others := []record{file}
		for i := range 5 {
			others = append(others, record{id: fmt.Sprint("letter", i), text: quoted})
		}
		s.importRecords("", append(others, summary)...)
		require.Equal(t, []string{"ana", "lee"}, s.readersOf("summary"))
		summary.text, summary.day = append(summary.text, "advice"), 2
		s.importRecords("", append(others, summary)...)
		require.Equal(t, []string{"lee"}, s.readersOf("summary"), quoted)
	}
}
