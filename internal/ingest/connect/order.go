package connect

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
)

// Somebody leaves a group, and a file is then opened to that group. New rules over old members would serve her the file.
// So a share opens nothing until its directories have ended a pass that began after it read that thing.
//
// The other way round, a file is closed to a group, and somebody then joins that. New members under old rules would serve it.
// So a directory opens nothing in a share until that has ended a walk that began after it read that change.
//
// No clock decides this. One side puts a random word in its note. The other reads the notes before each reading, and
// repeats their words after it. Neither stops closing or answering while it waits.
// See journal/a-share-waits-for-its-directories.md, and journal/a-joiner-waits-for-the-shares.md.

// A Directory is a Source that says who is in the groups that shares name.
type Directory interface {
	// Domains returns the SID of the last pass's domain, or "" if it has none, and the SIDs of those whose accounts that admits.
	Domains() (own string, trusted []string)
	// Question returns the word that the shares are to repeat, or "".
	Question() string
}

// questionsOf returns those that some of the sources have asked.
func questionsOf(notes map[string]Note, counts func(Note) bool) map[string]string {
	questions := map[string]string{}
	for name, note := range notes {
		if note.Question != "" && counts(note) {
			questions[name] = note.Question
		}
	}
	return questions
}

// Shares returns their notes from before the pass.
func (t *Turn) Shares() map[string]Note {
	shares := maps.Clone(t.first.notes)
	maps.DeleteFunc(shares, func(_ string, note Note) bool { return !note.isShare() })
	return shares
}

// HearDirectories comes before a share's walk. Its result must be called once that has ended, and all that it closes is written.
func (t *Turn) HearDirectories(ctx context.Context) (answer func(context.Context) error, _ error) {
	b, err := readBoard(ctx, t.config.Cluster)
	questions := questionsOf(b.notes, func(note Note) bool { return note.Domain != "" })
	return func(ctx context.Context) error {
		if len(questions) == 0 || maps.Equal(questions, b.notes[t.config.Name].Answers) {
			return nil
		}
		_, err := t.write(ctx, &picketv1.WritePermissionsRequest{Source: RuleSource}, closes, func(note *Note) { note.Answers = questions })
		return err
	}, err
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
func (t *Turn) AwaitDirectories(ctx context.Context, domain string) error {
	const firstPause, longestPause = 20 * time.Millisecond, 500 * time.Millisecond
	config, question := t.config, rand.Text()
	var advance func(int)
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		b, err := readBoard(ctx, config.Cluster)
		if err != nil {
			return err
		}
		directories := directoriesOf(domain, b.notes)
		if len(directories) == 0 {
			return fmt.Errorf("the server is in %s, and no connected directory has that domain; nothing opens until one has", domain)
		}
		behind := slices.DeleteFunc(directories, func(name string) bool { return b.notes[name].Answers[config.Name] == question })
		if own := b.notes[config.Name]; own.Question != question || !slices.Equal(own.WaitsFor, behind) {
			if err := t.amend(ctx, func(note *Note) { note.Question, note.WaitsFor = question, behind }); err != nil {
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
