# Gives an external host the identity of a public address. It runs as root, after
# the agent has set these variables and written the host keys.
: "${name:?}" "${boot_time:?}" "${agent_key:?}"
read -r previous_name </proc/sys/kernel/hostname
echo "$name" >/proc/sys/kernel/hostname
rewrite /etc/hostname "1c\\$name"
[ "$previous_name" = localhost ] || rewrite /etc/hosts "s/\<$previous_name\>/$name/g"

# From now on the agent logs in with the host key, so that no key of its own remains.
[ ! -f ~/.ssh/authorized_keys ] || rewrite ~/.ssh/authorized_keys "\|$agent_key|d"
rewrite /etc/ssh/sshd_config '1i\AuthorizedKeysFile .ssh/authorized_keys /etc/ssh/ssh_host_ed25519_key.pub'

# Sessions inherit the uptime from the time namespace of sshd.
offset=$(($(sed -n 's/^btime //p' /proc/stat) - boot_time))
server="unshare --time --boottime $offset --monotonic $offset /usr/sbin/sshd"
if [ -d /run/systemd/system ]; then
  directory=/run/systemd/system/$(systemctl show -P Id sshd.service).d
  mkdir -p "$directory"
  printf '[Service]\nExecStart=\nExecStart=%s -D\n' "$server" >"$directory/override.conf"
  systemctl daemon-reload
  systemctl restart sshd.service
else
  read -r pid </run/sshd.pid
  kill "$pid"
  while [ -e /run/sshd.pid ]; do sleep 0.01; done
  $server
  until [ -e /run/sshd.pid ]; do sleep 0.01; done
fi
