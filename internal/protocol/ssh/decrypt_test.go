package ssh

import (
	"slices"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

// decryptInput supplies wireBytes in chunks that are shorter than any packet.
func decryptInput(wireBytes []byte, secrets []event.Secret) (payloads [][]byte, err error) {
	decrypter := NewInputDecrypter()
	for _, secret := range secrets {
		if err := decrypter.AddSecret(secret); err != nil {
			return nil, err
		}
	}
	for chunk := range slices.Chunk(wireBytes, 13) {
		for decrypter.AddWire(chunk); ; {
			payload, err := decrypter.ReadPayload()
			if err != nil {
				return payloads, err
			}
			if payload == nil {
				break
			}
			payloads = append(payloads, payload)
		}
	}
	return payloads, nil
}

func TestInterruptedInputHasNoLocation(t *testing.T) {
	var server serverConn
	input := protocol.Message{Channel: 1, Kind: shell.KindSFTP, Data: make([]byte, 20)}
	for _, step := range []struct {
		channel   uint32
		end       uint64
		isLocated bool
	}{{1, 10, false}, {1, 20, true}, {2, 30, false}, {1, 40, false}, {1, 50, true}, {1, 65, false}} {
		server.DataRun.addPacket(step.channel, step.end, 10)
		if offset, ok := server.LocateInput(input); ok != step.isLocated || ok && offset != step.end-20 {
			t.Errorf("step %+v gave offset %d and ok %t", step, offset, ok)
		}
	}
}
