# An account of the persona is created at its first login.
id -- "$LOGIN_USER" &>/dev/null || $HAS_EXISTED || exit 0
# The image's own rules accept any valid password. A key also depends on the modes of its path.
rule_paths=(/etc/{ssh,pam.d,security,passwd,shadow,group,nologin,hosts.deny} /run/{nologin,systemd/units/ssh.service})
$IS_KEY || [[ -n $(find "${rule_paths[@]}" -newermt "@$BOOT_TIME" -print -quit 2>/dev/null) ]] || exit 0
read_settings
if $IS_KEY; then setting=pubkeyauthentication method=publickey; else setting=passwordauthentication method=password; fi
[[ $(read_setting $setting) == yes && $(read_setting authenticationmethods) == @(any|*"$method"*) ]] || exec echo refused
# The persona accepts root's password in spite of sshd's default, so only the visit's own setting counts.
if ! $IS_KEY && [[ $(id -u -- "$LOGIN_USER") == 0 && $(read_setting permitrootlogin) == *-password ]]; then
	! grep -qiE '^PermitRootLogin[ =]+"?(prohibit|without)-password' <<<"${restart_settings:-}" || exec echo refused
fi
echo "methods $(read_setting authenticationmethods)"
options=()
$IS_KEY || options=(-o RevokedKeys=none)
# These settings have no Match block that could override the options.
exec 9< <(grep -vE '^(authenticationmethods|authorizedprincipals|authorizedkeyscommand)' <<<"${settings:?}")
# The probe's certificate needs no file or program whose mode sshd checks. Its authority is the first line of perl's arguments.
# perl sets that line itself, since a script in its place would drop the name that `exec -a` gives.
exec perl -e '$0 = "$ENV{PROBE_KEY}\n"; alarm 60; socket(LISTENER, $ENV{SOURCE} =~ /:/ ? 10 : 2, 1, 0) && listen(LISTENER, 1) or die $!;
	$| = 1; print unpack("x2n", getsockname LISTENER), "\n"; accept(CLIENT, LISTENER) or die $!;
	$pid = fork and waitpid($pid, 0), exit $? & 127; open STDIN, "<&CLIENT"; open STDOUT, ">&CLIENT"; exec @ARGV' \
	/usr/sbin/sshd -i -e -f /proc/$$/fd/9 -o PubkeyAuthentication=yes -o MaxAuthTries=6 "${options[@]}" \
	-o TrustedUserCAKeys=/proc/$$/cmdline -o CASignatureAlgorithms=ssh-ed25519 \
	-o "PubkeyAcceptedAlgorithms=$(read_setting pubkeyacceptedalgorithms),ssh-ed25519-cert-v01@openssh.com"
