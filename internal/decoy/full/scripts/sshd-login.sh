id -- "$LOGIN_USER" || useradd --create-home --user-group --shell /bin/bash --password '*' -- "$LOGIN_USER"
