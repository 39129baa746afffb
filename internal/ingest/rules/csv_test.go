package rules

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"larkmoor.example/picket/internal/schema/validate"
)

func mustRead(t *testing.T, text string) *Set {
	s := &Set{}
	require.NoError(t, s.ReadCSV("f.csv", strings.NewReader(text), []string{"note"}))
	return s
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	const clean = "object,relation,subject\ndoc:1,blocked,user:Zoë\ndoc:1,level,2\nuser:b,suspended,true\n"
	want := []Rule{
		{Object: "doc:1", Relation: Blocked, Subject: "user:Zoë"}, {Object: "doc:1", Relation: Level, Value: 2},
		{Object: "user:b", Relation: Suspended, Value: 1},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean":          clean,
		"Windows":        "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"UTF-16":         utf16,
		"semicolons":     "sep=;\n" + strings.Replace(strings.ReplaceAll(clean, ",", ";"), ";2", ";2,00", 1),
		"titled":         "Access list, March\n,,\n" + clean + ",,\n\n",
		"no header":      strings.SplitN(clean, "\n", 2)[1],
		"joined":         clean + "\ufeff" + clean,
		"joined, bare":   clean + "\ufeffdoc:1,level,2\n",
		"joined, quoted": clean + "\ufeff\"object\",\"relation\",\"subject\"\n",
		"spaced":         strings.ReplaceAll(clean, ",", " , "),
		"rearranged":     ",Subject,RELATION,Object,Note,\n0,User:Zoë,Blocked,doc:1,x,\n1,2.0,level,doc:1,,\n2,TRUE,suspended,user:b",
		"empty extra":    strings.Replace(clean, "subject", "subject,until", 1),
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, want, mustRead(t, text).Sorted()) })
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	const header = "object,relation,subject\n"
	for text, want := range map[string]string{
		"":                                                "f.csv:1: the file is empty",
		"a,b,c\n":                                         "f.csv:1: no header",
		header + "\ndoc:1,owner,user:a":                   `f.csv:3: the relation "owner"`,
		header + "doc:1,viewer,ana":                       `f.csv:2: viewer: subject "ana" must begin`,
		header + "doc:1,blocked,user:a\u200b":             `write "user%:a%E2%80%8B" if it is meant`,
		header + "doc:1,level":                            "f.csv:2: the row has no subject",
		header + "doc:1,level,256":                        `f.csv:2: the level "256"`,
		header + "doc:1,level,1.000":                      `f.csv:2: the level "1.000"`,
		header + "doc:1,viewer,user:Zo\xeb":               "f.csv:2: the text is not UTF-8",
		header + "doc:1,blocked,user:Lee,Ann":             `f.csv:2: "Ann" stands in column 4`,
		header + "doc:1,viewer,\"user:a\n\n":              "f.csv:2: extraneous or missing",
		header + "doc:1,level,1\ndoc:1,level,2":           `f.csv:3: "doc:1,level,2" contradicts "doc:1,level,1" at f.csv:2`,
		"," + header + "REMOVE,doc:a,viewer,user:b":       `f.csv:2: "REMOVE" stands in column 1, which has no heading`,
		"," + header + "0,doc:a,level,1\n0,doc:b,level,1": `f.csv:3: "0" stands in column 1`,
		header + "doc:1,blocked,group:x#owner":            `another system's spelling; write "group:x"`,
		header + "doc:1,viewer,user:*":                    "is a wildcard",
		"doc:1,blokced,user:a\ndoc:1,level,1":             "f.csv:1: this is no valid row",
		"object,relation,subject,op\na,b,c,undo,":         `f.csv:2: the column "op" is unknown`,
	} {
		require.ErrorContains(t, (&Set{}).ReadCSV("f.csv", strings.NewReader(text), nil), want)
	}
}

func TestAColumnThatEndsAGrantCannotBeIgnored(t *testing.T) {
	read := func(heading, row, cell string) error {
		text := fmt.Sprintf("object,relation,subject,%s\n%s,%s\n", heading, row, cell)
		return (&Set{}).ReadCSV("f.csv", strings.NewReader(text), []string{heading})
	}
	opening := []string{"doc:1,viewer,user:a", "group:g,member,user:a", "user:a,level,2", "user:a,suspended,false"}
	for _, heading := range []string{
		"expires_at", "Expiry Date", "until", "validUntil", "VALID_TO", "validto", "end_date", "EndDate", "access ends", "ttl",
		"notAfter", "effective_through", "revoked_on", "TerminationDate", "to",
	} {
		for _, row := range opening {
			require.ErrorContains(t, read(heading, row, "2020-01-01"), "can't be ignored", "%s: %s", heading, row)
			require.ErrorContains(t, read(heading, row, "2999-01-01"), "can't be ignored", "%s: %s", heading, row)
			for _, lasts := range []string{"", "never", "NULL", "9999-12-31", "31/12/9999"} {
				require.NoError(t, read(heading, row, lasts), heading)
			}
		}
		require.NoError(t, read(heading, "doc:1,blocked,user:a", "2020-01-01"), heading)
	}
	require.NoError(t, read("created_at", opening[0], "2020-01-01"))
	for _, heading := range []string{"vendor", "weekend", "assigned_to", "sender", "utility"} {
		require.ErrorContains(t, read(heading, opening[0], "Aldous"), heading+"=no-end", "its heading names no end")
	}
	for _, heading := range []string{"gültig_bis", "date_fin", "有効期限", "leaving"} {
		require.ErrorContains(t, read(heading, opening[0], "31.01.2020"), heading+"=no-end")
		require.NoError(t, read(heading, "doc:1,blocked,user:a", "31.01.2020"), heading)
	}
	require.ErrorContains(t, read("valid_from", opening[0], "2999-01-01"), "has a date")
	for heading, cell := range map[string]string{"status": "Revoked", "effect": "deny", "is_active": "FALSE", "deleted": "1"} {
		require.ErrorContains(t, read(heading, opening[0], cell), "not in force", heading)
	}
	for heading, cell := range map[string]string{"status": "active", "is_active": "true", "deleted": "0", "added": "2020-01-01 (withdrawn)"} {
		require.ErrorContains(t, read(heading, opening[0], cell), heading+"=no-end")
	}
	for heading, cell := range map[string]string{"revoked": "0", "row_id": "A-17"} {
		require.NoError(t, read(heading, opening[0], cell), heading)
	}
}

func TestOnlyAColumnInDoubtCanBeVouchedFor(t *testing.T) {
	read := func(heading string) error {
		text := "object,relation,subject," + heading + "\ndoc:1,viewer,user:a,2020-01-01\n"
		return (&Set{}).ReadCSV("f.csv", strings.NewReader(text), []string{heading + "=no-end"})
	}
	require.NoError(t, read("erstellt_am"))
	require.ErrorContains(t, read("expires_at"), "can't be ignored")
}

func TestTheMembersOfAGroupAreTheGroup(t *testing.T) {
	rules := mustRead(t, "doc:1,blocked,group:x#member\ndoc:1,viewer,user:a_b.com#EXT#@c\ndoc:1,viewer,group:c#dev\n")
	require.Equal(t, "[doc:1,viewer,group:c#dev doc:1,viewer,user:a_b.com#EXT#@c doc:1,blocked,group:x]", fmt.Sprint(rules.Sorted()))
}

var cellStartsFormula = regexp.MustCompile(`(?m)(^|[,;\t|])["\s]*[=+\-@]`)

func FuzzExportRoundTripsWithoutFormulas(f *testing.F) {
	for _, id := range []string{"ana@larkmoor.example", "=1+1", "a;=cmd()", `a,"@x`, "a\r\nb", "a ", " a", "a%20", "%:", "\x00", "Lee, Ann", "a\u00a0"} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) {
		want := []Rule{{Object: "doc:" + id, Relation: Viewer, Subject: "user:" + id}}
		if validate.PermissionChange(Step{Rule: want[0]}.Change()) != nil {
			t.Skip()
		}
		var file bytes.Buffer
		require.NoError(t, WriteCSV(&file, want, nil))
		require.NotRegexp(t, cellStartsFormula, file.String())
		require.Equal(t, want, mustRead(t, file.String()).Sorted())
	})
}

func TestRowsAfterABareCarriageReturnAreNoColumnsOfTheHeader(t *testing.T) {
	const table = "object,relation,subject,until\rdoc:1,blocked,user:a,\r"
	for _, text := range []string{table, table + "\n", "object,relation,subject\ndoc:1,viewer,user:a\n" + table} {
		require.ErrorContains(t, new(Set).ReadCSV("f.csv", strings.NewReader(text), nil), "bare carriage return")
	}
}
