package gateway

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAShareThatWaitsNamesItsDirectoriesEvenInItsFirstPass(t *testing.T) {
	then := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, note := range []connect.Note{{}, {ReadAt: then, Until: then.Add(time.Hour)}} {
		note.Kind, note.Question, note.WaitsFor = "smb", "word", []string{"staff"}
		stored, _ := json.Marshal(note)
		staff, _ := json.Marshal(connect.Note{Domain: "A"})
		ages := new(sourceNotes).ages(map[string][]byte{connect.NotePrefix + "claims": stored, connect.NotePrefix + "staff": staff}, then)
		require.Len(t, ages, 1)
		require.Equal(t, "claims smb 0 [staff]", fmt.Sprint(ages[0].Name, " ", ages[0].Kind, " ", ages[0].AgeMicros, ages[0].WaitsFor))
	}
}

// A share's connector that is killed while it waits leaves its note as it was.
func TestADirectoryThatHasAnsweredIsNotWaitedFor(t *testing.T) {
	then := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	notes := map[string][]byte{}
	for name, note := range map[string]connect.Note{
		"claims": {Question: "new", WaitsFor: []string{"abroad", "retired", "staff"}},
		"abroad": {Domain: "B", Answers: map[string]string{"claims": "old", "other": "new"}},
		"staff":  {Domain: "A", Answers: map[string]string{"claims": "new"}},
	} {
		note.ReadAt, note.Until = then, then.Add(time.Hour)
		notes[connect.NotePrefix+name], _ = json.Marshal(note)
	}
	notes[connect.NotePrefix+"retired"] = []byte("{}")
	sources := new(sourceNotes)
	for range 2 {
		require.Equal(t, []string{"abroad"}, sources.ages(notes, then)[1].WaitsFor)
	}
}

func TestEachSourcesAgeComesFromItsNote(t *testing.T) {
	then := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	lease, _ := json.Marshal(connect.Note{Format: 1, Kind: "smb", ReadAt: then, Until: then.Add(time.Hour)})
	imported, _ := rules.Note{History: age.History{Newest: then}}.Encode()
	synced, _ := rules.Note{History: age.History{Newest: then}}.WithSync().Encode()
	notes := map[string][]byte{connect.NotePrefix + "claims": lease, "hr": synced, "once": imported, "other": []byte("cursor 7"), "empty": {}}
	var sources sourceNotes
	for minutes, warnings := range map[int64]int{59: 0, 60: 1} {
		status := &wire.NodeStatus{}
		reportSources(sources.ages(notes, then.Add(time.Duration(minutes)*time.Minute)), status)
		var said []string
		for _, s := range status.Sources {
			require.Equal(t, minutes*60e6, s.AgeMicros)
			said = append(said, fmt.Sprintf("%s %s %d", s.Name, s.Kind, s.MaxLagMicros/1e6))
		}
		require.Equal(t, []string{"claims smb 3600", "hr sync 0", "once import 0"}, said)
		require.Len(t, status.Warnings, warnings)
	}
}
