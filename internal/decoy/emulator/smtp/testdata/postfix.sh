#!/bin/sh
# Runs Debian's Postfix with all its state under the directory $1. It listens
# only on the Unix socket $1/queue/public/smtpd and discards all mail.
set -eu
cd "$1"
mkdir -p config/sasl queue data
chown postfix data
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key.pem -out certificate.pem 2>/dev/null
echo 'mech_list: PLAIN LOGIN' >config/sasl/smtpd.conf
cat >config/main.cf <<END
compatibility_level = 3.6
queue_directory = $1/queue
data_directory = $1/data
maillog_file = /dev/stdout
myhostname = web01
smtpd_banner = \$myhostname ESMTP \$mail_name (Debian/GNU)
inet_protocols = ipv4
mynetworks =
mydestination = \$myhostname, localhost
relay_domains = example.test
alias_maps = inline:{postmaster=root}
local_recipient_maps = inline:{root=1} \$alias_maps
recipient_delimiter = +
local_transport = discard
relay_transport = discard
default_transport = discard
smtpd_relay_restrictions = permit_mynetworks permit_sasl_authenticated defer_unauth_destination
smtpd_sasl_auth_enable = yes
cyrus_sasl_config_path = $1/config/sasl
smtpd_tls_security_level = may
smtpd_tls_chain_files = $1/key.pem $1/certificate.pem
smtpd_error_sleep_time = 0
in_flow_delay = 0
END
cat >config/master.cf <<END
smtpd    unix n - n -   - smtpd
cleanup  unix n - n -   0 cleanup
qmgr     unix n - n 300 1 qmgr
tlsmgr   unix - - n -   1 tlsmgr
rewrite  unix - - n -   - trivial-rewrite
bounce   unix - - n -   0 bounce
trace    unix - - n -   0 bounce
flush    unix n - n -   0 flush
discard  unix - - n -   - discard
anvil    unix - - n -   1 anvil
postlog  unix-dgram n - n - 1 postlogd
END
# Postfix waits for a configuration file that was modified in the last second.
touch -d '1 minute ago' config/*.cf
ip link set lo up
postfix -c "$1/config" check
"$(postconf -h daemon_directory)/master" -c "$1/config" -s
