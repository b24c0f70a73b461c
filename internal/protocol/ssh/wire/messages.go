package wire

// Message numbers of RFC 4250, RFC 4256 and RFC 4419.
const (
	Disconnect     = 1
	Ignore         = 2
	Unimplemented  = 3
	Debug          = 4
	ServiceRequest = 5
	ServiceAccept  = 6
	ExtInfo        = 7

	KexInit       = 20
	NewKeys       = 21
	KexDHInit     = 30
	KexDHReply    = 31
	KexGexGroup   = 31
	KexGexInit    = 32
	KexGexReply   = 33
	KexGexRequest = 34

	UserAuthRequest      = 50
	UserAuthFailure      = 51
	UserAuthSuccess      = 52
	UserAuthBanner       = 53
	UserAuthKeyOK        = 60
	UserAuthInfoRequest  = 60
	UserAuthInfoResponse = 61
	UserAuthGSSComplete  = 63

	GlobalRequest  = 80
	RequestSuccess = 81
	RequestFailure = 82

	ChannelOpen             = 90
	ChannelOpenConfirmation = 91
	ChannelOpenFailure      = 92
	ChannelWindowAdjust     = 93
	ChannelData             = 94
	ChannelExtendedData     = 95
	ChannelEOF              = 96
	ChannelClose            = 97
	ChannelRequest          = 98
	ChannelSuccess          = 99
	ChannelFailure          = 100

	LastTransportMessage = 49
	FirstLocalMessage    = 192
)
