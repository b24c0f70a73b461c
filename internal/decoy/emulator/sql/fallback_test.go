package sql

import (
	"errors"
	"testing"
)

func TestUnsupportedErrorNamesObject(t *testing.T) {
	for query, expected := range map[string]UnsupportedObjectError{
		"SELECT max(a) FROM mysql.user": {Name: "user"},
		"INSERT INTO log (a) SELECT 1":  {Name: "log"},
		"SELECT * FROM pg_ls_dir('.')":  {Name: "pg_ls_dir", IsFunction: true},
		"SELECT load_file(lower('A'))":  {Name: "load_file", IsFunction: true},
		"SELECT 6 * 7":                  {},
	} {
		err := NewUnsupportedError(new(Dialect).Parse(query)[0])
		if actual, _ := errors.AsType[UnsupportedObjectError](err); actual != expected || !errors.Is(err, ErrUnsupported) {
			t.Errorf("%q gives %+v, expected %+v", query, err, expected)
		}
	}
}
