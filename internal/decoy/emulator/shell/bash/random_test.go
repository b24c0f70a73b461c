package bash

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestRandomSequenceEqualsThatOfBash(t *testing.T) {
	output, err := exec.Command("bash", "-c", "RANDOM=2490124; for index in {1..100000}; do echo $RANDOM; done").Output()
	if err != nil {
		t.Fatal(err)
	}
	sequence := randomSequence{seed: 2490124}
	for index, expected := range strings.Fields(string(output)) {
		if actual := fmt.Sprint(sequence.drawValue()); actual != expected {
			t.Fatalf("value %d is %s, expected %s", index, actual, expected)
		}
	}
}
