package sql

import "strings"

// UnsupportedObjectError is an ErrUnsupported that names what the statement
// uses, so that an emulator can word its best-effort reply as a denial of access.
type UnsupportedObjectError struct {
	Name       string
	IsFunction bool
}

func (e UnsupportedObjectError) Error() string { return ErrUnsupported.Error() + ": " + e.Name }
func (UnsupportedObjectError) Unwrap() error   { return ErrUnsupported }

// NewUnsupportedError names the first table of statement, or else its first function.
func NewUnsupportedError(statement *Statement) error {
	function := ""
	for index := 1; index < len(statement.Tokens); index++ {
		keyword, qualifiedName := statement.GetWord(index-1), statement.GetWord(index)
		isCall := index+1 < len(statement.Tokens) && statement.Tokens[index+1].Text == "("
		switch name := qualifiedName[strings.LastIndexByte(qualifiedName, '.')+1:]; {
		case name == "" || len(name) > maxNameSize:
		case keyword == "from" || keyword == "into" || keyword == "update":
			return UnsupportedObjectError{Name: name, IsFunction: keyword == "from" && isCall}
		case function == "" && isCall:
			function = name
		}
	}
	if function == "" {
		return ErrUnsupported
	}
	return UnsupportedObjectError{Name: function, IsFunction: true}
}
