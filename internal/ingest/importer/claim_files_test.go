package importer_test

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/ingest/convert"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/ingest/source"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/schema/wire"
)

func sampleFile(t *testing.T, name string) string {
	data, err := os.ReadFile("../source/testdata/share/" + name)
	require.NoError(t, err)
	return string(data)
}

// officeFile returns a sample with some parts replaced.
func officeFile(t *testing.T, name string, parts map[string]string) string {
	data := sampleFile(t, name)
	old, err := zip.NewReader(strings.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	for _, file := range old.File {
		text, isReplaced := parts[file.Name]
		if !isReplaced {
			had, _ := fs.ReadFile(old, file.Name)
			text = string(had)
		}
		part, err := archive.Create(file.Name)
		require.NoError(t, err)
		fmt.Fprint(part, text)
	}
	require.NoError(t, archive.Close())
	return out.String()
}

func quoted(text string, depth, width int) string {
	var lines []string
	for paragraph := range strings.SplitSeq(text, "\n\n") {
		for words := range slices.Chunk(strings.Fields(paragraph), width) {
			lines = append(lines, strings.Repeat("> ", depth)+strings.Join(words, " "))
		}
		lines = append(lines, strings.Repeat(">", depth))
	}
	return strings.Join(lines, "\n")
}

// claimEndings are the endings that inFormat knows.
var claimEndings = []string{".eml", ".quoted.eml", ".html.eml", ".attached.eml", ".xlsx", ".pptx", ".tiff"}

// inFormat returns a file with some named paragraphs. A scan is its text in base 64, which decodeScans reads.
func inFormat(t *testing.T, name string, paragraphs ...string) string {
	each := func(pattern string) (all string) {
		for _, p := range paragraphs {
			all += fmt.Sprintf(pattern, prose(p))
		}
		return all
	}
	const header = "From: Zofia Wojcik <zofia@example.org>\nTo: claims@example.com\n"
	switch _, ending, _ := strings.Cut(path.Base(name), "."); ending {
	case "eml":
		return header + "Subject: " + paragraphs[0] + "\n\n" + each("%s\n\n")
	case "quoted.eml":
		return header + "Subject: RE: " + paragraphs[0] + "\n\n" + quoted(each("%s\n\n"), 2, 7)
	case "html.eml":
		return header + "Subject: " + paragraphs[0] + "\nContent-Type: text/html\n\n<blockquote>" + each("<p>%s")
	case "attached.eml":
		return header + "Subject: FW: " + paragraphs[0] + "\nContent-Disposition: attachment; filename=a.xlsx\nContent-Transfer-Encoding: base64\n\n" +
			base64.StdEncoding.EncodeToString([]byte(inFormat(t, "a.xlsx", paragraphs...)))
	case "xlsx":
		return officeFile(t, "schedule.xlsx", map[string]string{
			"xl/worksheets/sheet1.xml": "<worksheet><sheetData>" + each(`<row><c t="inlineStr"><is><t>%s</t></is></c></row>`) + "</sheetData></worksheet>",
			"xl/worksheets/sheet3.xml": "<worksheet/>",
		})
	case "pptx":
		return officeFile(t, "review.pptx", map[string]string{
			"ppt/slides/slide1.xml": "<sld><cSld><spTree>" + each("<sp><nvSpPr/><txBody><p><r><t>%s</t></r></p></txBody></sp>") + "</spTree></cSld></sld>",
			"ppt/slides/slide3.xml": "<sld/>",
		})
	}
	return base64.StdEncoding.EncodeToString([]byte(each("%s\n\n")))
}

func decodeScans(t *testing.T) convert.Set {
	set := convert.Set{}
	require.NoError(t, set.Add("tiff=base64 -d {in}"))
	return set
}

// chunkWith returns the position of the served chunk that has a named paragraph, or -1.
func (s *site) chunkWith(id, paragraph string) int {
	for i, chunk := range s.live()[id].GetContent().GetChunks() {
		if strings.Contains(chunk.GetText(), strings.Fields(prose(paragraph))[1]) {
			return i
		}
	}
	return -1
}

// Files of every new format are walled, have paragraphs retracted, are renamed, saved in other formats and quoted, and imports
// are killed. No retracted paragraph comes back, a walled one is never open, and all else is served in the end.
func TestRestrictionsFollowClaimFilesThroughEveryFormat(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSite(t), rand.New(rand.NewPCG(seed, 63))
			options := importer.Options{Converters: decodeScans(t), CacheDir: t.TempDir()}
			type claim struct {
				id         string
				paragraphs []string
				isWalled   bool
			}
			names, retracted := 0, map[string]bool{}
			name := func(ending string) string { names++; return fmt.Sprintf("share/c%d/f%d%s", names%3, names, ending) }
			anyEnding := func() string { return claimEndings[random.IntN(len(claimEndings))] }
			var claims []*claim
			for i, ending := range claimEndings {
				c := &claim{id: name(ending), paragraphs: paragraphs(fmt.Sprintf("p%d-", i), 4)}
				s.writeText(c.id, inFormat(t, c.id, c.paragraphs...))
				claims = append(claims, c)
			}
			night := func() error { _, err := s.try(options, "share"); return err }
			check := func(isWhole bool) {
				for id := range s.live() {
					for _, c := range claims {
						for _, p := range c.paragraphs {
							isServed := s.chunkWith(id, p) >= 0
							require.False(t, isServed && retracted[p], "%s has %s", id, p)
							require.False(t, isServed && c.isWalled && s.reads("ana", id), "%s shows %s", id, p)
							require.True(t, isServed || !isWhole || id != c.id || retracted[p], "%s lacks %s", id, p)
						}
					}
				}
			}
			require.NoError(t, night())
			s.relate("folder:share", "viewer", "user:ana")
			for range 10 {
				c := claims[random.IntN(len(claims))]
				switch p := c.paragraphs[random.IntN(len(c.paragraphs))]; random.IntN(5) {
				case 0:
					s.wall("doc:" + c.id)
					c.isWalled = true
				case 1, 2:
					if !retracted[p] && p != c.paragraphs[0] {
						require.NoError(t, s.Retract(c.id, uint32(s.chunkWith(c.id, p))))
						retracted[p] = true
					}
					fallthrough
				case 3:
					s.remove(c.id)
					c.id = name(anyEnding())
					s.writeText(c.id, inFormat(t, c.id, c.paragraphs...))
				default:
					_, ending, _ := strings.Cut(c.id, ".")
					next := name("." + ending)
					s.move(c.id, next)
					c.id = next
				}
				s.killAfter(random.IntN(6), night)
				check(false)
				require.NoError(t, night())
				check(true)
				require.Contains(t, s.live(), c.id)
				require.Equal(t, c.id, s.live()[c.id].GetContent().GetMetadata()["path"])
			}
		})
	}
}

// A thread has messages that each quote all before them, in one of the ways that mail programs do.
type thread struct {
	*site
	style, history string
	messages       int
}

// reply saves and imports a message, and returns its id.
func (th *thread) reply(text string) (id string, questions int) {
	id, sent := fmt.Sprintf("share/m%02d.eml", th.messages), fmt.Sprintf("3 Mar 2026 09:%02d +0000", th.messages)
	own := text + "\n\nKind regards, Zofia Wojcik of the property claims team at Example Insurance."
	header := "From: Zofia Wojcik <zofia@example.org>\nTo: claims@example.com\nDate: " + sent + "\nSubject: RE: The flooded cellar at Mill Lane\n"
	body := own + "\n\n" + th.history
	switch th.style {
	case "marks":
		th.history = "On " + sent + ", Zofia Wojcik wrote:\n> " + strings.ReplaceAll(body, "\n", "\n> ")
	case "rewrapped":
		body, th.history = own+"\n\n"+quoted(th.history, 1, 5+th.messages%4), text+"\n\n"+th.history
	default:
		th.history = header + "\n" + body
		header, body = header+"Content-Type: text/html\n", "<p>"+strings.NewReplacer("\n\n", "<p>", "\n", "<br>", "<", "&lt;").Replace(body)
	}
	th.writeText(id, header+"\n"+body)
	th.messages++
	return id, th.load("share").Questions
}

func TestALongThreadHoldsBackARetractedQuotationAndAsksLittle(t *testing.T) {
	// A line that begins with a figure has a trace of its own, so each of the four widths of rewrapping may be a question.
	for style, most := range map[string]int{"marks": 1, "headers": 1, "rewrapped": 1 + 4} {
		t.Run(style, func(t *testing.T) {
			t.Parallel()
			th := &thread{site: newSite(t), style: style}
			first, _ := th.reply(prose("first") + "\n\n" + prose("libel"))
			require.NoError(t, th.Retract(first, uint32(th.chunkWith(first, "libel"))))
			last, asked := "", 0
			for i := range 19 {
				id, questions := th.reply(prose(fmt.Sprint("reply", i)))
				require.LessOrEqual(t, questions, most, id)
				require.Negative(t, th.chunkWith(id, "libel"), id)
				require.Positive(t, th.chunkWith(id, "first"), id)
				last, asked = id, questions
			}

			t.Log("a message with a retraction of its own gives that too")
			require.NoError(t, th.Retract(last, uint32(th.chunkWith(last, "reply18"))))
			id, questions := th.reply(prose("more"))
			require.Equal(t, asked+1, questions)
			require.Negative(t, th.chunkWith(id, "reply18"))

			t.Log("one answer serves a message whole")
			th.release("doc:" + id)
			th.load("share")
			require.Positive(t, th.chunkWith(id, "libel"))
		})
	}
}

func TestAThreadWithAWalledOrDeletedMessageAsksLittle(t *testing.T) {
	for _, style := range []string{"marks", "headers"} {
		th := &thread{site: newSite(t), style: style}
		for i := range 24 {
			id, questions := th.reply(prose(fmt.Sprint("reply", i)))
			require.LessOrEqual(t, questions, map[bool]int{true: 1}[i > 5], id)
			switch i {
			case 5:
				th.wall("doc:" + id)
			case 10:
				th.remove("share/m02.eml")
				th.remove("share/m05.eml")
			}
		}
	}
}

func TestAChangeOfFactsAloneIsAPatch(t *testing.T) {
	const id = "share/CLM-17/note.md"
	s := newSiteOver(t, loadingtest.NewAt(t, wire.RulesProtocol-1))
	s.write(id, "note")
	link := importer.Options{Link: source.Link("https://dms/{path}")}
	night := func(options importer.Options, patched int, url string) {
		t.Helper()
		report, err := s.try(options, "share")
		require.NoError(t, err)
		require.Equal(t, []int{1, patched}, []int{report.Unchanged, report.Patched})
		require.Equal(t, url, s.live()[id].GetContent().GetMetadata()["url"])
	}
	s.load("share")
	night(link, 0, "")
	require.Empty(t, s.live()[id].GetContent().GetMetadata(), "an earlier gateway would make a version of each touch")

	s.finalize()
	night(link, 1, "https://dms/"+id)
	night(link, 0, "https://dms/"+id)
	night(importer.Options{}, 1, "")
	require.NoError(t, os.Chtimes(s.path(id), time.Time{}, time.Unix(86400, 0)))
	s.IndexDown = true
	report := s.load("share")
	require.Contains(t, fmt.Sprint(report.Warnings), "keep their earlier name, date and link")
	s.IndexDown = false
	night(importer.Options{}, 1, "")
	require.Equal(t, map[string]string{"name": "note.md", "path": id, "type": "md", "modified": "1970-01-02T00:00:00Z"},
		s.live()[id].GetContent().GetMetadata())

	t.Log("front matter that is asked for takes a fact's place")
	s.writeText(id, "---\ntype: policy\n---\n"+prose("note"))
	report, err := s.try(importer.Options{Metadata: []string{"type"}}, "share")
	require.NoError(t, err)
	require.Equal(t, 1, report.Replaced)
	require.Equal(t, "policy", s.live()[id].GetContent().GetMetadata()["type"])
}

func TestAFileWithoutTextFailsOneImportAndIsNamedByAll(t *testing.T) {
	s, options := newSite(t), importer.Options{CacheDir: t.TempDir()}
	s.write("share/a.md", "a")
	s.writeText("share/b.xlsx", sampleFile(t, "schedule.xlsx"))
	s.writeText("share/damaged.pptx", "PK")
	s.writeText("share/scan.pdf", sampleFile(t, "letter.pdf"))
	for night, failsFor := range []string{"scan.pdf", "", "damaged.pptx", ""} {
		if night == 2 {
			s.writeText("share/damaged.pptx", "PK again")
		}
		report, err := s.try(options, "share")
		if failsFor == "" {
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(report.Warnings), "still not served: "+s.path("share/scan.pdf")+": it has no text")
		} else {
			require.ErrorContains(t, err, failsFor)
		}
		require.Equal(t, []string{s.path("share/damaged.pptx"), s.path("share/scan.pdf")}, report.Skipped)
		require.Contains(t, fmt.Sprint(report.Warnings), "b.xlsx: a cell with some struck text")
	}

	t.Log("a document whose file is damaged serves old text, which fails every import")
	s.writeText("share/b.xlsx", "PK")
	for range 2 {
		_, err := s.try(options, "share")
		require.ErrorContains(t, err, "stays as it was last read")
	}
}

// The first file was loaded as a feed's document, so that no import withdrew it.
func TestANewFileBesideADamagedOneIsLoadedAsAFile(t *testing.T) {
	s := newSite(t)
	s.write("share/y.md", "y")
	s.write("share/z.md", "z")
	s.load("share")
	s.damage("share/z.md")
	s.write("share/a.md", "a")
	s.loadBesideScans("share")
	s.remove("share/a.md")
	s.loadBesideScans("share")
	s.serves("share/y.md y", "share/z.md z")
}

func TestAWorkbookOfPermissionsIsNoDocument(t *testing.T) {
	s := newSite(t)
	row := func(cells ...string) string {
		return `<row><c t="inlineStr"><is><t>` + strings.Join(cells, `</t></is></c><c t="inlineStr"><is><t>`) + "</t></is></c></row>"
	}
	s.write("share/a.md", "a")
	s.writeText("walls.xlsx", officeFile(t, "schedule.xlsx", map[string]string{
		"xl/worksheets/sheet1.xml": "<worksheet><sheetData>" + row("object", "relation", "subject") +
			row("doc:share/a.md", "blocked", "user:ana") + "</sheetData></worksheet>",
	}))
	_, err := s.try(importer.Options{}, "share", "walls.xlsx")
	require.ErrorContains(t, err, "has rows of permissions")
	s.serves()
	s.writeText("schedule.xlsx", sampleFile(t, "schedule.xlsx"))
	require.Equal(t, 1, s.load("schedule.xlsx").Added)
}
