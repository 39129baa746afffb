package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func file(t *testing.T, name string, lines ...string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	if filepath.Ext(name) == ".csv" || name == "walls.txt" {
		lines = append(lines, "")
	}
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return path
}

func line(id, text string, more ...string) string {
	return fmt.Sprintf(`{%s"id": %q, "chunks": [{"text": %q}]}`, strings.Join(append(more, ""), ", "), id, text)
}

// run imports, and returns the calls that it made.
func run(t *testing.T, f *fake, options Options, paths ...string) (*Report, []string) {
	t.Helper()
	f.log = nil
	report, err := Import(t.Context(), f, paths, options)
	require.NoError(t, err)
	return report, f.log
}

func TestAGrantComesAfterTheVersionThatItIsMeantFor(t *testing.T) {
	f := newFake(t)
	run(t, f, Options{}, file(t, "d.jsonl", line("old", "secret")))
	report, calls := run(t, f, Options{},
		file(t, "d.jsonl", line("new", "text"), line("old", "redacted")),
		file(t, "grants.csv", "doc:old,viewer,group:all"),
		file(t, "walls.txt", "object\trelation\tsubject", "doc:old\tblocked\tuser:ana"))
	require.Equal(t, []string{"doc:old,blocked,user:ana", "put old v2", "doc:old,viewer,group:all", "put new v1", "await [p v]"}, calls)
	require.Equal(t, &Report{Permissions: 2, PermissionsChanged: 2, Added: 1, Replaced: 1, Chunks: 2}, report)
}

func TestAnErrorInAnyFileWritesNothing(t *testing.T) {
	var many []string
	for i := range 3 * batchItems {
		many = append(many, line(fmt.Sprint("d", i), "text"))
	}
	good := []string{file(t, "p.csv", "doc:d1,viewer,user:ana"), file(t, "good.jsonl", many...)}
	many[1500], many[2999] = `{"id": "x"}`, "{"
	for want, paths := range map[string][]string{
		`bad.jsonl:1501: document "x": it has 0 chunks`:      {file(t, "bad.jsonl", many...)},
		`again.jsonl:1: document "d7" appears twice, first `: append(good[:2:2], file(t, "again.jsonl", line("d7", "other"))),
		`c.csv:1: "folder:a,parent,folder:a" would put`:      append(good[:2:2], file(t, "c.csv", "folder:a,parent,folder:a")),
		"no such file": append(good[:2:2], "absent.csv"),
		"workbook":     append(good[:2:2], file(t, "p.xlsx", "PK\x03\x04")),
	} {
		f := newFake(t)
		_, err := Import(t.Context(), f, paths, Options{})
		require.ErrorContains(t, err, want)
		require.Empty(t, f.log)
	}
}

func TestWhatBecomesOfAStoredDocument(t *testing.T) {
	retract := func(f *fake) error { return f.Retract("a", 0) }
	// The tokens of the first put, and of the retraction.
	const stale, fresh = `"based_on": "v1 3"`, `"based_on": "v1 4"`
	for name, c := range map[string]struct {
		first, second string
		between       func(*fake) error
		options       Options
		want          Report
	}{
		"same":            {first: line("a", "t", `"expires_at": "2030-01-01T00:00:00.0000019Z"`), want: Report{Unchanged: 1}},
		"expiry kept":     {first: line("a", "t", `"expires_at": "2030-01-01"`), second: line("a", "t"), want: Report{Unchanged: 1}},
		"expiry cleared":  {first: line("a", "t", `"expires_at": "2030-01-01"`), second: line("a", "t", `"never_expires": true`), want: Report{Replaced: 1}},
		"new metadata":    {first: line("a", "t"), second: line("a", "t", `"metadata": {"k": ""}`), want: Report{Replaced: 1}},
		"expected, again": {first: line("a", "t", `"expected_version": 0`), want: Report{Unchanged: 1}},
		"older source":    {first: line("a", "t", `"source_version": 5`), second: line("a", "u", `"source_version": 4`), want: Report{Outdated: 1}},
		"retracted":       {first: line("a", "t"), between: retract, want: Report{Retracted: 1}},
		"old reinstate":   {first: line("a", "t", `"reinstate": true`), between: retract, want: Report{Retracted: 1}},
		"no based_on":     {first: line("a", "t"), second: line("a", "t", `"reinstate": true, "expected_version": 1`), between: retract, want: Report{Retracted: 1}},
		"stale based_on":  {first: line("a", "t"), second: line("a", "t", `"reinstate": true, "expected_version": 1`, stale), between: retract, want: Report{Retracted: 1}},
		"meant reinstate": {first: line("a", "t"), second: line("a", "t", `"reinstate": true, "expected_version": 1`, fresh), between: retract, want: Report{Replaced: 1}},
		"the flag":        {first: line("a", "t"), between: retract, options: Options{Reinstate: true}, want: Report{Replaced: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFake(t)
			run(t, f, Options{}, file(t, "d.jsonl", c.first))
			if c.between != nil {
				require.NoError(t, c.between(f))
			}
			report, _ := run(t, f, c.options, file(t, "d.jsonl", cmp.Or(c.second, c.first)))
			require.Len(t, report.HeldDocuments, c.want.Retracted)
			report.HeldDocuments, report.Chunks = nil, 0
			require.Equal(t, c.want, *report)
			stored, err := f.ListDocuments(t.Context(), &picketv1.ListDocumentsRequest{})
			require.NoError(t, err)
			require.EqualValues(t, 1+c.want.Replaced, stored.Documents[0].Version)
		})
	}
}

func TestARetractionThatRacesWithThePutWins(t *testing.T) {
	f := newFake(t)
	run(t, f, Options{}, file(t, "d.jsonl", line("a", "one")))
	f.beforePut = func() error { return f.Retract("a") }
	report, calls := run(t, f, Options{}, file(t, "d.jsonl", line("a", "two"), line("b", "two")))
	require.Equal(t, []string{"put b v1", "await [v]"}, calls)
	require.Equal(t, 1, report.Retracted)
}

func TestOverloadIsWaitedOutAndOtherFailuresAreExplained(t *testing.T) {
	f, path := newFake(t), file(t, "d.jsonl", line("a", "t"))
	f.beforePut = func() error { return connect.NewError(connect.CodeUnavailable, errors.New("no majority")) }
	_, err := Import(t.Context(), f, []string{path}, Options{})
	require.ErrorContains(t, err, "run the same command again")
	f.beforePut = func() error { return connect.NewError(connect.CodeResourceExhausted, errors.New("busy")) }
	report, _ := run(t, f, Options{}, path)
	require.Equal(t, 1, report.Added)
}

func TestFoldersMirrorTheTreeUnlessARowSaysOtherwise(t *testing.T) {
	root := filepath.Dir(filepath.Dir(file(t, "book/home/a.md", "text")))
	require.NoError(t, os.WriteFile(filepath.Join(root, "b.txt"), []byte("text"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(root, "blank.txt"), []byte("\n"), 0o600))
	report, calls := run(t, newFake(t), Options{Folders: true}, root, file(t, "p.csv", "doc:book/b.txt,parent,folder:vault"))
	require.Subset(t, calls, []string{"doc:book/b.txt,parent,folder:vault", "doc:book/home/a.md,parent,folder:book/home", "folder:book/home,parent,folder:book"})
	require.NotContains(t, calls, "doc:book/b.txt,parent,folder:book")
	require.Equal(t, 2, report.Added)
	require.Contains(t, report.Warnings[0], "blank.txt")
}

func TestALostListingStartsAfresh(t *testing.T) {
	f := newFake(t)
	run(t, f, Options{}, file(t, "p.csv", "doc:a,viewer,user:gone", "doc:a,level,3"))
	f.beforePage = func() error {
		f.permissions = f.permissions[1:]
		return connect.NewError(connect.CodeAborted, errors.New("lost"))
	}
	var out bytes.Buffer
	require.NoError(t, Export(t.Context(), f, &out))
	require.Equal(t, "object,relation,subject\ngroup:picket-export,known,true\ndoc:a,known,true\ndoc:a,level,3\n", out.String())
}
