package audit

import (
	"strings"
	"testing"
)

func TestDownloadedFileHasItsURL(t *testing.T) {
	for command, expected := range map[string]string{
		"wget -q http://192.0.2.8/a":                           "http://192.0.2.8/a",
		"curl -e http://a.test/ -o /tmp/b 192.0.2.8:81/x":      "http://192.0.2.8:81/x",
		"wget -O b.sh ftp://a.test/x":                          "ftp://a.test/x",
		"wget http://a.test/a http://a.test/b http://a.test/c": "http://a.test/b",
		"wget http://a.test/x http://a.test/y":                 "",
		"echo http://a.test/b":                                 "",
	} {
		arguments := strings.Fields(command)
		if actual := selectURL(listDownloadURLs("/usr/bin/"+arguments[0], arguments), "/tmp/b"); actual != expected {
			t.Errorf("the URL of %q is %q, expected %q", command, actual, expected)
		}
	}
}
