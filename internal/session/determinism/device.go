package determinism

import "regexp"

// These match the Command of a request, which is hexadecimal.
var (
	// modbusReader matches the functions that read values, counters, files or the identity.
	modbusReader = regexp.MustCompile(`^(0[1-47bc]|080000|1[148]|2b0e)`)
	// s7Reader matches the connection's setup and end, reads of variables, and the user
	// data functions that list blocks or read a status list or the clock.
	s7Reader = regexp.MustCompile(`^(e0|80|f0|04|000112....(430[1-3]|4401|4701))`)
	// s7UserData matches all user data functions. Setting the clock stores an offset from the current time.
	s7UserData = regexp.MustCompile(`^000112`)
)
