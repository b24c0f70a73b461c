package verify_test

import (
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/verify"
)

func BenchmarkCompare(b *testing.B) {
	pairs := readCorpus(b, "ssh.jsonl")
	for _, command := range []string{"cat /etc/os-release", "uptime", "ps aux"} {
		pair := pairs[slices.IndexFunc(pairs, func(pair verify.Pair) bool { return pair.Input == command })]
		b.Run(command, func(b *testing.B) {
			current := newLeg(b)
			exchange := verify.Exchange{
				Command:        command,
				Expected:       []protocol.Message{newStream(pair.ReplyA)},
				Actual:         []protocol.Message{newStream(pair.ReplyB)},
				LagUncertainty: corpusLag,
			}
			for b.Loop() {
				if divergence := current.Compare(exchange); divergence != nil {
					b.Fatal(divergence)
				}
			}
		})
	}
}

func BenchmarkTranslateOutput(b *testing.B) {
	current := newTranslatingLeg(b)
	output := newStream(strings.Repeat("daemon:x:1:1:daemon:/usr/sbin:/usr/sbin/nologin\n", 700))
	current.translateCommand("cat f")
	b.SetBytes(int64(len(output.Data)))
	for b.Loop() {
		current.TranslateOutput(output)
	}
}
