package table_test

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"velmora.example/roadside.git/internal/base/table"
)

type site struct {
	name   string
	length float64
	count  int32
}

var columns = table.Columns("name|id", "length_m", "count", "note?")

func collect(sites *[]site) func(*table.Row) {
	return func(row *table.Row) {
		*sites = append(*sites, site{row.Text(0), row.Float(1, 0, 1e6), row.Int(2, 0, 1e6)})
	}
}

func read(text string) (sites []site, err error) {
	err = table.Reader{}.Read("t.csv", strings.NewReader(text), columns, collect(&sites))
	return sites, err
}

const clean = "name,length_m,count\né,1.5,3\nb,1200,40\n"

var cleanSites = []site{{"é", 1.5, 3}, {"b", 1200, 40}}

func TestFormsThatPeopleSave(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean":            clean,
		"byte-order mark":  "\ufeff" + clean,
		"UTF-16":           utf16,
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(clean, "\n", "\r"),
		"no last line end": strings.TrimSpace(clean),
		"semicolons":       "name;length_m;count\né;1,5;3\nb;1200;40\n",
		"tabs":             "name\tlength_m\tcount\né\t1,5\t3\nb\t1200\t40\n",
		"quotes":           "\"name\",\"length_m\",\"count\"\n\"é\",\"1,5\",\"3\"\n\"b\",\"1200\",\"40\"\n",
		"other headings":   "Count,extra,Length (m),ID\n3,\"x\ny\",1.5,é\n40.0,,1.2e3,b\n",
		"spaces":           " name , length_m , count\n é , 1.5 , 3\n b, 1200, 40 \n",
		"empty rows":       "\n,,\nname,length_m,count\n\né,1.5,3\n,,\n \nb,1200,40,,\n,,\n",
		"wrapped heading":  "name,\"Length\r\n(m)\",count\né,1.5,3\nb,1200,40\n",
		"other unit":       "Name (short),Length [km],count\né,0.0015,3\nb,1.2,40\n",
		"joined exports":   "name,length_m,count\né,1.5,3\n\ufeffname,length_m,count\nb,1200,40\n",
		"bare quotes":      "name,x,length_m,count\né,5\" pole,1.5,3\nb,The \"Ship\",1200,40\n",
		"nested quotes":    "name,x,length_m,count\né,\"Hall \"North\"\",1.5,3\nb,\"Ship\" Inn,1200,\"40\"\n",
		"labels above":     "Site,Length,Number\n" + clean,
		"title":            "sep=,\nSites, \"north\" side; 2027\n\n" + clean,
	} {
		sites, err := read(text)
		require.NoError(t, err, name)
		require.Equal(t, cleanSites, sites, name)
	}
}

func TestErrorsNameLineValueAndCause(t *testing.T) {
	const head = "A title\nname,length_m,count\n\n"
	for text, want := range map[string]string{
		"":                                       "t.csv: the file is empty",
		"PK\x03\x04\x00\x00":                     "this is not text",
		"name,metres,count\n":                    `line 1: no column named length_m in the header "name,metres,count"`,
		"name,length_m,count,Count\n":            `two columns are named "count"`,
		"A\na,1,1\nname,length_m,count\nz,1,1\n": "line 2 looks like a row, and the header is on line 3",
		"a;1,5;1\nname;length_m;count":           "line 1 looks like a row",
		"a,1,1,none\nname,length_m,count,note\n1917,1,1,12": "line 1 looks like a row",
		head + "a,x,1\n": `t.csv line 4: length_m "x" is not a number`,
		"\r\nname,length_m,count\r\n\r\na,y,1\r\n":  `line 4: length_m "y"`,
		head + "a,NaN,1\n":                          `length_m "NaN" is not a number`,
		head + "a,-1,1\n":                           `length_m "-1" is less than 0`,
		head + "a,Inf,1\n":                          `length_m "Inf" is more than 1000000`,
		head + "a,1\n":                              "line 4: count is empty",
		head + "a,1,2.5\n":                          `count "2.5" is not a whole number`,
		head + "a,1,5,2\n":                          "line 4: 4 values under 3 headings",
		head + "\xe9,1,1\n":                         "is not UTF-8",
		head + "a,1,1\n\"b,1,1\nc,1,1\n":            `line 5: name "\"b" opens a quote that is never closed`,
		head + "a,\"1,200\",1\n":                    `length_m "1,200" is ambiguous`,
		head + "a,1,1.000\n":                        `count "1.000" is ambiguous`,
		head + "a,\"1,200.5\",1\n":                  "without thousands separators",
		"name;length_m;count\na;1.200;1\nb;1,5;1\n": `line 3: length_m "1,5" has ',' where other numbers have '.'`,
	} {
		_, err := read(text)
		require.ErrorContains(t, err, want, text)
	}
}

func readNoting(reader table.Reader, text string) (sites []site, notes []string, err error) {
	reader.Note = func(what, example string) { notes = append(notes, what+" "+example) }
	err = reader.Read("t.csv", strings.NewReader(text), table.Columns("name", "length_m", "count", "storage_gb?"), func(row *table.Row) {
		if collect(&sites)(row); row.Err() != nil {
			sites = sites[:len(sites)-1]
		}
	})
	return sites, notes, err
}

func TestALineAboveASingleHeadingIsNamed(t *testing.T) {
	var notes []string
	reader := table.Reader{Note: func(what, example string) { notes = append(notes, what+": "+example) }}
	require.NoError(t, reader.Read("t.csv", strings.NewReader("bus-1\nname\ntram-1\n"), table.Columns("name"), func(*table.Row) {}))
	require.Equal(t, []string{"lines above the header are taken for a title, and left out: bus-1"}, notes)
}

func TestHeadingThatNearlyMatchesIsNamed(t *testing.T) {
	for _, heading := range []string{"storage", "Storage (disks)", "stroage_gb", "total storage"} {
		_, notes, err := readNoting(table.Reader{}, "name,length_m,count,colour,"+heading+"\n")
		require.NoError(t, err)
		require.Equal(t, []string{"columns not used: name one storage_gb if it holds that " + heading}, notes)
	}
}

func TestRemarkThatScalesAColumnIsNotIgnored(t *testing.T) {
	_, err := read("name,length_m,Count (thousands)\na,1,1\n")
	require.ErrorContains(t, err, "no column named count")
}

func TestOnlyAFewOddRowsAreDropped(t *testing.T) {
	lenient := table.Reader{DropOddRows: true}
	for odd, want := range map[string]string{"Total,,\n": "line 4: length_m is empty", "c,1,1,1\n": "line 4: 4 values", "c,12": "is it cut short?"} {
		sites, notes, err := readNoting(lenient, clean+odd)
		require.NoError(t, err)
		require.Equal(t, cleanSites, sites)
		require.Len(t, notes, 1)
		require.Contains(t, notes[0], want)
	}
	_, _, err := readNoting(lenient, clean+strings.Repeat("a,1,1\n", 40)+strings.Repeat("a,x,1\n", 4))
	require.ErrorContains(t, err, `line 44: length_m "x" is not a number (4 of 46 rows can't be read)`)
	_, _, err = readNoting(lenient, clean+"\xe9,1,1\n")
	require.ErrorContains(t, err, "is not UTF-8")
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return copy(p, bytes.Repeat([]byte("x"), len(p))), nil }

func TestEndlessLineIsRefused(t *testing.T) {
	err := table.Reader{}.Read("t.csv", io.MultiReader(strings.NewReader(clean), endless{}), columns, func(*table.Row) {})
	require.ErrorContains(t, err, "a line is longer than 16 MB")
}

func TestGzip(t *testing.T) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := w.Write([]byte(clean))
	require.NoError(t, err)
	require.NoError(t, w.Close())
	path := filepath.Join(t.TempDir(), "t.csv.gz")

	var sites []site
	require.NoError(t, os.WriteFile(path, packed.Bytes(), 0o644))
	require.NoError(t, table.ReadFile(path, columns, collect(&sites)))
	require.Equal(t, cleanSites, sites)

	require.NoError(t, os.WriteFile(path, packed.Bytes()[:packed.Len()-5], 0o644))
	require.ErrorContains(t, table.ReadFile(path, columns, collect(&sites)), "unexpected EOF")
}

func TestLargeTableReadsAlikeOnAllCores(t *testing.T) {
	const rows = 150_000
	var text strings.Builder
	text.WriteString("A title\nname,length_m,count\n")
	for i := range rows {
		fmt.Fprintf(&text, "\"two\n\"\"lines\"\"\n%d\",%d.5,%d\n", i, i, i)
	}
	path := filepath.Join(t.TempDir(), "t.csv")
	readLarge := func(text string) (sites []site, err error) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
		err = table.ReadLargeFile(path, columns, func(row *table.Row, block *[]site) { collect(block)(row) },
			func(block []site) { sites = append(sites, block...) })
		return sites, err
	}
	want, err := read(text.String())
	require.NoError(t, err)
	got, err := readLarge(text.String())
	require.NoError(t, err)
	require.Len(t, got, rows)
	require.True(t, slices.Equal(want, got))

	_, err = readLarge(strings.NewReplacer(",100000.5", ",x", ",140000.5", ",y").Replace(text.String()))
	require.ErrorContains(t, err, `line 300003: length_m "x" is not a number`)
	got, err = readLarge(text.String() + "5\" disk,1,1\n" + strings.Repeat("a,1,1\n", 400_000))
	require.NoError(t, err)
	require.Len(t, got, rows+400_001)
	require.Equal(t, `5" disk`, got[rows].name)
	_, err = readLarge(text.String() + "\"open,1,1\n" + strings.Repeat("a,1,1\n", 4_000_000))
	require.ErrorContains(t, err, `line 450003: name "\"open" opens a quote that is never closed`)
}

func FuzzRead(f *testing.F) {
	f.Add(clean)
	f.Add("x\nname;length_m;count\n\"a\"\"\";1,5;3\n")
	f.Fuzz(func(t *testing.T, text string) {
		sites, err := read(text)
		if err != nil {
			require.True(t, strings.HasPrefix(err.Error(), "t.csv"), err)
			return
		}
		for _, s := range sites {
			require.True(t, s.name != "" && s.length >= 0 && s.length <= 1e6 && s.count >= 0, s)
		}
	})
}

func TestOneWantedColumnBesideOneWithNoHeading(t *testing.T) {
	for _, separator := range []string{",", ";", "\t", "|"} {
		var names []string
		text := strings.ReplaceAll("name;\r\nbus-1;\r\n;\r\nbus-2;in repair\r\nbus-3\r\n", ";", separator)
		err := table.Reader{}.Read("t.csv", strings.NewReader(text), table.Columns("name"), func(row *table.Row) { names = append(names, row.Text(0)) })
		require.NoError(t, err, separator)
		require.Equal(t, []string{"bus-1", "bus-2", "bus-3"}, names, separator)
	}
}

func TestACellWithLineBreaksIsOneCellWhateverItsCommas(t *testing.T) {
	for _, rows := range [][][]string{
		{{"name", "notes"}, {"bus-1", "Repaired on 3 January\nNew screen, new battery"}, {"bus-2", ""}},
		{{"name", "notes"}, {"bus-1", "Repaired\nNew screen, 3 January 2027"}},
		{{"notes", "name"}, {"Screen, battery\nDone", "bus-1"}},
		{{"name", "year", "synopsis"}, {"Harbour", "2020", "A year in the port.\nLisbon, 1974, at dawn."}},
		{{"name", "lon", "lat", "address"}, {"s1", "-8.6", "41.1", "Mast 1\nRua Nova, 1, Porto, 4000"}},
		{{"name", "address", "lon", "lat"}, {"s1", "Rua Nova, 1, Left\nPorto, 4000", "-8.6", "41.1"}},
	} {
		var text strings.Builder
		require.NoError(t, csv.NewWriter(&text).WriteAll(rows))
		got := rows[:1:1]
		err := table.Reader{}.Read("t.csv", strings.NewReader(text.String()), table.Columns(rows[0]...), func(row *table.Row) {
			cells := make([]string, len(rows[0]))
			for column := range cells {
				if row.Has(column) {
					cells[column] = row.Text(column)
				}
			}
			got = append(got, cells)
		})
		require.NoError(t, err, text.String())
		require.Equal(t, rows, got)
	}
}

func TestAJoinedExportWithOtherColumnsIsNotReadByTheFirstHeader(t *testing.T) {
	lenient := table.Reader{DropOddRows: true}
	const rows = "c,1,2\nd,3,4\n"
	for _, header := range []string{"name,count,length_m\n", "name,Length (km),count\n"} {
		_, _, err := readNoting(lenient, clean+header+rows)
		require.ErrorContains(t, err, "line 4: another header", header)
	}
	sites, _, err := readNoting(lenient, clean+"Name,Length (m),Count\n"+rows)
	require.NoError(t, err)
	require.Len(t, sites, 4)
}

func readNames(reader table.Reader, text string) (names []string, err error) {
	err = reader.Read("t.csv", strings.NewReader(text), table.Columns("name", "district?"), func(row *table.Row) {
		names = append(names, row.Text(0)+row.TextOr(1, ""))
	})
	return names, err
}

func TestStrayQuotesSwallowNoRow(t *testing.T) {
	names, err := readNames(table.Reader{}, "name,depot\na,Quay\nb,\"\nc,\"\nd,Mill\n")
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c", "d"}, names)
	for _, text := range []string{
		"name,sign\na,\"Centre\nb,Market\"\n",
		"name, sign\na, \"Centre\nb, Market\"\n",
		"name,sign\na,\"\nb,Quay\nc,\"\n",
		"name,sign,lat\na,\"Hall,41.1\nb,Market\",41.2\n",
		"name\n\"a\nb\"\n",
		"name,x,length_m,count\né,\"Hall,1.5,3\nb,pole 5\",1200,40\n",
	} {
		_, err := readNames(table.Reader{DropOddRows: true}, text)
		require.ErrorContains(t, err, "line 2: a quote joins lines", text)
	}
}

func TestJoinedExportsAreReadWholeOrRefused(t *testing.T) {
	const first = "name,depot,district\na,Quay,N"
	for _, reader := range []table.Reader{{}, {DropOddRows: true}} {
		for _, second := range []string{"\nname,depot\nb,Mill\n", "name,depot,district\nb,Mill,\n", "\ufeffname,depot,district\nb,Mill,\n"} {
			names, err := readNames(reader, first+second)
			require.NoError(t, err, second)
			require.Equal(t, []string{"aN", "b"}, names, second)
		}
		for second, want := range map[string]string{
			"\ndepot,name\nMill,b\n":          "line 3: another header",
			"\nname,district\nb,S\n":          "line 3: another header",
			"name,district,depot\nb,S,Mill\n": "line 2: a header follows a row",
		} {
			_, err := readNames(reader, first+second)
			require.ErrorContains(t, err, want, second)
		}
	}
}

func TestACellWhoseSecondLineLooksLikeARowIsNeverSplit(t *testing.T) {
	const first = "name,length_m,count,remark\na,1,2,\"Measured again\n"
	for _, second := range []string{"Pole,3,4,May 5\"\n", "Pole,3,4,\"\n"} {
		_, err := read(first + second)
		require.ErrorContains(t, err, "line 2: a quote joins lines", second)
	}
	sites, err := read(first + "Pole, 3, 4, May 5\"\n")
	require.NoError(t, err)
	require.Len(t, sites, 1)
}
