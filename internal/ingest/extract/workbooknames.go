package extract

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"unicode/utf16"

	"github.com/xuri/excelize/v2"
)

// The library finds a sheet only by its name, and refuses those that Excel wouldn't give one. Other programs do.

// checkSheetNames keeps the library from finding a hidden sheet in the place of another.
func checkSheetNames(sheets *element) error {
	isNamed := map[string]bool{}
	for _, sheet := range sheets.children() {
		name := strings.ToLower(sheet.attribute("name"))
		if isNamed[name] {
			return errors.New("the workbook is damaged: two sheets have one name")
		}
		isNamed[name] = true
	}
	return nil
}

func hasRefusedName(sheet *element) bool {
	name := sheet.attribute("name")
	return len(utf16.Encode([]rune(name))) > excelize.MaxSheetNameLength || strings.ContainsAny(name, `:\/?*[]`) || strings.Trim(name, "'") != name
}

var sheetName = regexp.MustCompile(`(<(?:\w+:)?sheet(?:\s+[\w:]+\s*=\s*(?:"[^"]*"|'[^']*'))*?\s+name\s*=\s*)(?:"[^"]*"|'[^']*')`)

// withPlainSheetNames returns a workbook whose sheets have numbers for names, and those by their own names, if it must.
func (f *wordFile) withPlainSheetNames(data []byte, main string, sheets *element) (_ []byte, aliases map[string]string) {
	if f.err != nil || !slices.ContainsFunc(sheets.children(), hasRefusedName) {
		return data, nil
	}
	main, _ = f.spelling(main)
	list, err := fs.ReadFile(f.zip, main)
	if err != nil || len(sheetName.FindAllIndex(list, -1)) != len(sheets.Children) {
		f.err = errors.New("the workbook is damaged: its list of sheets can't be read")
		return nil, nil
	}
	aliases = map[string]string{}
	list = sheetName.ReplaceAllFunc(list, func(tag []byte) []byte {
		alias := fmt.Sprint(len(aliases))
		aliases[sheets.Children[len(aliases)].attribute("name")] = alias
		return fmt.Appendf(nil, "%s%q", sheetName.FindSubmatch(tag)[1], alias)
	})
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	for _, file := range f.zip.File {
		if file.Name != main {
			f.err = cmp.Or(f.err, archive.Copy(file))
		}
	}
	part, err := archive.Create(main)
	if err == nil {
		_, err = part.Write(list)
	}
	f.err = cmp.Or(f.err, err, archive.Close())
	return out.Bytes(), aliases
}
