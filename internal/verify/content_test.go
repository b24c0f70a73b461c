package verify_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/verify"
)

func newContent(text string) protocol.Message {
	message := newStream(text)
	message.Flags |= protocol.Opaque
	return message
}

func TestUploadedScriptIsTranslatedAndKeepsItsDigest(t *testing.T) {
	const uploaded, stored = "cd /tmp/tmp.AAAAAAAAAA\nkill 700\nseq 700\n", "cd /tmp/tmp.BBBBBBBBBB\nkill 800\nseq 700\n"
	current := newTranslatingLeg(t)
	current.requireMatch("echo $!", "700\n", "800\n")
	if actual := string(current.TranslateInput(newContent(uploaded + "\x00")).Data); actual != stored+"\x00" {
		t.Errorf("the decoy gets %q, expected %q", actual, stored)
	}
	formatDigest := func(text string) string { return fmt.Sprintf("%x  run\n", sha256.Sum256([]byte(text))) }
	current.requireMatch("sha256sum run", formatDigest(uploaded), formatDigest(stored))
	current.requireDivergence("sha256sum run", formatDigest(uploaded), formatDigest(stored+"\n"))
	if actual := current.translateReply("sha256sum run", formatDigest(stored)); actual != formatDigest(uploaded) {
		t.Errorf("the attacker sees %q, expected %q", actual, formatDigest(uploaded))
	}
}

func TestUploadThatCannotKeepItsSizeBlocksHandoff(t *testing.T) {
	current := newTranslatingLeg(t)
	if actual := string(current.TranslateInput(newContent("kill 4312\n")).Data); actual != "kill 4312\n" {
		t.Errorf("the decoy gets %q", actual)
	}
	current.requireDivergence("cat > run", "", "")
}

func TestDownloadIsTranslated(t *testing.T) {
	current, expected := newTranslatingLeg(t), newContent("tmp.AAAAAAAAAA 50000\n")
	for text, isMatch := range map[string]bool{"tmp.BBBBBBBBBB 50000\n": true, "tmp.CCCCCCCCCC 50000\n": false} {
		divergence := current.Compare(verify.Exchange{Expected: []protocol.Message{expected}, Actual: []protocol.Message{newContent(text)}})
		if actual := string(current.TranslateOutput(newContent(text)).Data); (divergence == nil) != isMatch || (actual == string(expected.Data)) != isMatch {
			t.Errorf("%q became %q with divergence %v", text, actual, divergence)
		}
	}
}
