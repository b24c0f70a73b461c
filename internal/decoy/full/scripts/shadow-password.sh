# Only an entry that the visit has not changed gets the hash. The file keeps its inode and its modification time.
modification_time=$(stat --format=%.9Y /etc/shadow)
perl -e '
	open(my $file, "+<", "/etc/shadow") or die;
	my $previous = my $content = do { local $/; <$file> };
	my ($user, $setting) = ($ENV{LOGIN_USER}, $ENV{INITIAL_HASH} =~ s/[^\$]*$//r);
	my $initial = $user eq "root" ? qr/\Q$setting\E[^:]*/ : qr/\*|\Q$setting\E[^:]*/;
	$content =~ s/^\Q$user\E:\K(?:$initial)(?=:)/crypt(pack("H*", $ENV{PASSWORD_HEX}), $setting)/me;
	exit 1 if $content eq $previous;
	sysseek($file, 0, 0) and syswrite($file, $content) or die' || exit $(($? != 1))
touch -m --date="@$modification_time" /etc/shadow
