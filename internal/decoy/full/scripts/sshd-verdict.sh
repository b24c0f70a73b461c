# An account of the persona is created at its first login.
id -- "$LOGIN_USER" &>/dev/null || $HAS_EXISTED || exit 0
read_settings
if $IS_KEY; then method=pubkeyauthentication; else method=passwordauthentication; fi
[[ $(read_setting $method) == yes ]] || exec echo refused
select_settings
exec perl -e 'alarm 5; socket(LISTENER, $ENV{SOURCE} =~ /:/ ? 10 : 2, 1, 0) && listen(LISTENER, 1) or die $!;
	$| = 1; print unpack("x2n", getsockname LISTENER), "\n"; accept(CLIENT, LISTENER) or die $!;
	$pid = fork and waitpid($pid, 0), exit !!$?; alarm 5; open STDIN, "<&CLIENT"; open STDOUT, ">&CLIENT"; exec @ARGV' \
	/usr/sbin/sshd -i -e -f "${settings_path:?}" -o PubkeyAuthentication=yes -o AuthenticationMethods=any -o MaxAuthTries=6 \
	-o AuthorizedKeysCommandUser=root -o "AuthorizedKeysCommand=/usr/bin/echo $PROBE_KEY"
