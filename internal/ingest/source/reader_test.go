package source

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/convert"
	"larkmoor.example/picket/internal/ingest/extract"
	"larkmoor.example/picket/internal/text/metadata"
)

func sample(t testing.TB, name string) []byte {
	data, err := os.ReadFile("testdata/share/" + name)
	require.NoError(t, err)
	return data
}

func readBytes(t testing.TB, name string, data []byte) (Content, error) {
	return NewReader(t.Context(), ReaderOptions{}).Read(name, data, nil)
}

// chunksIn gives each chunk with its metadata.
func chunksIn(c Content) (chunks []string) {
	for _, chunk := range c.Document.GetChunks() {
		chunks = append(chunks, strings.TrimSuffix(fmt.Sprint(chunk.Text, " ", chunk.Metadata), " map[]"))
	}
	return chunks
}

// The samples say SECRET wherever a reader sees nothing.
func TestEachFormatGivesWhatItShows(t *testing.T) {
	schedule := func(label string) []string {
		return []string{
			"Loss\n\nItem | Cost | Bought\n\nOak flooring in the hall | £1,200.50 | 14 Mar 2024\n\n" +
				"Walnut sideboard that the water has lifted from its plinth | | 2 Nov 2019 map[" + label + "sheet:Loss]",
			"| £30.00\n\n[…] | £99.00\n\nTotal | £1,299.50 map[" + label + "headings:Item | Cost | Bought sheet:Loss]",
			"Visits\n\nThe kitchen was dry on the second visit. map[" + label + "sheet:Visits]",
		}
	}
	const envelope = "Message from Zofia Wójcik <zofia@example.org> to claims@example.com, Broker <desk@example.net> on 2026-03-03 at 08:30 UTC about "
	for name, want := range map[string][][]string{
		"schedule.xlsx": {schedule("")},
		"review.pptx":   {{"Winter losses\n\nFrozen pipes doubled in January. map[slide:1]", "Peril | Claims\n\nSubsidence | 14 map[slide:3]"}},
		"drying-bill.eml": {
			{envelope + "Zalana piwnica: drying bill", "The dehumidifiers ran for nine days."},
			schedule("attachment:schedule.xlsx "),
			{envelope + "Plumber map[attachment:message.eml]", "The plumber from Łódź found a split joint. map[attachment:message.eml]"},
			{"Was the stopcock\nclosed? map[attachment:message.eml]"},
		},
		"roof.msg": {
			{"Message from Zofia Wójcik <zofia@example.org> to Claims <claims@example.com> on 2026-03-03 at 08:30 UTC about Roof estimate"},
			{"The roofer in Łódź wants €900."},
			schedule("attachment:schedule.xlsx "),
			{"Message from Roofer about Gutters map[attachment:Gutters]", "The gutters were cleared in autumn. map[attachment:Gutters]"},
		},
	} {
		got, err := readBytes(t, name, sample(t, name))
		require.NoError(t, err, name)
		var chunks []string
		for _, some := range want {
			chunks = append(chunks, some...)
		}
		require.Equal(t, chunks, chunksIn(got), name)
		require.NotContains(t, fmt.Sprint(got.Document, got.Doubts), "SECRET", name)
	}

	got, _ := readBytes(t, "a.eml", sample(t, "drying-bill.eml"))
	require.Equal(t, "Zalana piwnica: drying bill", got.Document.Title)
	require.Equal(t, map[string]string{"from": "Zofia Wójcik <zofia@example.org>", "sent": "2026-03-03T08:30:00Z"}, got.Document.Metadata)
	require.Equal(t, []string{"claims@example.com", "Broker <desk@example.net>"}, metadata.Items(got.Document.MetadataLists["to"]))
	require.Contains(t, strings.Join(got.Doubts, "\n"), `its attachment "photos.zip" is left out`)
}

func TestTheFormsOfAMessage(t *testing.T) {
	multipart := func(kind string, parts ...string) string {
		return "Content-Type: multipart/" + kind + "; boundary=--=_b\n\n----=_b\n" + strings.Join(parts, "\n----=_b\n") + "\n----=_b--\n"
	}
	for name, c := range map[string]struct{ rest, want string }{
		"flowed":          {"Content-Type: text/plain; format=flowed\n\n> The roof \n> leaks.\n>> Does it?\nYes.", "The roof leaks.\n\nDoes it?\n\nYes."},
		"HTML first":      {multipart("alternative", "Content-Type: text/html\n\n<p>Shown", "\nSECRET"), "Shown"},
		"all of it pale":  {multipart("alternative", "\nSECRET", "Content-Type: text/html\n\n<p style=color:white>SECRET"), ""},
		"a named form":    {multipart("alternative", "Content-Type: text/plain; name=a.txt\n\nSECRET", "Content-Type: text/html\n\n<p>Shown"), "Shown"},
		"a page's parts":  {multipart("related", "Content-Type: text/html\n\n<p>Shown", "Content-Type: text/html\nContent-Id: <a>\n\nSECRET"), "Shown"},
		"a later start":   {multipart(`related; start="<b>"`, "Content-Id: <a>\n\nSECRET", "Content-Id: <b>\n\nShown"), "Shown"},
		"a bounce":        {multipart("report", "\nUndelivered.", "Content-Type: text/rfc822-headers\n\nBcc: SECRET"), "Undelivered."},
		"a bare name":     {multipart("mixed", "Content-Type: application/octet-stream; name=my notes.txt\n\nNoted."), "Noted."},
		"unknown letters": {"Content-Type: text/plain; charset=x-none\n\nSECRET \xe9", ""},
	} {
		got, err := readBytes(t, "a.eml", []byte("From x\nSubject: S\n"+c.rest))
		require.NoError(t, err, name)
		var texts []string
		for _, chunk := range got.Document.Chunks[1:] {
			texts = append(texts, chunk.Text)
		}
		require.Equal(t, c.want, strings.Join(texts, "\n\n"), name)
		require.True(t, c.want != "" || len(got.Doubts) > 0, name)
	}
	_, err := readBytes(t, "a.eml", []byte("Subject: S\n"+multipart("encrypted", "\nx")))
	require.ErrorIs(t, err, extract.ErrLocked)
	whole := sample(t, "drying-bill.eml")
	want, _ := readBytes(t, "a.eml", whole)
	for _, end := range []string{"\r", "\n"} {
		got, err := readBytes(t, "a.eml", bytes.Replace(whole, []byte("\r\n"), []byte(end), 20))
		require.NoError(t, err)
		require.Equal(t, chunksIn(want), chunksIn(got))
	}
	_, err = readBytes(t, "a.eml", whole[:len(whole)/2])
	require.ErrorContains(t, err, "cut short")
}

// withPart returns an archive in which one part is changed, or added.
func withPart(t testing.TB, data []byte, name string, change func(old string) string) []byte {
	old, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	for _, file := range old.File {
		if file.Name != name {
			require.NoError(t, archive.Copy(file))
		}
	}
	had, _ := fs.ReadFile(old, name)
	part, err := archive.Create(name)
	require.NoError(t, err)
	_, err = io.WriteString(part, change(string(had)))
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	return out.Bytes()
}

func withSheet(t testing.TB, rows string) []byte {
	return withPart(t, sample(t, "schedule.xlsx"), "xl/worksheets/sheet1.xml", func(string) string { return "<worksheet>" + rows + "</worksheet>" })
}

func attached(name string, data []byte) string {
	return fmt.Sprintf("--b\nContent-Disposition: attachment; filename=%s\nContent-Transfer-Encoding: base64\n\n%s\n",
		name, base64.StdEncoding.EncodeToString(data))
}

func messageOf(parts string) []byte {
	return []byte("Subject: S\nContent-Type: multipart/mixed; boundary=b\n\n" + parts + "--b--\n")
}

func TestNestingAndUnpackedSizeAreBounded(t *testing.T) {
	var bomb bytes.Buffer
	archive := zip.NewWriter(&bomb)
	_, err := archive.CreateRaw(&zip.FileHeader{Name: "xl/workbook.xml", Method: zip.Deflate, UncompressedSize64: 1 << 40})
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	for _, c := range []struct {
		name, why string
		data      []byte
	}{
		{"a.xlsx", "unpacks to more than", bomb.Bytes()},
		{"a.pptx", "unpacks to more than", bomb.Bytes()},
		{"a.xlsx", "million cells", withSheet(t, "<sheetData>"+strings.Repeat(`<row><c/></row>`, 5000)+`</sheetData><mergeCell ref="A1:XFD5000"/>`)},
		{"a.xlsx", "million tags", withPart(t, sample(t, "schedule.xlsx"), "xl/sharedStrings.xml", func(had string) string {
			return strings.Replace(had, "</sst>", strings.Repeat("<si/>", 4_000_000)+"</sst>", 1)
		})},
		{"a.xlsx", "a cell has too many", withSheet(t, "<sheetData><row><c><is>"+strings.Repeat("<r/>", 100_001)+"</is></c></row></sheetData>")},
		{"a.xlsx", "nest too deep", withSheet(t, strings.Repeat("<a>", 1000))},
		{"a.xlsx", "out of order", withSheet(t, `<sheetData><row r="2" hidden="1"/><row r="1"/></sheetData>`)},
		{"a.xlsx", "style is malformed", withSheet(t, `<sheetData><row><c s=""><v>1</v></c></row></sheetData>`)},
		{"a.eml", "nest more than", []byte(strings.Repeat("Subject: S\nContent-Type: message/rfc822\n\n", 1000))},
		{"a.eml", "more than 2000 parts", messageOf(strings.Repeat("--b\n\nx\n", 3000))},
		{"a.xlsx", "locked", []byte("\xd0\xcf\x11\xe0E\x00n\x00c\x00r\x00y\x00p\x00t\x00e\x00d\x00P\x00a\x00c\x00k\x00a\x00g\x00e\x00")},
	} {
		_, err := readBytes(t, c.name, c.data)
		require.ErrorContains(t, err, c.why)
	}

	got, err := readBytes(t, "a.eml", messageOf(attached("a.docx", bomb.Bytes())+"--b\n\nThe rest is served.\n"+attached("a.txt", []byte("And this."))))
	require.NoError(t, err)
	require.Contains(t, chunksIn(got), "And this. map[attachment:a.txt]")
	require.Contains(t, chunksIn(got), "The rest is served.")
	require.Contains(t, got.Doubts[0], "unpack to too much")
}

func TestDamagedBytesNeverShowWhatIsHiddenOrPanic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range []string{"schedule.xlsx", "review.pptx", "roof.msg", "drying-bill.eml"} {
		whole := sample(t, name)
		for range 40 {
			got, err := readBytes(t, name, whole[:random.IntN(len(whole)-600)+1])
			require.True(t, err != nil || len(got.Document.GetChunks()) <= 1, "%s, cut short, gave %v", name, chunksIn(got))
			flipped := bytes.Clone(whole)
			flipped[random.IntN(len(whole))] ^= 1 << random.IntN(8)
			if got, _ = readBytes(t, name, flipped); strings.HasSuffix(name, "x") { // only a zip has checksums
				require.NotContains(t, fmt.Sprint(got.Document), "SECRET")
			}
		}
	}
}

// script returns converters that run a shell's commands with the input and output as $1 and $2, and a count of their runs.
func script(t *testing.T, kinds, commands string) (convert.Set, func() int) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(dir+"/convert", []byte("#!/bin/sh\necho >>"+dir+"/runs\n"+commands), 0o700))
	set := convert.Set{}
	require.NoError(t, set.Add(kinds+"="+dir+"/convert {in} {out}"))
	return set, func() int {
		runs, _ := os.ReadFile(dir + "/runs")
		return len(runs)
	}
}

func TestEachDistinctFileIsConvertedOnce(t *testing.T) {
	t.Setenv("PICKET_KEY", "SECRET")
	converters, runs := script(t, "scan,tiff", `echo "Dry rot under the stairs$PICKET_KEY." >"$2"`)
	options := ReaderOptions{Converters: converters, CacheDir: t.TempDir()}
	for _, options.Build = range []string{"one", "one", "another"} {
		r := NewReader(t.Context(), options)
		for name, data := range map[string][]byte{
			"a.pdf": sample(t, "letter.pdf"), "--copy; of it.PDF": sample(t, "letter.pdf"), "a.tiff": sample(t, "fax.tiff"),
			"a.eml": messageOf(attached("letter.pdf", sample(t, "letter.pdf"))),
		} {
			got, err := r.Read(name, data, nil)
			require.NoError(t, err)
			require.Equal(t, "Dry rot under the stairs.", got.Document.Chunks[len(got.Document.Chunks)-1].Text)
		}
		require.Equal(t, 2, runs())
	}

	entries := 0
	require.NoError(t, filepath.WalkDir(options.CacheDir, func(path string, entry fs.DirEntry, err error) error {
		if sealed, _ := os.ReadFile(path); err == nil && !entry.IsDir() {
			entries++
			require.NotContains(t, string(sealed), base64.StdEncoding.EncodeToString([]byte("under the"))[:8])
			require.NotContains(t, string(sealed), "Document")
			return os.WriteFile(path, sealed[:len(sealed)-1], 0o600)
		}
		return err
	}))
	require.Equal(t, 2+3, entries, "the conversions, and what the last build has parsed")
	_, err := NewReader(t.Context(), options).Read("a.tiff", sample(t, "fax.tiff"), nil)
	require.NoError(t, err)
	require.Equal(t, 3, runs(), "a damaged entry is made again")
}

func TestAFailedConversionIsRepeatedOnlyIfAsked(t *testing.T) {
	converters, runs := script(t, "scan", "echo 'no language' >&2; exit 3")
	options := ReaderOptions{Converters: converters, CacheDir: t.TempDir(), Build: "one"}
	for i, wantRuns := range []int{1, 1, 2} {
		options.Retry = i == 2
		_, err := NewReader(t.Context(), options).Read("a.pdf", sample(t, "letter.pdf"), nil)
		require.ErrorContains(t, err, `exit status 3: "no language"`)
		require.True(t, extract.IsTextless(err), "it is still a scan")
		require.Equal(t, wantRuns, runs())
	}
}

func TestAConverterEndsAtItsLimit(t *testing.T) {
	converters, _ := script(t, "tiff", "sleep 1000 &\nwait")
	r := NewReader(t.Context(), ReaderOptions{Converters: converters, ConvertLimit: 50 * time.Millisecond})
	_, err := r.Read("a.tiff", []byte("x"), nil)
	require.ErrorContains(t, err, "took longer than --convert-limit 50ms")
}

func TestAConverterGetsNoShell(t *testing.T) {
	set := convert.Set{}
	require.NoError(t, set.Add(`rtf=printf '%s %.0s' '$HOME;|`+"`id`"+`' {in}`))
	got, err := NewReader(t.Context(), ReaderOptions{Converters: set}).Read("a.rtf", []byte("x"), nil)
	require.NoError(t, err)
	require.Equal(t, []string{"$HOME;|`id`"}, chunksIn(got))
	for _, rule := range []string{"rtf=cat {in}", "doc=cat", "doc=no-such-program {in}", "txt=cat {in}", "a/b=cat {in}", "cat {in}", "doc=cat '{in}"} {
		require.Error(t, set.Add(rule), rule)
	}
}

func TestFactsAndLinks(t *testing.T) {
	link, err := ParseLink("https://dms/open?at={below}&as={name}")
	require.NoError(t, err)
	facts := Facts("share/CLM-2026-009999 Wójcik/invoice-88213_r&d#2.PDF", time.Unix(86400, 5), link)
	require.Equal(t, map[string]string{
		"name": "invoice-88213_r&d#2.PDF", "path": "share/CLM-2026-009999 Wójcik/invoice-88213_r&d#2.PDF", "type": "pdf", "modified": "1970-01-02T00:00:00Z",
		"url": "https://dms/open?at=CLM-2026-009999%20W%C3%B3jcik/invoice-88213_r%26d%232.PDF&as=invoice-88213_r%26d%232.PDF",
	}, facts.Metadata)
	require.Equal(t, []string{"Invoice R D", "invoice-88213", "88213", "2", "CLM Wójcik", "CLM-2026-009999", "Share"},
		metadata.Items(facts.MetadataLists[metadata.PathWords]))
	for _, pattern := range []string{"javascript://%0aalert(1)//{path}", "{path}", "https://dms/", "https://dms/{id}"} {
		_, err := ParseLink(pattern)
		require.Error(t, err, pattern)
	}
}

// BenchmarkFormats reads each format at its usual size, and at ten and a hundred times that.
func BenchmarkFormats(b *testing.B) {
	line := func(i int) string {
		return fmt.Sprintf("The surveyor has listed item %d, which the water had damaged beyond repair.", i)
	}
	repeat := func(n int, each func(int) string) string {
		var all strings.Builder
		for i := range n {
			all.WriteString(each(i))
		}
		return all.String()
	}
	for _, times := range []int{1, 10, 100} {
		files := map[string][]byte{
			"plain.eml": messageOf("--b\n\n" + repeat(100*times, func(i int) string { return "> " + line(i) + "\n\n" })),
			"html.eml":  messageOf("--b\nContent-Type: text/html\n\n" + repeat(100*times, func(i int) string { return "<p>" + line(i) + "\n" })),
			"rows.xlsx": withSheet(b, "<sheetData>"+repeat(1000*times, func(i int) string {
				return fmt.Sprintf(`<row><c t="inlineStr"><is><t>%s</t></is></c>%s</row>`, line(i), strings.Repeat(fmt.Sprintf(`<c s="1"><v>%d.5</v></c>`, i), 7))
			})+"</sheetData>"),
			"shapes.pptx": withPart(b, sample(b, "review.pptx"), "ppt/slides/slide1.xml", func(old string) string {
				shape := old[strings.Index(old, "<p:sp>") : strings.Index(old, "</p:sp>")+len("</p:sp>")]
				return strings.Replace(old, shape, repeat(100*times, func(i int) string { return strings.Replace(shape, "Winter losses", line(i), 1) }), 1)
			}),
			"attached.eml": messageOf(strings.Repeat(attached("roof.msg", sample(b, "roof.msg")), times)),
		}
		for name, data := range files {
			b.Run(fmt.Sprint(name, "/", times), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					_, err := readBytes(b, name, data)
					require.NoError(b, err)
				}
			})
		}
	}
}

func TestACacheDeletesOnlyWhatItHasMade(t *testing.T) {
	options := ReaderOptions{CacheDir: t.TempDir()}
	own := filepath.Join(options.CacheDir, "parsed", "2026")
	require.NoError(t, os.MkdirAll(own, 0o700))
	for _, options.Build = range []string{"one", "another"} {
		_, err := NewReader(t.Context(), options).Read("a.eml", sample(t, "drying-bill.eml"), nil)
		require.NoError(t, err)
	}
	require.DirExists(t, own)
	left, err := os.ReadDir(filepath.Dir(own))
	require.NoError(t, err)
	require.Len(t, left, 2)
}
