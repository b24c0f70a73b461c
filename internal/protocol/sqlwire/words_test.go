package sqlwire

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// These patterns specify the functions of words.go.
var (
	sqlQuoted   = regexp.MustCompile("'[^']*'|\"[^\"]*\"|`[^`]*`")
	sqlVolatile = regexp.MustCompile(`@@|\b(now|today|tomorrow|yesterday|current_\w+|local(time\w*)|utc_\w+|\w*time(stamp)?(tz)?|date|` +
		`\w*uuid\w*|rand(om)?|connection_id|tablesample|versioning|inet_\w+|pg_\w+|\w+_schema)\b`)
	sqlCall = regexp.MustCompile("\\b(into |table |exists )?([\\w.]+)[\"`]?\\s*\\(")
)

func TestWordsAreJudgedAsByTheirPatterns(t *testing.T) {
	parts := strings.Split("now|local|time|stamp|tz|current_|pg_|pg_catalog.|_schema|uuid|rand|om|date|@|into|table|exists|values|count|t|7|_|.|.| | | |(|(|(|)|\"|`|'|'|;|,|é|\xff", "|")
	random, blanks := rand.New(rand.NewPCG(1, 2)), strings.NewReplacer(";", " ", "(", " ")
	for range 200_000 {
		var statement string
		for range random.IntN(7) {
			statement += parts[random.IntN(len(parts))]
		}
		if expected := sqlQuoted.ReplaceAllStringFunc(statement, blanks.Replace); blankQuotedPunctuation(statement) != expected {
			t.Fatalf("%q becomes %q, expected %q", statement, blankQuotedPunctuation(statement), expected)
		}
		hasCall := slices.ContainsFunc(sqlCall.FindAllStringSubmatch(statement, -1), func(call []string) bool {
			return call[1] == "" && !slices.Contains(pureCalls, strings.TrimPrefix(call[2], "pg_catalog."))
		})
		if hasUnknownCall(statement) != hasCall || hasVolatileValue(statement) != sqlVolatile.MatchString(statement) {
			t.Fatalf("%q: an unknown call is %t, and a volatile value %t", statement, hasUnknownCall(statement), hasVolatileValue(statement))
		}
	}
}

func BenchmarkDeterminismOfAnImport(b *testing.B) {
	statement := "INSERT INTO orders (id, note, price) VALUES (0, '', 0)"
	for index := range 1000 {
		statement += fmt.Sprintf(", (%d, 'Customer %x has ordered a part, and left a longer note about it', %d.50)", index, index*7919, index%97)
	}
	b.SetBytes(int64(len(statement)))
	for b.Loop() {
		if isReadOnlySQL(statement) || !isDeterministicSQL(statement) {
			b.Fatal("the statement is no deterministic write")
		}
	}
}
