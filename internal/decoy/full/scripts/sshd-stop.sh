server_pid=$(</run/sshd.pid)
[[ $(pgrep --exact sshd) == "$server_pid" ]] || exec echo busy
[[ -d /dev/fd ]] || exec echo "/dev/fd has been removed"
changed_files=$(find /etc/ssh "$PROGRAM" -cnewer /run/sshd.pid ! -name authorized_keys)
[[ -z $changed_files ]] || exec echo "$changed_files has changed"
! grep -q AuthorizedKeysFile "/proc/$server_pid/cmdline" || exec echo 'the server has settings in its arguments'
kill "$server_pid"
tail --pid="$server_pid" --sleep-interval=0.01 --follow /dev/null
