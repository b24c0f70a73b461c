# Postfix accepts mail for example.test and its subdomains, and discards it.
mkdir -p /etc/postfix/sasl
cd /etc/postfix
OPENSSL_CONF=/dev/null openssl req -x509 -newkey ed25519 -noenc -subj /CN=localhost -keyout key.pem -out certificate.pem
echo 'mech_list: PLAIN LOGIN' >sasl/smtpd.conf
cat /usr/share/postfix/main.cf.debian - >main.cf <<'END'
mynetworks =
mydestination = $myhostname, localhost
relay_domains = example.test
alias_maps = inline:{postmaster=root}
local_recipient_maps = inline:{root=1} $alias_maps
recipient_delimiter = +
local_transport = discard
relay_transport = discard
default_transport = discard
in_flow_delay = 0
smtpd_peername_lookup = no
smtpd_client_connection_count_limit = 0
smtpd_relay_restrictions = permit_mynetworks permit_sasl_authenticated defer_unauth_destination
smtpd_sasl_auth_enable = yes
cyrus_sasl_config_path = /etc/postfix/sasl
smtpd_tls_security_level = may
smtpd_tls_chain_files = /etc/postfix/key.pem /etc/postfix/certificate.pem
END
cat >master.cf <<END
$PORT    inet n - n -   - smtpd
cleanup  unix n - n -   0 cleanup
qmgr     unix n - n 300 1 qmgr
tlsmgr   unix - - n 300 1 tlsmgr
rewrite  unix - - n -   - trivial-rewrite
bounce   unix - - n -   0 bounce
defer    unix - - n -   0 bounce
trace    unix - - n -   0 bounce
flush    unix n - n -   0 flush
discard  unix - - n -   - discard
END
# Postfix waits until main.cf is older than a second.
touch --reference=/etc/passwd main.cf
mkdir -p /var/spool/postfix/pid
cd /var/spool/postfix
install --directory --owner=postfix --mode=700 /var/lib/postfix \
	active bounce corrupt defer deferred flush hold incoming private public saved trace
env --ignore-environment "$PROGRAM" -w
