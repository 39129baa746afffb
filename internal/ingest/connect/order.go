package connect

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
)

// Somebody leaves a group, and a file is then opened to that group. New rules over old members would serve her the file.
// So a share opens nothing until its directories have ended a pass that began after it read that thing.
//
// No clock decides this. The share puts a random word in its note. A directory reads the notes before each pass, and
// repeats their words when it renews its lease. See journal/a-share-waits-for-its-directories.md.

// A Directory is a Source that says who is in the groups that shares name.
type Directory interface {
	// Domains returns the SID of the last pass's domain, or "" if it has none, and the SIDs of those whose accounts that admits.
	Domains() (own string, trusted []string)
}

// answer fills in a directory's note, from the notes as they were before its pass.
func (n *Note) answer(d Directory, before map[string]Note) {
	n.Domain, n.Trusts = d.Domains()
	n.Answers = map[string]string{}
	for share, note := range before {
		if note.Question != "" {
			n.Answers[share] = note.Question
		}
	}
}

// directoriesOf returns the names of those whose accounts may log in to a domain's servers, in order.
func directoriesOf(domain string, notes map[string]Note) (names []string) {
	var admitted []string
	for _, note := range notes {
		if note.Domain == domain {
			admitted = slices.Concat(admitted, []string{domain}, note.Trusts)
		}
	}
	for name, note := range notes {
		if slices.Contains(admitted, note.Domain) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// AwaitDirectories returns once each directory of a server's domain has ended a pass that began after the call.
func AwaitDirectories(ctx context.Context, config Config, domain string) error {
	const firstPause, longestPause = 20 * time.Millisecond, 500 * time.Millisecond
	question := rand.Text()
	var advance func(int)
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		notes, err := readNotes(ctx, config.Cluster)
		if err != nil {
			return err
		}
		directories := directoriesOf(domain, notes)
		if len(directories) == 0 {
			return fmt.Errorf("the server is in %s, and no connected directory has that domain; nothing opens until one has", domain)
		}
		behind := slices.DeleteFunc(directories, func(name string) bool { return notes[name].Answers[config.Name] == question })
		if own := notes[config.Name]; own.Question != question || !slices.Equal(own.WaitsFor, behind) {
			own.Question, own.WaitsFor = question, behind
			request := &picketv1.WritePermissionsRequest{RequestId: rand.Text(), Source: NotePrefix + config.Name, SourceNote: own.encode(config)}
			if _, err := Patiently(ctx, config.Cluster.WritePermissions, request); err != nil {
				return fmt.Errorf("asking for a pass of the directory: %w", err)
			}
			advance = nil
		}
		if len(behind) == 0 {
			return nil
		}
		if advance == nil {
			advance = config.Progress("waiting for picket connect to read "+strings.Join(behind, " and ")+" again", len(behind))
		}
		advance(0)
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}
