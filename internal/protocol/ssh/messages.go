package ssh

// Message numbers of RFC 4250, RFC 4256 and RFC 4419.
const (
	messageDisconnect     = 1
	messageIgnore         = 2
	messageUnimplemented  = 3
	messageDebug          = 4
	messageServiceRequest = 5
	messageServiceAccept  = 6
	messageExtInfo        = 7

	messageKexInit       = 20
	messageNewKeys       = 21
	messageKexDHInit     = 30
	messageKexDHReply    = 31
	messageKexGexGroup   = 31
	messageKexGexInit    = 32
	messageKexGexReply   = 33
	messageKexGexRequest = 34

	messageUserAuthRequest      = 50
	messageUserAuthFailure      = 51
	messageUserAuthSuccess      = 52
	messageUserAuthKeyOK        = 60
	messageUserAuthInfoRequest  = 60
	messageUserAuthInfoResponse = 61
	messageUserAuthGSSComplete  = 63

	messageGlobalRequest  = 80
	messageRequestSuccess = 81
	messageRequestFailure = 82

	messageChannelOpen             = 90
	messageChannelOpenConfirmation = 91
	messageChannelOpenFailure      = 92
	messageChannelWindowAdjust     = 93
	messageChannelData             = 94
	messageChannelExtendedData     = 95
	messageChannelEOF              = 96
	messageChannelClose            = 97
	messageChannelRequest          = 98
	messageChannelSuccess          = 99
	messageChannelFailure          = 100

	lastTransportMessage = 49
	firstLocalMessage    = 192
)
