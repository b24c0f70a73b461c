package verify

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// Splitter is an optional interface of a protocol.Adapter. It lets the verifier
// be tested on recorded wire bytes.
type Splitter interface {
	// SplitReply returns the command text of the wire bytes request, and the
	// output messages of the wire bytes reply. An empty request precedes a
	// greeting. Bytes that cannot be parsed become a KindRaw message.
	SplitReply(request, reply []byte) (command string, messages []protocol.Message)
}

// Pair is one input with the recorded replies of two decoys.
type Pair struct {
	ID string `json:"id"`
	// Protocol is an adapter's name, "ssh-exec" or "ssh-pty".
	Protocol string `json:"protocol"`
	Input    string `json:"input"`
	// ReplyA is what the attacker saw.
	ReplyA string `json:"reply_a"`
	ReplyB string `json:"reply_b"`
	// Encoding is "base64" if the file encodes the input and both replies.
	Encoding string `json:"encoding"`
	// Expected is an optional label. It has no effect on the verdict.
	Expected string `json:"expected"`
}

// ReadPairs reads one JSON pair a line and decodes its input and replies.
func ReadPairs(reader io.Reader) ([]Pair, error) {
	var pairs []Pair
	for decoder := json.NewDecoder(reader); ; {
		var pair Pair
		err := decoder.Decode(&pair)
		if errors.Is(err, io.EOF) {
			return pairs, nil
		}
		if err == nil {
			err = pair.decodeTexts()
		}
		if err != nil {
			return nil, fmt.Errorf("pair %d: %w", len(pairs)+1, err)
		}
		pairs = append(pairs, pair)
	}
}

func (p *Pair) decodeTexts() error {
	switch p.Encoding {
	case "", "utf-8":
		return nil
	case "base64":
	default:
		return fmt.Errorf("encoding %q is not base64 or utf-8", p.Encoding)
	}
	for _, text := range []*string{&p.Input, &p.ReplyA, &p.ReplyB} {
		decoded, err := base64.StdEncoding.DecodeString(*text)
		if err != nil {
			return err
		}
		*text = string(decoded)
	}
	p.Encoding = ""
	return nil
}

// ComparePair runs a new verifier on pair, whose second reply was recorded up
// to maxLag after the first. The replies of a protocol with no Splitter are
// compared exactly.
func (c *Catalog) ComparePair(pair Pair, adapters map[string]protocol.Adapter, maxLag time.Duration) *Divergence {
	name := pair.Protocol
	var codec protocol.Codec = adapters[name]
	split := func(_, reply []byte) (string, []protocol.Message) {
		return "", []protocol.Message{{Kind: protocol.KindRaw, Data: reply}}
	}
	if name == "ssh" || name == "ssh-exec" || name == "ssh-pty" {
		name, codec, split = "ssh", shell.Codec{}, splitShellReply
	} else if splitter, ok := codec.(Splitter); ok {
		split = splitter.SplitReply
	}
	exchange := Exchange{Lag: maxLag / 2, LagUncertainty: maxLag / 2}
	exchange.Command, exchange.Expected = split([]byte(pair.Input), []byte(pair.ReplyA))
	_, exchange.Actual = split([]byte(pair.Input), []byte(pair.ReplyB))
	return c.NewVerifier(name, codec).Compare(exchange)
}

func splitShellReply(request, reply []byte) (string, []protocol.Message) {
	command := strings.ReplaceAll(strings.TrimRight(string(request), "\r\n"), "\r", "\n")
	return command, []protocol.Message{{Kind: shell.KindData, Flags: protocol.Stream, Data: reply}}
}
