package learn

import (
	"context"

	"decoysplice/internal/decoy/modbus"
	"decoysplice/internal/decoy/s7comm"
	"decoysplice/internal/decoy/shell"
	"decoysplice/internal/decoy/smtp"
)

// serviceLearners holds the Learn function of each emulator by protocol name.
var serviceLearners = map[string]func(context.Context, Opener) (map[string]string, error){
	"modbus": modbus.Learn,
	"s7comm": s7comm.Learn,
	"smtp":   smtp.Learn,
	"ssh":    shell.Learn,
}
