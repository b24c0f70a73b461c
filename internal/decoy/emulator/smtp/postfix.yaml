# Replies of Debian 12's Postfix 3.7.11, by input class. Those of an
# authenticated session (auth_valid, auth_repeated, *_authenticated) were not
# recorded from Postfix.
bdat_too_large: 552 5.3.4 Chunk exceeds message size limit
data_too_large: '552 5.3.4 Error: message file too big'
too_many_errors: '421 4.7.0 {hostname} Error: too many errors'
auth_aborted: 501 5.7.0 Authentication aborted
auth_before_hello: 334 VXNlcm5hbWU6
auth_in_transaction: '503 5.5.1 Error: MAIL transaction in progress'
auth_login: 334 VXNlcm5hbWU6
auth_login_failed: '535 5.7.8 Error: authentication failed: authentication failure'
auth_login_password: 334 UGFzc3dvcmQ6
auth_malformed: '535 5.7.8 Error: authentication failed: bad protocol / cancel'
auth_plain: '334 '
auth_plain_failed: '535 5.7.8 Error: authentication failed: authentication failure'
auth_repeated: '503 5.5.1 Error: already authenticated'
auth_syntax: '501 5.5.4 Syntax: AUTH mechanism'
auth_unknown: '535 5.7.8 Error: authentication failed: no mechanism available'
auth_valid: 235 2.7.0 Authentication successful
bad_utf8: '500 5.5.2 Error: bad UTF-8 syntax'
bdat: '250 2.0.0 Ok: {argument} bytes'
bdat_after_error: 551 5.0.0 Discarded {argument} bytes after earlier error
bdat_empty: 551 5.7.1 Null BDAT request
bdat_last: '250 2.0.0 Ok: {argument} bytes queued as {queue_id}'
bdat_syntax: '521 5.5.4 Syntax: BDAT count [LAST]'
data: 354 End data with <CR><LF>.<CR><LF>
data_after_bdat: '503 5.5.1 Error: DATA after BDAT'
data_before_mail: '503 5.5.1 Error: need RCPT command'
data_before_rcpt: '554 5.5.1 Error: no valid recipients'
data_end: '250 2.0.0 Ok: queued as {queue_id}'
data_syntax: '501 5.5.4 Syntax: DATA'
ehlo: |-
    250-{hostname}
    250-PIPELINING
    250-SIZE 10240000
    250-VRFY
    250-ETRN
    250-STARTTLS
    250-AUTH PLAIN LOGIN
    250-ENHANCEDSTATUSCODES
    250-8BITMIME
    250-DSN
    250-SMTPUTF8
    250 CHUNKING
ehlo_in_tls: |-
    250-{hostname}
    250-PIPELINING
    250-SIZE 10240000
    250-VRFY
    250-ETRN
    250-AUTH PLAIN LOGIN
    250-ENHANCEDSTATUSCODES
    250-8BITMIME
    250-DSN
    250-SMTPUTF8
    250 CHUNKING
ehlo_syntax: '501 Syntax: EHLO hostname'
empty: '500 5.5.2 Error: bad syntax'
etrn_syntax: '500 Syntax: ETRN domain'
expn: '500 5.5.2 Error: command not recognized'
forbidden: '221 2.7.0 Error: I can break rules, too. Goodbye.'
greeting: 220 {hostname} ESMTP Postfix (Debian/GNU)
helo: 250 {hostname}
helo_syntax: '501 Syntax: HELO hostname'
help: '500 5.5.2 Error: command not recognized'
mail: 250 2.1.0 Ok
mail_after_bdat: '503 5.5.1 Error: MAIL after BDAT'
mail_before_hello: 250 2.1.0 Ok
mail_nested: '503 5.5.1 Error: nested MAIL command'
mail_syntax: '501 5.5.4 Syntax: MAIL FROM:<address>'
mail_too_large: 552 5.3.4 Message size exceeds fixed limit
noop: 250 2.0.0 Ok
quit: 221 2.0.0 Bye
rcpt *@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt *@*: '454 4.7.1 <{address}>: Relay access denied'
rcpt *@*.example.test: 250 2.1.5 Ok
rcpt *@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt *@example.test: 250 2.1.5 Ok
rcpt *@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt admin@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt admin@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt admin@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt info@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt info@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt info@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt postmaster@: 250 2.1.5 Ok
rcpt postmaster@{hostname}: 250 2.1.5 Ok
rcpt postmaster@localhost: 250 2.1.5 Ok
rcpt root@: 250 2.1.5 Ok
rcpt root@{hostname}: 250 2.1.5 Ok
rcpt root@localhost: 250 2.1.5 Ok
rcpt test@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt test@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt test@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt user@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt user@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt user@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
rcpt_after_bdat: '503 5.5.1 Error: RCPT after BDAT'
rcpt_authenticated: 250 2.1.5 Ok
rcpt_before_mail: '503 5.5.1 Error: need MAIL command'
rcpt_empty: 501 5.1.3 Bad recipient address syntax
rcpt_syntax: '501 5.5.4 Syntax: RCPT TO:<address>'
rset: 250 2.0.0 Ok
rset_syntax: '501 5.5.4 Syntax: RSET'
starttls: 220 2.0.0 Ready to start TLS
starttls_in_tls: '554 5.5.1 Error: TLS already active'
starttls_syntax: '501 5.5.4 Syntax: STARTTLS'
unknown: '500 5.5.2 Error: command not recognized'
unknown_parameter: '555 5.5.4 Unsupported option: {argument}'
vrfy *@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy *@*: '454 4.7.1 <{address}>: Relay access denied'
vrfy *@*.example.test: 252 2.0.0 {argument}
vrfy *@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy *@example.test: 252 2.0.0 {argument}
vrfy *@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy admin@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy admin@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy admin@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy info@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy info@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy info@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy postmaster@: 252 2.0.0 {argument}
vrfy postmaster@{hostname}: 252 2.0.0 {argument}
vrfy postmaster@localhost: 252 2.0.0 {argument}
vrfy root@: 252 2.0.0 {argument}
vrfy root@{hostname}: 252 2.0.0 {argument}
vrfy root@localhost: 252 2.0.0 {argument}
vrfy test@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy test@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy test@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy user@: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy user@{hostname}: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy user@localhost: '550 5.1.1 <{address}>: Recipient address rejected: User unknown in local recipient table'
vrfy_authenticated: 252 2.0.0 {argument}
vrfy_syntax: '501 5.5.4 Syntax: VRFY address [SMTPUTF8]'
xclient: '550 5.7.0 Error: insufficient authorization'
xforward: '550 5.7.0 Error: insufficient authorization'
