# Only an entry that the visit has not changed gets the hash. The file keeps its inode and its times.
exec perl -MTime::HiRes=stat,utime -e '
	open(my $file, "+<", "/etc/shadow") or die;
	my ($content, @times) = (do { local $/; <$file> }, (stat $file)[8, 9]);
	my ($user, $setting) = ($ENV{LOGIN_USER}, $ENV{INITIAL_HASH} =~ s/[^\$]*$//r);
	my $initial = $user eq "root" ? qr/\Q$setting\E[^:]*/ : qr/\*|\Q$setting\E[^:]*/;
	$content =~ s/^\Q$user\E:\K(?:$initial)(?=:)/crypt(pack("H*", $ENV{PASSWORD_HEX}), $setting)/me or exit;
	sysseek($file, 0, 0) and syswrite($file, $content) and utime(@times, $file) or die'
