# outside-6: the sinkhole loses the URL of some requests

State: fixed

Found by two independent testers (models), also as fleet-9. A URL with a bare `%`, a header line without a colon, or a missing empty line was logged as `malformed request`. A TLS client with only RSA suites left only its server name.

**Cause.** The report came from the parser's result, and the only certificate had an ECDSA key.

**Fix.** The method and URL are taken from the header's bytes before it is parsed. A client that cannot use ECDSA gets an RSA certificate, and the obsolete suites are enabled.

**Cost.** An invalid header is rejected at its end, and not at its first bad line. The RSA key is generated at its first use, and is the same for all connections of a process.

**Tests.** `TestAnySplitIsAnsweredAndReported`, whose oversized request now expects its URL, and `TestTLSReportsTheRequestOfAClientWithOnlyRSASuites`.
