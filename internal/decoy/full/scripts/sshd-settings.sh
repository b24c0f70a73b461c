# sshd reads its settings when it starts, and systemctl then keeps a copy after the unit's PID.
# Without that copy, a later change leaves sshd with the settings of the package.
select_settings() {
	local marker=/run/systemd/session unit=/run/systemd/units/ssh.service file
	for file in /run/sshd.pid $unit; do
		[[ ! $file -nt $marker ]] || marker=$file
	done
	settings_path=/etc/ssh/sshd_config restart_settings=
	[[ $marker != "$unit" ]] || restart_settings=$(tail -n +2 $unit)
	for file in /etc/ssh/sshd_config /etc/ssh/sshd_config.d/*.conf; do
		[[ ! $file -nt $marker && -z $restart_settings ]] || settings_path=
	done
	if [[ -z $settings_path ]]; then
		# sshd closes its own copy of the descriptor.
		exec 9< <(echo "${restart_settings:-$(grep -v ^Include /usr/share/openssh/sshd_config)}")
		settings_path=/proc/$$/fd/9
	fi
}

# read_setting NAME prints the value that applies to this login.
read_setting() {
	local name value
	while read -r name value; do
		[[ $name != "$1" ]] || echo "$value"
	done <<<"$settings"
}

read_settings() {
	select_settings
	settings=$(/usr/sbin/sshd -T -f "$settings_path" -C "user=${LOGIN_USER//,/?},addr=$SOURCE,host=$SOURCE")
}
