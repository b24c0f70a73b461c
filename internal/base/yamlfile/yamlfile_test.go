package yamlfile

import (
	"strings"
	"testing"
	"time"
)

type document struct {
	Text    string             `yaml:"text"`
	Timeout time.Duration      `yaml:"timeout"`
	Items   []struct{ ID int } `yaml:"items"`
}

func TestDecodeReportsFileLineAndCause(t *testing.T) {
	for source, expected := range map[string]string{
		"text: a\ntxet: b\n":             `f.yaml:2: unknown key "txet"`,
		"text: a\ntext: b\n":             `f.yaml:2: mapping key "text" already defined`,
		"text: a\ntimeout: soon\n":       `f.yaml:2: "soon" is no duration`,
		"items:\n  - id: 1\n  - id: x\n": `f.yaml:3: "x" is a string, expected a number`,
		"text: a\n\ttimeout: 1s\n":       "f.yaml:2: found",
		"items: []\ntext: !QAZ2wsx\n":    `f.yaml:2: "!QAZ2wsx" is read as a YAML tag`,
		"text: !!admin word\n":           `f.yaml:1: "!!admin" is read as a YAML tag`,
		"text: &amp1\n":                  `f.yaml:1: "&amp1" is read as a YAML anchor`,
		"text: a\n022: ssh\n":            "f.yaml:2: the key 022 is read as an octal number",
		"items:\n\t- id: 1\n":            `f.yaml:2: found character that cannot start any token; the line starts with "\t"`,
		"":                               "f.yaml:1: the file is empty",
		"text: a\n---\ntext: b\n":        "f.yaml:",
	} {
		if err := Decode("f.yaml", []byte(source), &document{}); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("Decode(%q) = %v, expected the prefix %q", source, err, expected)
		}
	}
}

func TestDecodeIgnoresByteOrderMarkAndCRLF(t *testing.T) {
	var decoded document
	if err := Decode("f.yaml", []byte("\ufefftext: |\r\n  a\r\n  b\r\n"), &decoded); err != nil || decoded.Text != "a\nb\n" {
		t.Errorf("text = %q, error = %v", decoded.Text, err)
	}
}

func TestPositionFallsBackToNearestAncestor(t *testing.T) {
	root := Locate("f.yaml", []byte("text: a\nitems:\n  - id: 1\n  - name: b\n    id: 2\n"))
	for expected, path := range map[string][]any{
		"f.yaml:5: cause": {"items", 1, "id"},
		"f.yaml:3: cause": {"items", 0, "name"},
		"f.yaml:2: cause": {"items", 7, "id"},
		"f.yaml:1: cause": {"timeout"},
	} {
		if actual := root.At(path...).Errorf("cause").Error(); actual != expected {
			t.Errorf("At(%v) gives %q, expected %q", path, actual, expected)
		}
	}
}

func TestMisleadingNumberIsRejectedOnlyForAnInteger(t *testing.T) {
	type values struct {
		Limit    int           `yaml:"limit"`
		Ports    []uint16      `yaml:"ports"`
		Share    float64       `yaml:"share"`
		Password string        `yaml:"password"`
		Timeout  time.Duration `yaml:"timeout"`
	}
	for text, expected := range map[string]string{
		"password: 0100\nlimit: 8.000": "f:2: 8.000 is ambiguous",
		"limit: 0100":                  "f:1: 0100 is ambiguous",
		"limit: 089":                   "f:1: 089 is ambiguous",
		"ports: [22, 023]":             "f:1: 023 is ambiguous",
		"timeout: 90d":                 `f:1: "90d" is no duration, expected a number with the unit`,
		"timeout: 600":                 `f:1: "600" is no duration`,
	} {
		if err := Decode("f", []byte(text), &values{}); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("the error for %q is %v, expected %q", text, err, expected)
		}
	}
	var actual values
	if err := Decode("f", []byte("{limit: 0, share: 1.000, password: 0100}"), &actual); err != nil || actual.Share != 1 || actual.Password != "0100" {
		t.Errorf("the values are %+v with the error %v, expected the share 1 and the password 0100", actual, err)
	}
}
