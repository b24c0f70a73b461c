# The directory /run/sshd is empty, as the emulator expects the home directory to be.
id -- "$LOGIN_USER" || useradd --create-home --skel /run/sshd --user-group --shell /bin/bash --password '*' -- "$LOGIN_USER"
