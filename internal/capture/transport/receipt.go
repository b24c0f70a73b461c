package transport

import (
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// ExchangeReceipt is OperationExchangeReceipt at a controller.
var ExchangeReceipt = rpc.Method[record.BatchSet, record.BatchSet]{Path: "/v1/receipt", Roles: []pki.Role{pki.RoleCapture}}
