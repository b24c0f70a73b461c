package config

import (
	"strings"
	"testing"
)

func TestOwnersOfVisitsOnOneMachineNeedTheirOwnDirectories(t *testing.T) {
	for _, test := range []struct {
		firstAddress, secondAddress string
		isValid                     bool
	}{
		{`"10.10.0.31:7430"`, `"10.10.0.21:7420"`, true},
		{`"10.10.0.31:7430"`, `"10.10.0.31:7410"`, true},
		{`"10.10.0.31:7430"`, `"10.10.0.21:7420", machine: 10.10.0.31`, false},
	} {
		replaced, _, _ := strings.Cut(test.secondAddress, ",")
		source := strings.NewReplacer(test.firstAddress, test.firstAddress+", directory: /srv/data", replaced, test.secondAddress+", directory: /srv/data/").Replace(string(ExampleFile))
		if _, err := Parse(FileName, []byte(source)); (err == nil) != test.isValid || err != nil && !strings.Contains(err.Error(), "is already used by node") {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
