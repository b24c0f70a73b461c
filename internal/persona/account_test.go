package persona

import (
	"strings"
	"testing"
)

func TestInvalidAccountsNameTheirMistake(t *testing.T) {
	for fields, expected := range map[string]string{
		"protocol: ssh, attempt: 2":                       "expected any_password",
		"protocol: ssh, except: [a]":                      "expected any_password",
		"protocol: ssh, any_password: true, password: a":  "both password and any_password",
		"protocol: ssh, any_password: true, attempt: 101": "expected 1 to 100",
		"protocol: mysql, any_password: true":             "does not reveal its password",
		"protocol: postgres, any_password: true":          "does not reveal its password",
	} {
		_, err := Parse("persona.yaml", []byte("{version: 1, accounts: [{user: root, "+fields+"}]}"))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("{%s} has the error %v, expected %q", fields, err, expected)
		}
	}
}
